# Bug 468: `explain` called a route best that was not sent, and a refused one not announced

`explain --to PEER` used the peer only for its IGP costs. It printed `best` for a path that export withheld from that peer, and so did the web page.
An address was looked up only in the Loc-RIB, so one inside a prefix that import had refused gave "No peer has announced".

With a peer, each path now has a fate, from the export rules of that peer's session, and only one that is sent is called best. An address is also looked up in the Adj-RIBs-In.
[The decision](../../asking-why.md) has the design. `answers_match_the_wire.py` and the tutorial check both forms, the latter also in a browser.
