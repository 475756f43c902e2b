# Bug 958: a Serial Notify that crossed a query failed a sound cache

**Seen.** A tester of the connectors found it. The backup's ROAs counted for a second, and an invalid route went out.

**Cause.** The `rpki` crate's client takes no Serial Notify between a query and its End of Data. We excused any error on a connection older than 16 s, and none on a younger one.

**Fix.** `outside/notify.rs` takes those PDUs out of the stream, and a serial number other than the response's causes another query. The excuse is gone, so a cache that spoils every answer to a Serial Query is now reported as failed.

**Test.** `a_serial_notify_may_come_before_any_pdu_and_is_not_lost`, and `serial_notify_fails_a_sound_cache.py`.

**Cost.** None.
