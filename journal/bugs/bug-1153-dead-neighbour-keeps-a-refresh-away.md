# Bug 1153: a dead neighbour kept a refresh away

**Who found it.** A tester of this round's fixes.

**How it showed.** A router that had lost power with another got no answer to its refresh, and no End-of-RIB.

**The cause.** The fix of bug 928, and no refresh began before End-of-RIB.

**The fix.** In part: the routes are sent again without markers. End-of-RIB still waits for `deferral_time`, so the script fails. With Restart State clear, that router's OPEN is the same as that of bug 928's client, which must wait.

**The test.** `a_refresh_is_answered_while_end_of_rib_is_withheld`, and the case `dead_neighbour_keeps_a_refresh_away`.

**The cost.** None.
