# Bug 1456: a hung node lost events silently

**Who found it.** A tester of the operator's tools.

**How it showed.** A node's main thread hung and it was killed. Five sessions' ends were missing, with no note.

**The cause.** A silent node was named only while it was in service.

**The fix.** The leader writes an event when such a node goes out.

**The test.** The case `hung_node_loses_events_silently.py`.

**The cost.** None.
