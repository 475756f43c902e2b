# Bug 1680: a shard that decided only BGP-LS hung all survivors

**Who found it.** A tester of fixes. It came with an attempt at [bug 1586](bug-1586-death-beside-new-routers.md), and was never released.

**How it showed.** A node died just after a change of `routers`, with an IGP of 200 routers. When the costs came, both survivors looped for ever, and sessions timed out.

**The cause.** `next_to_reconsider` took the waiting shard for a standby, which needs no room in the pace. But `Slice::advance` paused its BGP-LS table for want of room, and spent nothing.

**The fix.** The attempt was undone. That one loop is easily mended, but seven other places ask whether a shard decides, and a wrong exit for a second is far less harm than what they might do.

**A wrong guess** was that two passes of the case showed the attempt to be safe. Its IGP has four routers.

**The test.** `death_beside_new_routers_hangs_the_survivors.py`.

**Later.** Bug 1586 was fixed without such a shard.
