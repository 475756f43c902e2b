# Bug 546: a new copy dropped the passes that a takeover added

Mended. It came with [the shared stream](../../shared-stream.md). At 29321cb9, seed 340 broke I2, as one of 2,300.

**The cause.** Members leave their stream when their slot gets a joiner, so the joiner was given their output and no place. But it can become a standby before that `Left` has committed, here because the link to the other standby
was down. The owner died, and the other standby ended the membership with 107 further passes. The new copy ignored those, and was 11,077 bytes short. Two takeovers later it became the owner, and sent a wrong byte.

**The fix.** A joiner gets the member's place, and how far its output is ahead of that. A `Followed` or `Left` for a session that is no member is now an assertion, where it was ignored.

**The test.** `a_joiner_takes_the_passes_with_which_the_next_owner_ends_a_membership`.

**The wrong guess.** That a record in the joiner's tail is as good as committed. A new owner's tail replaces it.
