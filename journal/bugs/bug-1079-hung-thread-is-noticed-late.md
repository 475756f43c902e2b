# Bug 1079: some hung threads are noticed late

**Who found it.** A tester of the admitted faults.

**How it showed.** A hung `bfd` or `filter` thread took its node out after about 5 s, where P8's table says 1.2 s. No session ended.

**The cause.** These two and `admin` beat every 2 s, and `dialer` every 16 s.

**The fix.** None. Three of them wait for the kernel or parse long texts, on all nodes at once, so a shorter limit could take healthy nodes out. That was not tried.

**The test.** `hung_thread_is_noticed_late.py`, which is expected to fail.

**Wrong guesses.** Correcting the table only weakened the promise, as a second reader said, and was undone.
