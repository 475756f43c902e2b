# Bug 957: a longer `rpki.expire` did not keep the ROAs

**Seen.** A tester of the connectors found it. While the only cache was down, `expire` was raised to a day. The ROAs expired at the old time, and an invalid route went out.

**Cause.** The time of expiry was computed only when a cache answered.

**Fix.** The log keeps what happened: when the cache last answered, its Expire Interval, and when the wait for the first ROAs began. The deadline is derived from those and the configuration in force. That also covers a lower or removed `expire`, and a new `startup_wait`.

**Test.** `the_configuration_in_force_says_when_roas_expire`, and `longer_expire_does_not_keep_roas.py`.

**Cost.** None.
