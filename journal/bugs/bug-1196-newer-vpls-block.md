# Bug 1196: the withdrawal of a newer VPLS block takes the older away

Open, and not tried.

**Who found it.** A tester of the fixes to the address families.

**How it showed.** A peer with `vpls_block_in_key` announced block A, then block B, and withdrew B. Clients had neither (`newer_vpls_block_takes_the_older_away.py`).

**The cause.** Stratus keeps one block for each key of RFC 4761, so B had replaced A. [Bug 916](bug-916-old-vpls-block.md) covers only the withdrawal of A. A fix must keep such a peer's blocks as separate paths.
