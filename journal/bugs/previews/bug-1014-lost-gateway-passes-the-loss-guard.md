# Bug 1014: a change that cut peers off was not previewed

**Who found it.** A tester of previews and answers.

**How it showed.** Without the IPv6 gateway, an unforced `apply` cost an IPv4 client 1,000 of 1,000 prefixes.

**The cause.** A preview ran only if a policy changed or a limit was tightened, which was a second and shorter list of what ends sessions.

**The fix.** It runs whenever `Config::may_end` holds for any peer. That is the test by which the shards wait for sessions to end.

**The tests.** `a_peer_that_is_cut_off_takes_its_routes_away`, in the API's tests of the loss guard, fails without the fix. The case is `lost_gateway_passes_the_loss_guard.py`.

**The cost.** A change that only resets sessions, such as a new password, now waits for a preview of up to 15 s.
