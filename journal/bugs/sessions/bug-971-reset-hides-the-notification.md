# Bug 971: a reset hid a graceful peer's NOTIFICATION from BMP

**Seen.** A tester who checked a record of clients found it. The peer sent a Cease and closed with unread input. Peer Down had reason 4.

**Cause.** A reset begins the restart at once, before the input is parsed, and only the first cause counted.

**Fix.** A NOTIFICATION replaces that cause, also after it has been recorded. The log, `events` and `show peer` still name the reset ([bug 1211](bug-1211-reset-still-hides-a-notification.md)).

**Test.** `reset_hides_the_peers_notification.py`.

**Cost.** None. If the speaker asks between the reset and the parsing, which takes a backlog of input to be likely, it still reports reason 4.
