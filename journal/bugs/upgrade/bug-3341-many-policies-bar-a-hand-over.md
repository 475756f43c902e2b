# Bug 3341: with hundreds of export policies, no hand-over ends

**Open.**

**Who found it.** A tester of the operator's tools.

**How it showed.** With 600 policies and 120,000 routes, it tried again until its timeout.

**The cause.** By reading: A node computes 100,000 digests for every class before it replies, and the command waits 20 s.

**What is left.** No fix has been tried. The proposal: End a reply by time.

**The test.** `many_policies_bar_the_hand_over.py`, which is expected to fail.
