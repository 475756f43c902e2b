# Bug 524: GoBGP ignored our withdrawal of a VPLS route

Mended for peers that have `vpls_block_in_key`. Without that key, GoBGP still keeps a block that another has replaced.

**How it showed.** RFC 4761 compares routes by route distinguisher, edge and block offset, so those are our key, and our withdrawal had zeros for the block's size and label base.
GoBGP 3.10 matches by the whole NLRI, so it kept the route until its session ended. For the same reason it kept an old block beside the one that replaced it:
with only a label base changing, `interop-services` failed in its second round. Its client had hidden that, by using our key. Other routers were not tried.

**The fix.** A family's codec says what a withdrawal repeats of the payload (`in_withdrawal`), and export takes that from what the peer holds. For VPLS it is the size and the base, and for the others nothing.

**What was taken out again.** d3911805 also withdrew a changed block just ahead of the new one, and GoBGP then held the right block. But a router that follows the RFC was without the route between those two messages,
also when the best path moved to another PE. That narrows P2 for every correct client to suit one that is not.

**The setting.** `vpls_block_in_key` says that a peer matches by the whole NLRI. It is sent the new block, and then the old one's withdrawal, so it is never without a block.
A first form withdrew ahead, which a wrongly marked router survives, but which left a gap against P2. The key is part of the VPLS update group's fingerprint, and of no other family's.
It adds no state to a session: the old block comes from the peer's view, which a takeover and a hand-over carry already. Unlike d3911805, it withdraws a block only from the peers that hold it.

**A block that is forgotten.** A stalled client's old values are shed, and a node may not know the rules under which a route was sent, or may have quarantined its old path.
If a VPLS route is then due to a peer with the key, its session ends with a Cease and a log line, like one whose whole view is forgotten. Other peers get zeros or the new block, which is right by the RFC.

**Other ways.**

- The block as part of the key: a PE that changed only its labels would leave its old route with us.
- The withdrawal after the announcement for all peers: a router that follows the RFC would lose the new route.
- Never shedding VPLS values: slow clients that follow the RFC would be closed sooner, and the other two causes would remain.

**Not covered.** On the way in we follow the RFC. A sender that announces a new block and only then withdraws the old one has withdrawn the route.

**The tests.** `export/tests/vpls.rs`, `bug_524_a_vpls_withdrawal_repeats_its_label_block`, `interop-services`, where in each round one VPLS route changes its key and another its label base,
and the case `vpls_blocks.py`, which checks every message through takeovers and a hand-over. The Cease is tested only in export, and not on real processes.

**Why no default serves both.** GoBGP drops the old block only for a withdrawal that names it, and to a router that follows RFC 4761 that withdraws the route.
Sent before the new block it leaves that router a gap, and sent after it, no route. Both in one UPDATE would serve a router that handles withdrawals first, but RFC 7606 section 5.1 forbids such an UPDATE, and a router that takes them in the other order loses the route for good.
No capability says how a peer matches. So the peer must be named, and I see no other attempt. `a_peer_that_matches_whole_blocks_keeps_no_replaced_one_without_the_setting` is expected to fail.

**One key.** [`software = "gobgp-3.10"`](../../peer-software.md) makes `vpls_block_in_key` the default (`vpls_blocks.py` with `REMEDY=software`).
