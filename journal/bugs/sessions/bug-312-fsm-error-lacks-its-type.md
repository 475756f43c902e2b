# Bug 312: a state machine error lacked the type of the unexpected message

**Who found it.** A tester of the clients.

**How it showed.** The NOTIFICATIONs 5/1, 5/2 and 5/3 had no data. RFC 6608 section 4 gives each one byte.

**The cause.** `Notification::fsm_error` did not take the message.

**The fix.** It does, for peers and for the uplinks.

**The test** is the case `fsm_error_lacks_its_type`, which `make test` runs.

**The cost.** None.
