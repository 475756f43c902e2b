# Bug 3301: a newcomer's routes get silent feeds closed

**Open.**

**Who found it.** A tester of limits.

**How it showed.** Under ADD-PATH, with attribute sets of over 1 KB and route memory 4% full, 1 MB of a new peer's routes had 14 of 15 feeds closed.

**The cause.** By reading: A decision copies each path's attributes, and oversized bytes are charged to their owner, whoever caused the copies.

**What is left.** No fix has been tried. The proposal: Let decisions name shared attribute sets.

**The test.** `newcomer_closes_silent_feeds.py`, which is expected to fail.
