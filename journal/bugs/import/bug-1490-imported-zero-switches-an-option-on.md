# Bug 1490: 0 switched an option of BIRD on

**Who found it.** A tester of clients and migration.

**How it showed.** `disabled MAINTENANCE` with the value 0 disabled the peer.

**The cause.** Only `off` and `no` were known.

**The fix.** 0 is off.

**The test.** `bird_keeps_its_zeros_and_drops_its_martians`, and the case `imported_zero_switches_an_option_on.py`.

**The cost.** None.
