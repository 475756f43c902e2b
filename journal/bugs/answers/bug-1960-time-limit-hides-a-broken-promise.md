# Bug 1960: a run's time limit hid a broken promise

**How it showed.** A second reader of [the early check of prompt clients](../../lab-checker.md#a-verdict-for-the-carriers-load) planted a step back in a client's recording, and let the run reach its time limit.
The report named only the limit. The run failed, but `carrier` is known to fail that way, so nobody would have looked further.

**The cause.** Only a phase's last check reached the report, and a phase that ran out of time had none.

**The fix.** Such a phase now reports its lost sessions, or else what its latest check had found.

**The test** was by hand, with faults planted in the lab's recordings: three nodes, 20 clients, half of them slow. With a step back or a lost session before the limit, the old lab named neither, and the new one names P4 or P1.
Without a limit, a step back before the early check failed the run. So did a step back, a wrong attribute and a lost session after it. Each ran once.

**What is left.** UPDATEs that came after the latest check are not judged in a run that ends this way.
