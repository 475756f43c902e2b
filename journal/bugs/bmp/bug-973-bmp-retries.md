# Bug 973: the manual misdescribed BMP's retries

**Seen.** A tester of the connectors found it. It said that retries back off to 30 s. A collector that refuses is tried twice a second.

**Cause.** The backoff is for connections that open and end, as each costs a dump. A refused SYN costs nothing, and a collector that returns should be served at once.

**Fix.** The manual now says that. The code is unchanged.

**Test.** `bmp_retries_never_back_off.py`, which now measures both kinds of retry against the new sentence.

**Cost.** None.
