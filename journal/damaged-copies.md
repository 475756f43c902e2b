# A journal record that does not fit

A reviewer found assertions in the code that applies the journal. Every copy applies the same records, so one bad record would end three nodes. No run has shown such a record.

| option | verdict |
| --- | --- |
| A standby discards its copy | Not enough alone. The owner applies a record first, and each successor then meets it in its tail. |
| Any copy that fails ends the session | A fault of one standby, such as a missing pass, would end every session of a stream, where a crash ends none. |
| **The copy marks that session as damaged, and goes on** | Chosen. A standby or joiner asks the log to drop it, and placement names a new one. Only an owner resets the session, as it may send no byte (I2). |

A record for an unknown session is skipped. The simulator fails on any damaged copy, so it finds as much as before.
The assertions on the numbers of batches stay, as they are about one link or one takeover. So do those on what a record holds, such as a view.

The tests are `a_record_that_does_not_fit_ends_no_node_and_at_most_its_session` and `damaged_standbys_are_replaced_and_stay_in_service`. The cost is a new variant of a log entry.
