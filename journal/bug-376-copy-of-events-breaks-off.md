# Bug 376: after a restart amid thousands of events, one node can lack an old one that another has

**Who found it.** The author, when the model of [bug 267](bug-267-events-after-a-pause.md) failed now and then. Its authors and clocks were not yet drawn from its seed.

**How it showed.** Only in that model, in runs with both restarts and lists that overflow. At the end the nodes did not have the same records.

**The cause,** by reading. A copy of over 1,024 records takes several reports. If the sender dies between them, with the only copy of a record for which it had dropped an older one, the receiver never gets that older one, though a third node may keep it.

**The fix.** None has been tried. A node could take a copy in only once it is whole.

**The test** is `also_if_both_happen`, which is expected to fail. The model that must pass now has restarts and overflow in separate runs.
