# Bug 972: a moved BMP connection often had no Termination

**Seen.** A tester of the connectors found it. About one in five drains or undrains of the speaker ended with a bare reset.

**Cause.** Each node notices the new speaker at its own poll. If the new one was first, its SYN led to a reset of the old connection.

**Fix.** A new speaker asks all nodes whether they still speak to that collector, and connects once none does, or after a second.

**Test.** `moved_bmp_connection_lacks_termination.py`.

**Cost.** A move takes up to a second longer.
