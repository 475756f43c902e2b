# Bug 676: a node that died while it joined was shown as `joining` until it restarted

Mended. Verdicts end tenures, and a joining node has none, so nothing told the log of its silence.

**The fix.** After a second of silence the leader logs that, and the node is shown as `down`. If it is heard again, it is `joining` again, and has lost nothing.

The test is `a_joining_node_is_shown_as_down_while_it_is_silent`.
