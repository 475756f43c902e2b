# Bug 124: a takeover after a change of export policy sends a table again

**How it shows.** A client holds 20,000 routes and is behind with others. The export policy changes in a way that touches none of them, and the client's owner crashes. When it reads on, it is sent all 20,000 again
(`takeover_after_a_change`), also at e0e26f4. Without the crash it is sent none. The table is right, but P1 promises no duplicates. `overlaps` first met it.

**Cause.** The cursor names the update group under which the peer holds its routes, and the new owner has none of that name, since it serves nobody under it. `Encoder::held` then knows nothing of what the peer holds.

**Fix.** When the configuration changes, each copy of a session keeps the update groups that it has lost, until its cursor has left them. They go to export with the session's want (`rib/export/former_groups.rs`).

**Test.** `a_takeover_after_changes_of_policy_sends_only_what_differs`. Only the case tests the way from a standby to export.

**Cost.** A standby keeps up to four former export policies alive for a client that is behind, as its owner already did.

**Not covered.** A copy that was made after the change never saw the old rules, and the groups that stand for several policy versions are not kept. For those, see [bug 132](bug-132-no-copy-saw-the-change.md).

**A second reader** reran the case, and saw the test fail without the fix. The model now hands former groups over when a session moves, and 1,500 seeds each of its plain and its ranked runs ended right.
