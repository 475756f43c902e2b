# Bug 477: a death among 19,000 clients on one thread ends sessions

Open.

**How it showed.** With `threads = 1`, a hold time of 3 s and over 4,000 sessions on each node, a node's death ended 28 to 411 sessions.

**The cause.** A commit needs several turns of the thread, and each turn sends to thousands of sessions. [The journal of many sessions](../../many-sessions.md#what-is-left) has the analysis, and what was tried.

**The test.** The case `many_listeners_on_one_thread` is expected to fail.

It still did after the fixes of bugs 3022 and 3025: on four cores, 57 sessions ended while they joined.
