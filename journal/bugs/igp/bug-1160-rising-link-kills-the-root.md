# Bug 1160: a link that came up moved the root to the other site

**Seen.** A tester of the fixes in the IGP found it. Two sites were split, and the root's end reported the repaired link first. Its site's PEs lost their routes.

**Cause.** The first fix of [950](bug-950-dead-root.md) took a one-way link for proof of death.

**Fix.** A one-way link moves the root only if a large loss began with it.

**Test.** `link_that_comes_up_kills_the_root.py`.

**Cost.** None.
