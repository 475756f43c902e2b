# Bug 3157: `history` calls a rejection on import a withdrawal

**Open.**

**Who found it.** A tester of the manual.

**How it showed.** A prefix that was announced again with a rejected community had the cause `withdrawal`.

**The cause.** By reading: Every removed path gets that cause.

**What is left.** No fix has been tried. The proposal: Add a cause for a refusal on import.

**The test.** `history_invents_a_withdrawal.py`, which is expected to fail.
