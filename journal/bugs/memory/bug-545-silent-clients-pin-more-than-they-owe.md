# Bug 545: slow readers were closed for the chunks that silent clients kept

Mended. `silent_clients_close_slow_readers.py`, a case of [bug 289](bug-289-outage-evicts-prompt-readers.md), failed again at 3a013fcf: 51 of its 100 slow readers were closed.

**The cause.** The excess counts each chunk whole, but a client was charged only what it had not acknowledged. A client that falls silent inside a chunk of half a megabyte keeps far more than that.
So the silent clients' charges did not cover the excess, and the rest fell on the readers.

**The fix.** A silent client is charged the beginning of its first chunk too (`sessions/usage.rs`).
