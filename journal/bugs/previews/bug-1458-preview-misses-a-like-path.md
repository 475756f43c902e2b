# Bug 1458: the preview missed a like path

**Who found it.** A tester of the operator's tools.

**How it showed.** It said that no route changes, and an ADD-PATH client went from 20 paths to 40.

**The cause.** Paths were compared as a set.

**The fix.** Their copies are counted.

**The test.** The case `preview_misses_a_like_path.py`.

**The cost.** None that was measured.
