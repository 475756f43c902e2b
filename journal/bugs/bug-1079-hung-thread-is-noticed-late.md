# Bug 1079: the guarantees misstated how soon some hung threads are noticed

**Who found it.** A tester of the admitted faults.

**How it showed.** A hung `bfd` or `filter` thread took its node out after about 5 s, where P8's table said 1.2 s for any thread. No session ended.

**The cause.** These two and `admin` beat every 2 s, and `dialer` every 16 s. The table did not say so.

**The fix** is to the table alone, and nothing is noticed sooner. No established session's packets pass these threads. Three of them wait for the kernel or parse long texts, and do so on all nodes at once, so a shorter limit could take healthy nodes out. That was not tried.

**The test.** The case `hung_thread_is_noticed_late` passed without measuring once the row had changed. It now takes its limit from the table, with the same slack, and also fails if a session ends. The 34 s are computed, not measured.

A second reader found the table accurate, but the promise weaker and the case less strict. So the bug stays open.
