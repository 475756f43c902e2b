# Bug 1386: a pause lost a peer's AdminDown

**Who found it.** A tester of the fixes to the network and BFD.

**How it showed.** Eight live peers were closed for BFD.

**The cause.** The fix of bug 1234 took only Up from a suspended node.

The paused node also gave its own peers' packets to itself, as it still took itself for their owner.

**The fix.** An ingress node remembers for 5 s who has begun to say AdminDown, and tells a new owner, at the latest before it answers that owner's roll call.
Like an AdminDown from a suspended node, that may be out of order. So it changes no state: silence after it is no failure, and the peer's next packet cancels it.

**The test.** `a_late_admin_down_excuses_the_silence_that_follows_it_and_does_nothing_else`, and the case `pause_loses_a_peers_admin_down` in both forms.

**The cost.** A new message between nodes. An AdminDown is still lost, as on any link, if the ingress node dies with it, or pauses until the new owner has given the peer up.
