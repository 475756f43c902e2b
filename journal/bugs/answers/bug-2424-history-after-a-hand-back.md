# Bug 2424: after a hand-over and back, `history` lists withdrawals that no peer saw

**How it showed.** A cluster handed its sessions over, kept running, and took them back. It then listed a "session end" and a new announcement for a route that its client had held throughout.

**The cause.** A silent cluster drops its sessions and later copies the other's routes. The history records both as it does any decision.

**The fix.** The history begins anew at the map in which a silent cluster begins to speak. So it no longer has the copy's announcements either, which no peer saw.

**The test.** `history_after_a_hand_back.py`.
