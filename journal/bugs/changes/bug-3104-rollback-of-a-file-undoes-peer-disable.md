# Bug 3104: the rollback of a file let up a peer that `peer disable` had since shut down

**Mended.** A tester of daily operations found it.

**How it showed.** A file listed the peer, another operator ran `peer disable`, and `config rollback 1` gave the peer a session.

**The cause.** The command's version kept the text, so the history looked past it, and took the rollback for that of the last change. That released every order.

**The fix.** A version that names an entry is a change. A rollback releases only the entries that its one undone version has named. See [the model](../../one-model-of-orders.md).

**The tests.** `orders::search` in `control`, and the case `rollback_of_a_file_undoes_peer_disable`.

**The cost.** A rollback over several changes also leaves a `peer enable`, `undrain` or `route remove` in force, and says so.
