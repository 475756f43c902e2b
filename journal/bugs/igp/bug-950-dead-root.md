# Bug 950: a dead designated router stayed the root

**Who found it.** A tester of the connectors.

**How it showed.** The costs froze, and after five minutes the routes of all living PEs were withdrawn.

**The cause.** The root of `[igp]` counted as alive if it had any link that both ends report. A designated router writes both ends of the link to its pseudonode, and routers that die together keep their links to each other.

**The fix.** The root must reach a second router. It is also passed over if a large loss begins with a larger part dropping its links to the root's part, and that part still reports them 15 s later. That ends when no such link is left.

**The test.** `a_root_is_not_kept_alive_by_its_pseudonode`, and `dead_designated_router_stays_the_root.py`, also with `PAIR=1`.

**The cost.** Dead next hops stay for those 15 s. A dead part that is the larger one, or whose one-way links the producer does not export, looks exactly like a living part that is cut off, and is believed after five minutes.

**Wrong guesses.** The first fix took any one-way link, or a much larger component, as proof of death. A link that is coming up looks the same ([1160](bug-1160-rising-link-kills-the-root.md)), but no loss begins with it.
