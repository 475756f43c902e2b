# Bug 1196: the withdrawal of a newer VPLS block takes the older away

Open. A fix was built, and is kept as an experiment.

**Who found it.** A tester of the fixes to the address families.

**How it showed.** A peer with `vpls_block_in_key` announced block A, then block B, and withdrew B. Clients had neither (`newer_vpls_block_takes_the_older_away.py`).

**The cause.** Stratus keeps one block for each key of RFC 4761, so B had replaced A. [Bug 916](bug-916-old-vpls-block.md) covers only the withdrawal of A. A fix must keep such a peer's blocks as separate paths.

**What speaks against a fix.** GoBGP 3.10 is the only known peer that needs the key, and its command line cannot originate VPLS routes. It sends two blocks when a PE behind it has *replaced* A by B, as RFC 4761 allows, and A is then dead.
Its messages are those of the case, so Stratus cannot tell a live A from a dead one.

| way | what it does to that peer |
| --- | --- |
| A path id for each block | The decision process knows no age (I6), so it may choose the dead block while B is announced. |
| Keep A in the Adj-RIB-In behind B, and restore it | When the PE withdraws the site, clients get the dead block. Today they lose the site, which is right. |

**The attempt.** A second reader objected that the key declares the peer to go by the whole NLRI, so that A is announced until it is withdrawn. So [the second way was built](../../../experiments/hidden-vpls-blocks.patch).
With it the case passes, and so does that of bug 916, in one run each.

It is not in the product, because the hidden blocks are new state of a session, which the patch neither gives to a new copy, nor hands over, nor charges to the peer. A standby that lacks A would not restore it while its owner does.
After a takeover the shards would then keep a route that the Adj-RIB-In lacks, and that no withdrawal removes. That is worse than the bug. To finish it, copies and `handover.proto` must carry the blocks.

**A second reader** has since found that what is left [is no limit](../../checked-limits.md).
