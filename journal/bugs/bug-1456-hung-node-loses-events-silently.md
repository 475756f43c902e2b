# Bug 1456: a hung node loses events silently

**Who found it.** A tester of the operator's tools.

**How it showed.** A node's main thread hung, and it was killed 3 s later. Five sessions' ends were missing, with no note.

**The cause.** Nodes that agree compare their events only every 10 s, unless one has news. The hung thread is the one that would tell it.

**The fix.** The attempt failed. The leader wrote an event when a node went out that had been asked in vain, but nobody had asked in those 3 s. It needs a pulse of that thread in the heartbeats.

**The test.** The case `hung_node_loses_events_silently.py`, which is expected to fail.

**Wrong guesses.** That the node was known to be silent.
