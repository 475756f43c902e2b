# Bug 1446: a listen range made clients external

**Who found it.** A tester of clients and migration.

**How it showed.** An outbound map changed reflected routes, if a range for eBGP covered the clients' addresses.

**The cause.** The condition for routes from eBGP left no neighbour inside a range out.

**The fix.** The longest match counts.

**The test.** The case `imported_listen_range_makes_clients_external.py`.

**The cost.** None.
