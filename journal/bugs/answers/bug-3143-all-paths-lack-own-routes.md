# Bug 3143: `show route --all` omits our own routes

**Open.**

**Who found it.** A tester of everyday operations.

**How it showed.** `--all --community blackhole` said "No route." while clients held two blackholes.

**The cause.** By reading: The listing reads only the sessions' Adj-RIBs-In.

**What is left.** No fix has been tried. The proposal: Make own routes one more source of every query.

**The test.** `all_paths_lack_own_routes.py`, which is expected to fail.
