# Bug 950: a dead designated router stayed the root

**Seen.** A tester of the connectors found it. The costs froze, and after five minutes the routes of all living PEs were withdrawn.

**Cause.** The root of `[igp]` counted as alive if it had any link that both ends report. A designated router writes both ends of the link to its pseudonode, and routers that die together keep their links to each other.

**Fix.** `outside/topology/root.rs` judges the root's connected component. It needs a second router. It is dead if it reports a link into another component that does not report it back, and that one is larger or holds another of `routers`. Without such links, a root is passed over if another reaches over twice as many routers of its instance.

**Test.** `a_root_is_not_kept_alive_by_its_pseudonode_or_by_dead_neighbours` in `outside/topology/tests.rs`, and `dead_designated_router_stays_the_root.py`.

**Cost.** A living root in the much smaller part of a split IGP gives way to a later one. With a single entry in `routers`, a dead island still passes for alive if it is the larger part, or if its one-way links are not exported.

**Not chosen.** Any one-way link as proof of death: one filtered or half-configured link to a stub would freeze the costs for good.
