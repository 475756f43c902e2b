# Bug 275: AS-path filters took every node past its memory budget at once, and `apply` did not refuse them

**Who found it.** A tester of faults and limits.

**How it showed.** A filter of 20,000 terms as `bgpq4 -f` writes them (2.5 MB) was applied to three idle nodes with 256 MiB. They peaked at 590 MiB, and at 786 at the next `peer disable`. So did many small terms without any expression, and one expression with 80,000 ASes.

**The cause.** Every check went by the length of the text. But a table of TOML takes over a kilobyte while it is read, and an expression as much once it is compiled. And the worker, the API, the dialer and the start each compiled a copy of their own, at the same time.

**The fix.** The rule is that a configuration's cost is reckoned from what it is made of, and that a process pays it once.

- `config/footprint.rs` reckons what reading takes from the text's tokens, before it is read. The compiler counts what it keeps, and stops where the room ends.
- `config/shared.rs` lets a process read one text at a time, and keep each once.
- `api/configuration/parsing.rs` is the one place that holds a footprint against the nodes' room, for every command. The share for routes, a start and `config check` use the same figures.

The case now peaks at 225 MiB on the node that takes the command, and at 187 on the others.

**The test** `no_shape_of_configuration_takes_more_than_is_reckoned` counts the allocations of 22 shapes of file, as each is read, edited and compared. There are also `a_short_text_that_takes_much_memory_is_refused`, `compiling_stops_where_the_room_ends` and the case `path_filters_pass_the_budget`.

**The cost.** Some files that were accepted are refused until the budget is raised: with 256 MiB, those with over about 20,000 terms. A saved one still starts, and its budget can be raised. `config` names `toml_parser`, which `toml` already brought.

**Wrong guesses.** With one copy the case still reached 263 MiB. `diff` held the TOML of both texts at once, and now keeps only short texts of the first.

**A tester** took a node to 528 MiB with the classes of Unicode (`expression_passes_the_budget_unreckoned`). The flag `u` is now refused. That tester also saw `diff` advise `--confirm-within` for a new address of a node, which is refused. It no longer does (`new_address_gets_impossible_advice`).
