# Bug 1606: a computed AS made an eBGP peer internal

**Who found it.** A tester of the operator's tools.

**How it showed.** With `define UPSTREAM = 64000 + 1;`, `import` listed no line, and made the peer a non-client, whose OPEN Stratus refused.

**The cause.** A value that could not be read counted as absent. BIRD also takes an expression for a switch, and every such one counted as on. `add paths` ignored constants. For Junos any `type` but `external` was internal, and for FRR a filter with an unknown direction was dropped in silence.

**The fix.** Each of these is listed and bars the file, except the switches of graceful restart and `require roles`, which are only listed. Expressions are still not computed.

**The test.** `a_value_that_cannot_be_read_is_not_taken_for_another`, and the case `imported_computed_as_makes_a_peer_internal.py`.

**The cost.** The operator writes such a value out.
