# Bug 1115: an idle collector that rebooted still counted as up

**Seen.** A tester of real routers and connectors found it. With `tables = []`, it had no connection after 70 s.

**Cause.** An idle connection was never probed.

**Fix.** It gets a TCP keepalive after 10 s of silence, and ends if that stays unanswered for 30 s.

**Test.** `rebooted_collector_counts_as_up.py`.

**Cost.** A few segments every 10 s.
