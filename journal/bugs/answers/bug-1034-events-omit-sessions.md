# Bug 1034: `events` left out sessions without a word

**Who found it.** A tester of the commands' answers.

**How it showed.** 150 sessions ended, and 100 were listed.

**The cause.** Only a peer that exceeded its share was remarked on.

**The fix.** A remark counts the older events too.

**The test.** `bug_1034_older_events_are_counted`, and `events_omit_sessions_without_a_word.py`.

**The cost.** None.
