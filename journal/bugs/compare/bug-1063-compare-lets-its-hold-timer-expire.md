# Bug 1063: `compare --with` let the other's hold timer expire

**Who found it.** A tester of migration.

**How it showed.** "cannot peer: Broken pipe", with 800,000 prefixes and a hold time of 3 s.

**The cause.** It sent a KEEPALIVE only on reading one, and reads nothing while it compares.

**The fix.** A thread sends them.

**The tests.** `keepalives_go_on_while_the_session_is_not_read` fails without the fix. The case is `compare_lets_its_hold_timer_expire.py`.

**The cost.** None.

**Not chosen.** A router may refuse a hold time of 0.
