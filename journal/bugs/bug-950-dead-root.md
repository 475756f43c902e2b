# Bug 950: a dead designated router stayed the root

**Seen.** A tester of the connectors found it. The costs froze, and after five minutes the routes of all living PEs were withdrawn.

**Cause.** The root of `[igp]` counted as alive if it had any link that both ends report. A designated router writes both ends of the link to its pseudonode, and routers that die together keep their links to each other.

**Fix, in part.** The root must reach a second router. A large loss is also never accepted while the root's component reports a link that a larger one does not report back. So routers that die together with the root no longer have the living withdrawn.

**Left open.** In that case the backup root does not take over: the costs stay frozen, with the dead next hops, until the dead routers' records age out (`PAIR=1`). A dead island is still taken for the IGP after five minutes if it is the larger part, or if its one-way links are not exported.

**Test.** `a_root_is_not_kept_alive_by_its_pseudonode`, `a_one_way_link_puts_the_root_in_doubt_and_does_not_move_it`, and `dead_designated_router_stays_the_root.py`.

**Wrong guess.** The first fix took such a link, or a much larger component, as proof of death, and moved the root. A link that is coming up looks the same ([1160](bug-1160-rising-link-kills-the-root.md)).
