# Bug 715: clients behind a narrow link kept all floods stopped

**Who found it.** A tester of the memory budget.

**How it showed.** Nodes had 256 MiB, and 24 clients shared narrow links. A table of 15 MB, which otherwise reaches a prompt client in a second, took 28 s while each of them got 800 KB/s. At 200 KB/s it had not come after 100 s.

**The cause.** When old values overflow, floods wait for the peers whose lag may be ours. Only a full receive window made a lag the peer's own. Behind a narrow link it is the congestion window that is full.

**The fix.** Output that TCP may not send counts, for whichever window. Output that only waits for its turn at our card does not. The slowest table then took 7 s.

**Also tried.** Shedding the oldest views once floods had waited for 5 s gave 15 s. And [time cannot tell](../sessions/bug-497-growers-get-bystanders-closed.md) whose fault a lag is.

**The cost.** If the narrow link is ours but lies beyond the card, the clients are shed for it.

**The test.** `RATE=200000 crawlers_stop_no_flood.py unicast link`.
