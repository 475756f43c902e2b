# Bug 831: dozens of costly update groups hold input back in a burst

Open.

**How it showed.** In the scenario `carrier`, input waited over 50 s in a burst of 15 s.

**The cause.** Export's passes never pause, and pacing takes their length for a queue. [The journal of that load](../../carrier.md#what-a-trace-showed) has the trace, and an unfinished patch.

**The test.** The case `costly_groups_hold_input_back` is expected to fail. On four shared cores a burst of 7 s took 94 s with 50 locations and policies, and 28 s with one.
