# Bug 3163: an interrupted IPv6 dump made living next hops unreachable

**Mended.**

**Who found it.** A tester of connectors.

**How it showed.** While an area was lost and other routes were replaced, clients were sent hundreds of backups for exits that had never left any kernel.

**The cause.** Linux restarts an IPv6 dump after an insertion, and skips as many entries as it has passed, without NLM_F_DUMP_INTR. A dump was taken for a snapshot.

**The fix.** A route is lost only if two reads have the same prefixes and lack it, or if eight in a row lack it. [The design](../../kernel-costs.md) has the details.

**The tests.** `half_tables_and_interrupted_dumps_lose_no_next_hop` and `kernel_dump_skips_living_routes.py`.

**The cost.** That of [bug 3160](bug-3160-half-a-table-is-kept.md).
