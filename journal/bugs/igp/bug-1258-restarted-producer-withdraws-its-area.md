# Bug 1258: a restarted producer withdrew its area

**Who found it.** A tester of real routers and connectors.

**How it showed.** It returned without the Forwarding State bit, and began its table 3 s later. A living PE had no routes meanwhile.

**The cause.** Its stale routes went at once, and a session without routes is no producer.

**The fix.** That of [bug 1117](bug-1117-feeds-that-end-in-turn.md).

**The test.** `restarted_producer_withdraws_its_area.py`.

**The cost.** The same.
