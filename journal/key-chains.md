# How does a live session change its key?

A new `password` reset a whole group at once, and a peer that changed first was locked out.

A TCP-MD5 signature names no key. A peer that has changed its key drops our segments without a word, and a quiet one then looks like a dead path.
A signature is no byte of the stream, so signing a retransmission with another key keeps I2.

## What was chosen

The code is `node/src/sessions/session/signer.rs`. The left column is the first design, which was weighed and not built.

| first design | built | why |
| --- | --- | --- |
| Verify with each key in turn | Hash the segment once, and finish the hash with each key | The key comes last in what is signed, so a forgery costs one pass whatever the chain (P6). |
| Only a newer key takes over | Any key whose segment moves a stream forward | An operator may take a router back to its old key. A late copy moves nothing. |
| Rotate through the keys at each timeout | From the first timeout, send with every key | A stalled session also rotates through its relays. Three keys and three paths can miss each other for ever, and two timeouts already count as a stall. |
| Journal the whole chain | Journal the key in use | The chain is in the Raft log, and a successor is named by a later entry than any that its predecessor saw. An edit of a chain then costs 5,000 sessions no record. |
| Sign with a key after its record commits | At once | A successor without the record finds the key as the first owner did, after 200 ms. |
| Lifetimes | None | Clocks differ, and a key that expires would end sessions that no command has named (P7). |

A key that is only guessed gets one segment of each transmit, so a peer that keeps us in doubt wastes two frames for each of up to 64 KB. Nothing is guessed with a chain of one key.
A segment with another key that moves nothing may be a late copy, or a retransmission whose ACK the peer has dropped. Both are answered with every key.

Stratus never moves to a new key first. RFC 4808 would, but a peer with one key would then drop a segment and log it at each try.

A wrong signature on 1,000 bytes took 3.3 µs to refuse with one key and 3.7 with three. On a bare segment it took 0.44 and 0.88 µs. These are the best of 20 rounds in a test build, on a busy machine.
With Linux peers that changed keys under load while nodes were killed and the sessions handed over, no client's routes paused for more than 0.31 s (`keys_change_in_service.py`, two runs).

## Removing a key

The key that a session has journalled must be in its chain, or it ends with a Cease. So `password` to a chain that holds it, a new id for the same secret, and a chain back to a `password` reset nobody.
Owners report the key's id, and no hash of the secret, which a reader of the API could attack. A file that drops a key in use and keeps others needs `--force`, as its peers could not come back.

The hand-over carries the key in use in the field that it always had. 4833e38c cannot read a chain, so going back takes a `password` first.

[TCP-AO](tcp-ao.md) uses the same chains and the same record.
