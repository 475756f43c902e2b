# Bug 1492: `compare` was blind to routes that Stratus refuses

**Who found it.** A tester of clients and migration.

**How it showed.** It said that the two agree, though only BIRD sent a route with the next hop 240.0.0.1.

**The cause.** It read the other's UPDATEs with our decoder, and took treat-as-withdraw for a withdrawal.

**The fix.** It names such routes with the reason, and fails.

**The test.** `a_route_that_our_decoder_refuses_is_no_withdrawal`, and the case `compare_is_blind_to_routes_that_stratus_refuses.py`.

**The cost.** None.
