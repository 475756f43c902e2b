# Bug 183: a slow reader paid for the output of others

**How it showed.** By reading, and then in the tests of the blame. Routes took 70% of their share, and output a quarter, nearly all for peers that were not slow. A slow reader with 1,000 bytes unread was closed (I11).
Peers that stop reading together look like that for their first two seconds. No run on real processes has shown it.

**Cause.** All output counted towards the excess, and slow readers were closed until they covered it. If they could not, all of them were.

**Fix.** They are closed only if they hold an eighth of all output between them.

**Test.** `a_slow_reader_does_not_pay_for_the_output_of_those_that_keep_up` fails without it.

**Cost.** Slow readers keep up to an eighth of the output where they would have been closed. One more sum is taken at each reading of the sessions, and nothing changes between nodes.

**Wrong guess.** To go by the bytes that they have yet to read. A few of those can hold a whole chunk, so the sum counts chunks whole.
