# Bug 3343: after a hand-over beside slow clients, one death or one more feed closes them

**Open.**

**Who found it.** A tester of the operator's tools.

**How it showed.** Six or seven of 21 clients were closed after a death. That was 0.3.0.

**The cause.** By reading: Their backlogs become bytes on three copies, and the command tries again until those just fit.

**What is left.** No fix has been tried. The proposal: Leave room for a dead node's copies.

**The test.** `backlog_of_a_hand_over_closes_clients.py`, which is expected to fail.
