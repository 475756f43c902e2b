# Bug 175: `diff` said that splitting a range resets its sessions

**How it showed.** In a test. A /24 was replaced by its two halves, in the same group. `diff` said "Resets each session from 10.0.0.0/24: it is no longer configured", though every address kept its terms.
It said the same when the range gave way to entries for just the peers that were connected.

**Cause.** A range in that list stands for its addresses that have no narrower entry in either configuration. It was listed even if there were none, and only the API's schema said what it stands for.

**Fix.** A range that narrower entries cover is left out, and the line for any other says "narrower entries aside".

**Tests.** `crates/config/tests/ranges.rs`. One holds the list against each address's terms, for 2,568 pairs of configurations with nested entries. All three fail without the fix.

**Cost.** The wording of one line. A split still begins a policy version, which costs only time.

**A second reader** ran that comparison once for all 59,049 pairs, and found nothing. The three tests fail on the old code. Disabled peers within a range were only read.
