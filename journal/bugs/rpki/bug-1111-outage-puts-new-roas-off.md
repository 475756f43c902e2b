# Bug 1111: new ROAs had no effect for 32 s after an outage

**Seen.** A tester of real routers and connectors found it. The nodes were cut apart for 20 s. Afterwards a hijack stayed, and a new one went out.

**Cause.** The writer rested for twice the time of its last commit, which included the wait for a majority.

**Fix.** At most 2 ms count for each page that the commit wrote.

**Test.** `outage_puts_new_roas_off.py`.

**Cost.** None. After a commit of all pages, the rest can still be 16 s.
