# Bug 1022: the preview kept a filter of route targets that the change removes

**Who found it.** A tester of previews and answers.

**How it showed.** `diff` said "No route changes", and a PE went from 10 routes to 2,010.

**The cause.** The session's filter was applied on both sides.

**The fix.** A side has the filter only if its dialect has RT-constrain. In the other direction the filter is not known yet, and `diff` says so.

**The tests.** `a_filter_ends_with_rt_constrain`, in the tests of `rib::inspect`. The case is `diff_keeps_a_removed_rt_filter.py`.

**The cost.** Adding `rt-constrain` for peers that offer it needs `--allow-loss`.
