# Bug 1079: some hung threads are noticed late

Fixed in part.

**Who found it.** A tester of the admitted faults.

**How it showed.** A hung `bfd` or `filter` thread took its node out after about 5 s, where P8's table says 1.2 s. No session ended.

**The cause.** These two and `admin` beat every 2 s, and `dialer` every 16 s, to allow for their slowest work.

**The fix.** `bfd` and `admin`, whose turns are short, beat every 100 ms.

**The test.** `hung_thread_is_noticed_late.py`, with `THREAD=bfd` and `THREAD=admin`.

**The cost.** An idle node wakes 19 times more in a second.

**What is left.** `filter` waits for the kernel to retire a program, on all nodes at once, and nothing bounds that time. `dialer` parses configurations and does strangers' TLS handshakes, so a short limit would let a flood take nodes out (P6). Established sessions and open links need neither.

**Tried.** A quick beat for `filter`, with its former time only during that call. The case still took 5.3 s, presumably as the thread is in that call whenever peers have just connected. The patch is `experiments/filter-pulse.patch`.

**Wrong guesses.** Correcting the table only weakened the promise, as a second reader said, and was undone.
