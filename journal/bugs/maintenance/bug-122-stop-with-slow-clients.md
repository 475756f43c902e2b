# Bug 122: `cluster stop` left slow clients to their hold timers

**How it showed.** All nodes ran, and twelve clients were behind with a table. Ten of them got neither a Cease nor a reset, and the command reported nothing amiss
(`stop_with_slow_clients`).

**Cause.** Their Ceases had committed, so they counted as told. But a Cease waits behind all that the peer has not taken, and the nodes exit after a second.
And the command knew only of the sessions of the node that was asked.

**Fix.** An owner also resets each closing connection whose peer has not acknowledged the Cease, at the positions that its own TCP knows. The node that was asked repeats the order
just before the others exit, and their answer now says whether all their peers have had a Cease.

**Test.** `every_copy_can_reset_a_connection_that_no_cease_has_ended` in `node/src/memory/tests.rs`. It had asserted that nothing is reset once the Cease has committed, although its peer
had acknowledged nothing. It now asks for a reset until then, and for none afterwards, and fails without the fix.

**Cost.** A peer that is over a second behind loses what it had not read. With a dead node the command takes 0.8 s longer. No message has changed its form.

**A second reader** reran the case, and saw the test fail without the fix. The changed test is as strict as before: it still asks that no copy resets a peer which has taken its Cease.
