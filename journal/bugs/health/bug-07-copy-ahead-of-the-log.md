# Bug 7: a restarted node sent new clients nothing

**How it showed.** A node copied the Loc-RIB after a change of import policy that its own log had not brought yet. Clients that connected later got no route
(`testing/cases/copy_ahead_of_log.py`).

**Cause.** Export drops the rules of old policy versions when the table's versions change, but always keeps the last. Here the table had moved first. When the log
brought the new rules, nothing dropped the old. So the node took the change for unfinished for ever, and a first table waits for the end of one.

**Fix.** Old rules are also dropped when new ones come.

**Test.** `a_node_whose_table_was_ahead_of_its_log_serves_a_new_session`, and the story `a_node_whose_copy_was_ahead_of_its_log_serves_new_sessions`.

**Cost.** None.

**A second reader** reran the case, and read when versions are dropped. Nothing came of it.
