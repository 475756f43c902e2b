# Bug 1456: a hung node loses events silently

**Who found it.** A tester of the operator's tools.

**How it showed.** A node's main thread hung, and it was killed 3 s later. Five sessions' ends were missing, with no note.

**The cause.** Nodes that agree compare their events only every 10 s, unless one has news. The hung thread is the one that would tell it.

**The fix.** Whenever the tenure of a node that was up or draining ends, the leader writes that its last events may be missing. That invents no record, so bug 1674 cannot recur.
The answer is then true, but the events are still lost. To keep them, a standby would have to tell a session's end.

**What failed.** Two attempts came before. In the first, the leader wrote an event when a node went out that had been asked in vain, but nobody had asked in those 3 s.

In [the second](../../../experiments/lost-session-ends.patch), the leader asked all nodes for their sessions whenever those in service had changed, and wrote the end of each that no node had, without a reason. The case then listed all five ends.
It was undone, as a node that was only paused or cut off comes back with the true ends, which were then listed twice, and lost their reasons ([bug 1674](bug-1674-returned-node-has-ends-told-twice.md)). That takes one fault, and this bug two.
It also missed sessions that came back during the hang (`HOW=back`). To work, it needs a kind of record that gives way to the true end, which is a new message between nodes.

**The test.** The case `hung_node_loses_events_silently.py`, and `a_follower_is_told_once_of_each_silence_of_a_node_in_service`.

**Wrong guesses.** That the node was known to be silent. That a node which is out of service will never tell its events.
