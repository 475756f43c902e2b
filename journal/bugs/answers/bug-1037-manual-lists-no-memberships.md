# Bug 1037: the manual's command for a peer's memberships listed none

**Who found it.** A tester of previews and answers.

**How it showed.** It printed "No route".

**The cause.** `--all` means accepted, and by default memberships are not passed on.

**The fix.** The manual gives `--family rt-constrain`.

**The tests.** The case runs whichever command the manual gives, so `make test` runs it. The case is `manual_lists_no_memberships.py`.

**The cost.** None.
