# Bug 964: a cold start without a cache sent invalid routes

**Seen.** A tester of the documented limits found it. A hijack went out after 61 s, although the last ROAs were good for two hours.

**Cause.** ROAs were only in the log, which is in memory.

**Fix.** Each node saves them (`outside/saved.rs`). When `startup_wait` is over, the writer loads the newest copy of any node, unless that has expired. The file is an RTR response, so the RTR client reads it with its limits, and the relay of [956](bug-956-cut-off-fetcher.md) carries it.

The first version failed the script: the power went within 100 ms of the first ROAs, before any node had saved them. The writer now saves the first ones before it commits them, for a second at most.

**Test.** `cold_start_without_a_cache_sends_invalid_routes.py`, and `saved_roas_are_found_again_and_a_damaged_file_counts_as_none`.

**Cost.** 20 bytes of disk for an IPv4 ROA and 32 for an IPv6 one, and as much memory during a save. Writes average at most 50 kB/s, so the copy of a million ROAs is up to about seven minutes old.

**Not chosen.** Loading them at once would judge routes by older ROAs while a cache is about to answer.
