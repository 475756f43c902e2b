# Open: bug 196, when all nodes are accused at once, no door is tried

**How it showed.** A second reader of [bug 193](bug-193-two-trials-ended-together.md) lost a session in 5 of 30 timings: two nodes, six doors, a hold time of 3 s, and one peer's flow lost before its door, while a peer
that came in by the other node fell silent every 4 s. Three nodes lose it too, in 7 of 60 timings, if peers pretend at both sound ones.

**The cause.** The pretender accuses the sound node, and the victim the faulty one, within the 0.24 s that the leader waits. Both report `Unheard`. The leader moves doors only to a better node, and finds none.
A node that still holds a door does not end its trial early, so both stay accused for 5 s, and no door moves. All five traces show this.

**The test** is `so_it_is_while_another_peer_pretends`, which is expected to fail.
