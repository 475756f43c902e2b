# Bug 1196: the withdrawal of a newer VPLS block takes the older away

Open. Two fixes were worked through, and not built.

**Who found it.** A tester of the fixes to the address families.

**How it showed.** A peer with `vpls_block_in_key` announced block A, then block B, and withdrew B. Clients had neither (`newer_vpls_block_takes_the_older_away.py`).

**The cause.** Stratus keeps one block for each key of RFC 4761, so B had replaced A. [Bug 916](bug-916-old-vpls-block.md) covers only the withdrawal of A. A fix must keep such a peer's blocks as separate paths.

**Why neither was built.** GoBGP 3.10 is the only known peer that needs the key, and its command line cannot originate VPLS routes. It sends two blocks when a PE behind it has *replaced* A by B, as RFC 4761 allows, and A is then dead.
Its messages are those of the case, so Stratus cannot tell a live A from a dead one.

| way | what it does to that peer |
| --- | --- |
| A path id for each block | The decision process knows no age (I6), so it may choose the dead block while B is announced. |
| Keep A in the Adj-RIB-In behind B, and restore it | When the PE withdraws the site, clients get the dead block. Today they lose the site, which is right. |
