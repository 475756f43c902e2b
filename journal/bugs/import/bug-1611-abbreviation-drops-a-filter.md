# Bug 1611: an abbreviation dropped a filter

**Who found it.** A tester of the operator's tools.

**How it showed.** `prefix-list FEW i` vanished unlisted, and `maximum-prefix 1 warning force` became a hard limit.

**The cause.** FRR takes abbreviations, and these rules took any word. So did those for `aggregate-address`, `address-family`, `ip prefix-list` and `router bgp`.

**The fix.** Each takes only the words that it knows, and anything else bars the file.

**The test.** `what_is_half_understood_bars_the_file`, `a_value_that_cannot_be_read_is_not_taken_for_another`, and the case `imported_abbreviation_drops_a_filter.py`.

**The cost.** The operator writes the word out.
