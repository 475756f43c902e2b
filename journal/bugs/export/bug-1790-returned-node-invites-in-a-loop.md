# Bug 1790: a node that returned to service made offers in a loop

**Seen** once, in an overloaded signed join on separate machines. Two healthy nodes were taken out, and two sessions lost their hold timer.
One node made 3.1 million offers, and sessions left its streams as often.

**Cause of the loop.** Sessions end a stream with its owner's tenure, but export ended it only at its next pass. While the table did not change, as in a join,
a node that had returned to service went on inviting sessions to the stream of its former tenure. Each joined, found the stream ended, left, and asked again.
Every turn cost two journal records. With 60 idle clients, such a node took 0.40 cores against 0.06 before its pause.

**Fix.** Export ends its streams when the node's tenure changes.

**Not shown.** The loop needs a node that has been taken out, so it follows the first removal and cannot have caused it. That run's client machines were overloaded.
Whether the loop caused the second removal or the lost hold timers is not known, and the run was not repeated.

**Test.** `a_node_that_returns_to_a_quiet_table_invites_nobody_to_a_stream_of_its_former_tenure`, and `returned_node_invites_in_a_loop.py`.
