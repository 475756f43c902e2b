# Bug 2742: a first table under thousands of costly terms gets every node taken out

**Mended.** It could cost all sessions, and no route was wrong. 4833e38c has it too.

**Who found it.** [The outside check](../../check-of-0.3.md), as it gave the case of bug 45 its load back.

**How it shows.** A client connects to a table of 500,000 routes. Its export policy has 4,000 or 20,000 terms with a prefix under `not`, which [the index](../../term-index.md) cannot list.
One step of export then runs for over 2.5 s of processor time. The node is taken out, and the session's next owner takes the same step. With 1,000 terms a step took 0.8 s, on busy cores.

**The cause,** from a profile and the code. The time is in `Encoder::encode`, below `Pull::step_to_present`.
An attempt stops at `READ_BYTES`, after a few hundred rows. The 256 sampled positions cannot place so early a cut, so the step is only halved. The loop then tries again at once, without asking the turn's budget.
Each attempt also takes longer than is reckoned, as `cost_of_key` counts terms and not their weight.

**The fix.** [Turns end by processor time](../../turns-by-time.md), and an attempt that was too long limits the rows of the next. The sample is also dense enough for an early cut.
Such a policy is as slow as before: the case's table had not ended after 70 s. One prefix set is far quicker.

**The test.** `bug_2742_thousands_of_terms_are_in_no_index` in `crates/rib/tests/long_turns.rs`.

**The case.** `TERMS=4000 silent_first_table.py`. With 20,000 terms it failed in four runs of four, and in the one with 4833e38c.
