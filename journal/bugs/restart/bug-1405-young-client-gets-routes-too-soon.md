# Bug 1405: a client with Restart State was sent routes too soon

**Who found it.** The scenario `blackout`, in 2 of 25 runs.

**How it showed.** FRR lacked BIRD's routes for a moment, just after BIRD had reconnected.

**The cause.** Since bug 936, a peer with Restart State got routes at once, and FRR sets that bit for two minutes. By the logs, BIRD then returned without Forwarding State, so its stale routes were withdrawn before it sent them again.

**The fix.** Only a peer whose own table has paused is exempt from the wait for routes.

**The test.** `young_client_gets_routes_too_soon.py`.

**The cost.** After a restart of the cluster, a router that has really restarted gets its routes 5 to 15 s later.
