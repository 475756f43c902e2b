# Bug 2593: late answers vouched for a time in which BFD packets were lost

**Who found it.** The simulator, with the fresh seeds 41000000426 and 41000000776.

**How it showed.** An ingress node's connections to an owner were reset twice within half a second. The owner then ended live peers' sessions with "BFD is down".

**The cause.** Each answer of an ingress node says how many packets it has passed on, and a wrong count begins a new run of answers. The questions of the outage were all answered at once when the link came back.
So only the first answer had a wrong count, and the others made an unbroken run of 100 to 150 ms, just when the packets had been lost.

**Wrong guess.** That one vouched interval misses a packet that is a little late. An interval and a half changed nothing, and was taken back.

**The fix.** A wrong count also voids every question that is still unanswered.

**The test.** `late_answers_do_not_vouch_for_the_time_of_a_loss`, and both seeds.
