# Bug 183: a slow reader paid for the output of others

**How it showed.** By reading, and then in the tests of the blame. Routes took 70% of their share, and output a quarter, nearly all for peers that were not slow. A slow reader with 1,000 bytes unread was closed (I11).
Peers that stop reading together look like that for their first two seconds. No run on real processes has shown it.

**Cause.** All output counted towards the excess, and slow readers were closed until they covered it. If they could not, all of them were.

**Fix.** They are closed only if they hold an eighth of all output between them.

**Test.** `a_slow_reader_does_not_pay_for_the_output_of_those_that_keep_up` fails without it.

**Cost.** Slow readers keep up to an eighth of the output where they would have been closed. One more sum is taken at each reading of the sessions, and nothing changes between nodes.

**Wrong guess.** To go by the bytes that they have yet to read. A few of those can hold a whole chunk, so the sum counts chunks whole.

**A second reader** saw the test fail without the fix, and found two ways in which the small reader still paid.

- Beside one large slow reader, the eighth was reached, and again all were closed. Now one census names no more than those with seven eighths of what is unread, and the rest are judged when their output is gone.
  `a_small_slow_reader_does_not_pay_beside_a_large_one` fails without this. Closing them all can take a few more censuses.
- The sum counted a chunk again for each piece of it, so ten small pieces of 60 KB made 600 KB. Now it counts once in each group of sessions. `slow_readers_hold_each_of_their_chunks_whole_and_once` fails without this.

Slow readers that escape hold under an eighth of the output, and closing them never freed more than that.
