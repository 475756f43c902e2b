# Bug 1274: an imported `distribute-list` let every route out

**Who found it.** A tester of the operator's tools.

**How it showed.** `import` listed the line and succeeded, and the cluster leaked its table to an eBGP peer. FRR's `advertise-map` and BIRD's `include` inside a channel passed too.

**The cause.** Only statements inside a filter barred the file. An unknown one outside was taken to be harmless.

**The fix.** An unknown statement bars the file, by a line `not_imported_N` under `[router]`, unless its reader lists it as one that neither filters nor changes routes. So do an `include`, a BIRD channel with a table of its own, and Junos groups that may concern BGP. Weights, best-path options, originated routes and `next-hop-self` are still only listed, as the manual says.

**The tests.** `an_unknown_statement_bars_the_file_unless_it_is_known_to_spare_routes` fails without the fix. The case is `imported_distribute_list_lets_everything_out.py`.

**The cost.** `import` also fails for a harmless statement that the lists lack. The operator then deletes one line.
