# Bug 1210: inherited BFD closed a returning peer

**Who found it.** A tester of this round's fixes. Release 0.2.0 does not have it.

**How it showed.** A peer with the C bit restarted and began a new BFD session. It was closed with "BFD is down", and lost its routes. A real FRR showed it too.

**The cause.** The fix of [bug 1119](bug-1119-reconnection-forgets-that-bfd-was-up.md) carried BFD over in Up, where a Down with a new discriminator is not believed. It was a wrong guess that BFD with the C bit outlives every restart.

**The fix.** That fix is undone.

**The test.** `a_router_with_the_c_bit_may_return_with_a_new_bfd_session`, and the case `inherited_bfd_closes_a_returning_peer`.

**The cost.** Bug 1119 is open again.
