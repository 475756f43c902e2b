# Bug 294: a client that stalled in a closing pass was closed for prefixes that came and went

**Who found it.** A tester of memory.

**How it showed.** Clients that stopped reading just before End-of-RIB got a Cease once others had churned through the budget (`stall_before_end_of_rib`).

**The cause.** A cursor in a closing pass kept the tombstone of every prefix born after the pass began.

**The fix.** A closing pass leaves out the routes that were born after it began, so its client mostly holds no route that the table did not have then. Only if a withdrawn prefix of the chunk's shards has come back
does the cursor keep that moment too.

**Wrong guesses.** Keeping every chunk's moment mended the stall, but clients that crawled then pinned so much that the source of the prefixes was closed (`crawler_closes_a_feed`). That can still happen
where withdrawn prefixes keep coming back in most shards as well.

**The test.** `a_peer_that_stalls_or_crawls_in_a_closing_pass_keeps_no_route_that_comes_and_goes`.

**The cost.** Up to 64 spans in a cursor.
