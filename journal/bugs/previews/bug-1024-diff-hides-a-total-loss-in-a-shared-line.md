# Bug 1024: `diff` put a total loss on one line with a small one

**Who found it.** A tester of previews and answers.

**How it showed.** A PE that lost 8 of 8 routes showed only as "and 1 more", beside NOW 1008.

**The cause.** Peers shared a line if they lost the same number.

**The fix.** They must also lose the same percentage, and the largest percentage comes first.

**The tests.** `a_peer_that_loses_all_shares_no_line_with_one_that_loses_little`, in `cli/answers.rs`. The case is `diff_hides_a_total_loss_in_a_shared_line.py`.

**The cost.** None.
