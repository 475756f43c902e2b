# Bug 3166: after a death, BFD ends a session on an address that has not yet moved

**Open.**

**Who found it.** A tester of connectors.

**How it showed.** With a hook that took 7 s for each of two addresses, BIRD's session on the second got a Cease.

**The cause.** By reading: The first packet to any address cuts the grace from 30 s to 10.

**What is left.** No fix has been tried. The proposal: Follow arrivals for each address, and count from the end of the first good run.

**The test.** `hook_bfd_outruns_a_further_address.py`, which is expected to fail.
