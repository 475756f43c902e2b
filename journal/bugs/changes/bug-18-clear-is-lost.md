# Bug 18: `peer clear` reported a change that never committed

**How it showed.** On an owner that had just been cut off, the command said "Cleared". The session went on, and the hold-down stayed
(`clear_is_lost`).

**Cause.** It answered as soon as the owner had proposed the records.

**Fix.** The owner returns what it has proposed, and the API waits until the slot's journal has committed that in the same epoch. After 3 s it says
that the change is unconfirmed and may still take effect, as a change through the log does. The hold-down is lifted when that commits, and not before.
A slot that is moving gives 503, and no longer "has no session".

The other commands were read for the same fault. `release`, `drain`, `undrain` and every change of configuration wait for the log. What else was found
is in bugs 2, 3, 67, 68 and 82.

**Test.** `a_clear_is_not_done_until_every_copy_has_it` in `node/src/memory/tests.rs`.

**Cost.** The command takes a round trip to the standbys longer. There is a new question between nodes, and the answer to the old one has changed.

**A second reader** cleared a peer that had sent no OPEN, one that was restarting gracefully, and after a flood of routes its source, a reader, and a client that
read nothing. Each was confirmed within 50 ms.

**A second reader** killed, paused or cut off the owner or a standby within 30 ms of the command, 24 times on three and five nodes. Each success was followed by a Cease, and no error denied one that came.
