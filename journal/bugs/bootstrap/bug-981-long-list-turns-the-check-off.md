# Bug 981: a long list before the first heading turned a recovery's check off

**Who found it.** A tester of saved state and the operator's procedures.

**How it showed.** `cluster recover` made a second cluster beside running nodes.

**The cause.** The reader of the node list gave up after 1 MiB, and the command took that for no nodes.

**The fix.** The reader splits the text into statements with the TOML lexer, and keeps only those about nodes, so it needs no limit. The command refuses if it
cannot read a list.

**The test.** `a_node_that_is_left_out_is_tried_at_every_address_that_is_known`, and the case `long_list_turns_the_recoverys_check_off`.

**The cost.** A recovery needs a file whose `[[node]]` entries can be read.
