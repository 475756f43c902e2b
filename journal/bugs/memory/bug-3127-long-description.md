# Bug 3127: one long description took every node to four times its budget

**Mended.**

**Who found it.** A tester of access.

**How it showed.** A range with 300 sessions got a description of 1.5 MB. A listing of peers then took a node to 1,070 MiB of 256.

**The cause.** The text had no bound, and each session and each row of a listing had a copy.

**The fix.** A new description has at most 1,000 bytes. A saved one stays whole in the configuration, and sessions get its first 1,000.

**The test.** `a_long_description_is_refused_and_a_saved_one_is_kept_from_the_sessions`, and `long_description_passes_the_budget.py`.

**What is left.** A group's name has no bound either. Only an administrator can set one.
