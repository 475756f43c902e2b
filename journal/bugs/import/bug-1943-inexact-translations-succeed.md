# Bug 1943: `import` succeeded with three translations that change routes

**How it showed.** By reading. BIRD's path masks match other paths with an AS_SET, its subtraction wraps around, and FRR's `remove-private-AS` also removes AS 65535. Each was listed, with exit status 0.

**The cause.** [Bug 1821](bug-1821-import-drops-meaning-and-succeeds.md) excused them as rare. But a neighbour chooses the path and the MED.

**The fix.** They bar the file. The translation is still written, so the operator only deletes a line. A mask such as `[= * 7 * =]` is exact, and bars nothing.
An addition that BIRD wraps around above 4,294,967,295 has no note, and only the manual mentions it.

**The test.** `whatever_changes_the_routes_the_peers_or_their_authentication_bars_the_file`.
