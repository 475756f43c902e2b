# Bug 3101: an older file brought back a blackhole that a program had removed

**Mended.** A tester of daily operations found it.

**How it showed.** A program and an operator shared an account. The operator's file from `config show` put a removed blackhole back for good, or cut an extended one short.

**The cause.** The guard excused every command of the file's own account. That was meant for a rollback, after which one applies the mended file.

**The fix.** A command that names an order is foreign to every file, as `peer add` is. So is the rollback of such a command. See [the model](../../one-model-of-orders.md).

**The tests.** `orders::search` in `control`, and the case `older_file_brings_a_blackhole_back`.

**The cost.** After one's own `peer enable`, a file that still lists the peer is refused.
