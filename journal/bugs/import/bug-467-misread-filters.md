# Bug 467: filters were accepted that did not do what they said

**How it showed.** In a trial as a new operator. `.* 64512-65534 .*`, copied from Junos to reject private AS numbers, passed `config check` and matched nothing. Of 52 variants of the sample files, one was misread: `"less-equal": null` in a prefix list became `le 32`.

**The cause.** A path's text has no `-`, and nothing asked whether an expression could match. In the list, null passed for an absent bound, and so did a misspelt key.

**The options.** `experiments/day-two-and-speed.patch` warns of expressions that look like Junos's, and adds the keys `as_path_contains`, `first_as` and `origin_as`. A warning leaves the filter open.
To expand only the range fails too: `.* 64512-65534 .*` then needs a space on both sides, and misses the first and the last AS, which is where private ones mostly are.
To read every expression with `.* ` as Junos does would change what valid FRR expressions match.

**The fix.** A range is rewritten into digits. An expression with a range never matched, so it is free to take a meaning: with `_` it is FRR's, and without it Junos's. Both rewritings come from that patch's importer.
New configurations are refused if an expression could be meant either way, or needs a character that no path has. A list's entry is exact or has a bound, and has no other key.

**The test.** `config/tests/as_paths.rs`.

**The cost.** A saved term with a range begins to match after the upgrade. `[123-456]` is still a class of characters, as it names no digit twice; written without brackets it is a range.
