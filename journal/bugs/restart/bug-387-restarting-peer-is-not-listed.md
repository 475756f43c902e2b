# Bug 387: `show route --from` refused a restarting peer whose routes were in force

**Who found it.** The author, who tried a lead that had only been read.

**How it showed.** It said "has no established session", while `show route` had routes from that peer.

**The cause.** Both directions asked for an established session, which only `--to` needs.

**The fix.** `--from` also takes one that is restarting.

**The test.** `the_routes_of_a_restarting_peer_are_listed`, and the case `restarting_peer_is_not_listed`.

**The cost.** None.
