# Bug 276: with 60,000 AS-path terms, `peer disable` had healthy nodes taken out

**Who found it.** A tester of faults and limits.

**How it showed.** With an import policy of 60,000 terms, each `peer disable` of an idle address took 20 to 28 s, and had a node taken out because its worker was stuck.

**The cause.** As far as it was traced: each node is asked to read a change before it goes into the log, but one that had not answered in time was passed over, and its worker then compiled the text itself. The node's API, dialer and reader were all compiling copies side by side, which made it late.

**The fix.** A process compiles a text once ([bug 275](../memory/bug-275-path-filters-pass-the-budget.md)), and a worker takes that copy. A large change goes into the log only when every node in service has read it. A slow node is asked three times, and then the change is refused. A rollback or a forced removal does not wait so. Other questions no longer wait behind that one, and the API answers meanwhile.

**The test** is the case `disable_takes_a_node_out`, in which a command now takes 5 s, and peers hear nothing for 0.4 s at most. `a_text_is_compiled_once_while_anybody_holds_it` checks the sharing.

**The cost.** A large change is refused while a node in service does not answer.

**Wrong guesses.** The first guess was that the old configuration was freed on the worker's thread.

**A tester** found another way: 100 short terms like `(x{1000}){1300}` took 15 s to compile, counted as a small change, and ended every session (`slow_small_change_ends_sessions`). A new expression is now refused if its counts, written out, are out of proportion to its length (`what_is_short_but_slow_to_compile_is_noticed`).
