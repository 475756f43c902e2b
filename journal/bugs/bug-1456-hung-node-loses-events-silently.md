# Bug 1456: a hung node loses events silently

**Who found it.** A tester of the operator's tools.

**How it showed.** A node's main thread hung, and it was killed 3 s later. Five sessions' ends were missing, with no note.

**The cause.** Nodes that agree compare their events only every 10 s, unless one has news. The hung thread is the one that would tell it.

**The fix.** Whenever the nodes in service have changed and the cluster has settled, the leader asks all for their sessions. It writes the end of each that the events show as established and that no node has, and says that the time and the reason were lost.
It writes nothing unless every node has answered for every slot, and it fetches their events again a second later, so that an end which is only on its way is told once. This also covers the last 0.25 s before a plain crash.

**The test.** The case `hung_node_loses_events_silently.py`.

**The cost.** One query like that of `show summary` after each change of the nodes in service.

**What is left.** The true reason is only in the dead node's log. A session that both ended and came back during the hang, or began and ended in it, leaves no difference to find. `HOW=back` shows that, and is expected to fail.
Only a second thread that passes events on would keep those, and that one can hang too.

**Wrong guesses.** That the node was known to be silent. In a first attempt, the leader wrote an event when a node went out that had been asked in vain, but nobody had asked in those 3 s.
