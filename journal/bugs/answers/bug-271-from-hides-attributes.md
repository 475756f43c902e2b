# Bug 271: `show route --from` and `explain` left out the attribute for which import refused the route

**Who found it.** A tester of the commands and the API.

**How it showed.** A peer sent AIGP, and its group has `attributes.withdraw` for that. `explain` said "refused on import" of a route that looked plain.

**The cause.** The Adj-RIB-In keeps the type and length of each attribute that is never passed on, for filters (bug 15). `describe` did not print them.

**The fix.** It does, as `dropped_attributes`.

**The test** is the case `from_hides_attributes`, which `make test` runs.

**The cost.** A route in JSON can have one more field.
