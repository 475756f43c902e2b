# Bug 1445: an imported BIRD file let martians through

**Who found it.** A tester of clients and migration.

**How it showed.** Stratus sent clients 127.0.0.0/8, which BIRD drops unasked.

**The cause.** The reader lacked that default of BIRD's.

**The fix.** Import chains begin with the policy `bird-defaults`.

**The test.** `bird_keeps_its_zeros_and_drops_its_martians`, and the case `imported_bird_lets_martians_through.py`.

**The cost.** One more term for each route.
