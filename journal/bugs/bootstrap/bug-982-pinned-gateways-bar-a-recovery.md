# Bug 982: pinned gateways barred a recovery, a restore and a removal

**Who found it.** A tester of saved state and the operator's procedures.

**How it showed.** All three failed with "this is not a gateway", and no edit of the file helped.

**The cause.** Taking a node out of the saved text left the pin of a gateway that only it had.

**The fix.** `without_node` drops the pins that no gateway is left for.

**The test.** `a_node_takes_the_pins_of_its_own_gateways_with_it`, and the case `pinned_gateways_bar_a_recovery`.

**The cost.** A rack that gets a node again needs its pin again.
