# Bug 132: a takeover after a change of policy could repeat routes

**Mended** by [moving views](../../moving-views.md): every copy keeps the configurations that its sessions name, and a new one fetches them before it counts. The story
`so_it_is_if_no_node_is_left_that_saw_the_rules_under_which_it_holds_its_routes` has 24 changes and restarts every node. What follows is about the export of 0.1.0.

**How it showed.** A client is behind when the export policy changes. Then all three nodes restart in turn. When it reads on, it is sent all 20,000 routes that it holds again (`FAULT=each takeover_after_a_change`).
`overlaps.py 25 3 4` showed repeats too, when import and export rules change together just as a node pauses. No session ends. P1 promises no duplicates.

**Cause.** A cursor only names the update group under which its peer holds routes. Since [bug 124](bug-124-takeover-after-a-change.md) a copy keeps that group if it saw the change, but a later copy did not.
Nor was a group kept that stands for several policy versions.

**Fix.** Every node has the history of configurations. When a cursor names a group that export lacks, the history is parsed on another thread, and the session waits for that (`node/exporting/earlier.rs`).
The peer's group is made under each configuration, and under each transition between them. One is taken only if its fingerprint is the one in the cursor, so a wrong guess costs repeats and no route.

**Tests.** The case, and `a_takeover_after_a_transition_sends_no_more_than_the_last_owner_would`. `no_prefix_follows_a_mixture_whatever_happens` now rebuilds groups too, and 1,000 seeds of it ended right.
`overlaps.py 25 3 4` passed, but it shows the bug only by chance. The simulator has no history, so only the case tests the whole way.

**Cost.** Such a session gets no UPDATE until the history is parsed, for 2 s at most. The parsed configurations are kept for 5 s, and only as many are read as the budget has room for. No format changes.

**Changes of import rules that overlapped.** The group's name then depends on which shards had skipped which version, and only a node that ran remembered that. But it follows from the versions that each shard
has stated, which a copy of the table already carries. They were dropped as soon as the table had left them, and are now kept for 20 versions more. That costs up to 20 short statements in each piece of a copy, and no format changes.
`nor_does_a_node_that_has_restarted_since_two_changes_overlapped` failed before. It was not tried on real processes.

**What is left.** The table is still sent again if no copy kept the group, and its configuration has left the history (20 versions, 4 MiB), does not fit the budget, or is not parsed in time.
`nor_does_one_that_cannot_read_the_old_configuration` is expected to fail. Without the old rules nobody can tell what the peer holds, so they would have to move with the session. That was not built.
No fix is possible within protocol 6. All that such a node has of the old rules is a hash, and for any route there are old rules under which the peer holds it and others under which it does not.
To leave it out could lose it. No message between nodes has room for the rules, and a new one takes [two releases](../../../docs/protocol.md). To wait for the history without a limit would trade repeats for stale routes.

By reading only: a pass that changes group does not recall what the peer holds of entries that were decided again since its last. That is so without a takeover too.

**Wrong guess.** That a new copy would need the old text from the owner, or that nodes would have to keep old configurations for good.

**A second reader** found that the 2 s began anew with each change of the configuration, so changes that came faster than the history was parsed held a session for as long as they went on.
Each session now has a deadline of its own (`changes_that_outrun_the_reading_of_the_history_hold_a_session_only_for_a_while`). The choice by fingerprint and the limit on memory were only read.
Before that change, the case passed 16 times of 16, two at a time on four cores.

**Another second reader** saw that test fail without the deadline, and read that a session which gives up goes on just as with an empty history. Nothing was found.

**A second reader of the kept statements** saw their test fail without them, and compared takeovers with the last owner after 34 series of up to 32 changes. Every table was right. But five or more changes that overlapped
had the table sent again, as no transition over more than four was tried. Now all in the history are, at most 190 for a name: `nor_does_one_after_as_many_overlapping_changes_as_the_history_has` fails without that.
The README said that only a newer copy needs the history. No copy keeps the group of a transition, so after a change of import rules any does.
By reading, a shard keeps at most 20 statements more than before, and neither `latest` nor what is in force depends on them.

**What is still open, in short.** A client that was behind in a change of policy can be sent routes again that it holds. It takes a takeover by a node that cannot read the old configuration from the history within 2 s. If only export rules changed, a copy that saw the change does not need it.

**A last look.** Nothing was tried, as the old rules would have to move with the session, which takes a new message.
