# Bug 56: unread answers of the API filled a node

**How it showed.** 250 requests for a configuration of 4 MB, never read, took a node to 1,080 MiB of its 512 (`stalled_readers`).

**Cause.** Connections were counted and their answers were not, and each kept its answer for ever.

**Fix.** A connection is given its answer in pieces of 16 KiB. The rests of one listener may take a 32nd of the budget. Beyond that, the one is dropped that has not been read from
for longest, and its connection breaks when it asks for more. At most 16 answers are gathered at once.

**Test.** `answers_that_nobody_reads_make_room_for_one_that_is_read`.

**Cost.** One more copy of each long answer. A request's header may now take 32 KiB.

**Wrong guesses.** A timeout for writing would break `show route` in a pager, and bounds no bytes. Refusing new requests would let a reader's token shut everybody else out.

**A second reader** read the bound and found no hole. The case was not run again.
