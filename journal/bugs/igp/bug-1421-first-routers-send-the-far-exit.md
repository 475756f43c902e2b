# Bug 1421: the first `routers` sent every client to the far exit

**Who found it.** A tester of changes to the configuration.

**How it showed.** `costs` were replaced by `routers`, with the producer up. Clients had their table by a wrong exit for 2 to 4 s.

**The cause.** Shards waited for new costs only if there were old ones. And a writer that had just begun read no topology until the shards had followed the change.

**The fix.** Shards always wait for the writer's answer. A writer without a topology reads one at once, as waiting shards still import BGP-LS routes alike. It answers when it has judged that topology, or found no routes, or after 12 s.

**The test.** `first_routers_send_the_far_exit.py`, and an assertion in the test of bug 1420.

**The cost.** Such a change takes a second longer, or 10 s with a producer that sends no End-of-RIB, or 12 s while one is restarting.
