# Bug 3165: a node leaves while a further address's route still leads to it

**Open.**

**Who found it.** A tester of connectors.

**How it showed.** Where the other nodes' hooks failed on a `local_addresses` address, SIGTERM went ahead, and that address's sessions ended.

**The cause.** By reading: One packet of each IP version stands for all addresses.

**What is left.** No fix has been tried. The proposal: Let a node go only once no peer's packet comes in through it.

**The test.** `hook_departure_outruns_a_further_address.py`, which is expected to fail.
