# Bug 5: the routes of a peer that was shut out leaked

**How it showed.** One `apply` disabled a peer, and deleted the export term that held its routes back. An upstream was sent its table
(`testing/cases/leak_of_ended_peer.py`).

**Cause.** Export took up the new rules at once, while the peer's routes were still being swept out. Only new import rules began a
[policy version](../../policy-versions.md).

**Fix.** A change that may end a session begins one too: a peer goes or is disabled, its terms change, or a limit is tightened. That depends on both
configurations, so whoever submits the change says so. The old decisions keep the old export rules until their shard has been read again.
A slot answers that read only once the sessions that the change has ended are gone from its list, and the shard drops their paths before it decides anything.

**Wrong guesses.** We first wanted a version only if the same change also alters export. But `peer disable`, and an `apply` just after it, leak
in the same way. Having import compare each session's terms with the configuration would have missed the limits.

**Test.** The story `a_peer_that_is_shut_out_leaks_nothing_when_the_term_that_held_it_back_goes`, with one change and with two. Each part has its own:
`every_change_begins_a_policy_version_and_some_may_end_a_session`, `a_read_waits_for_the_end_of_a_session_that_the_configuration_has_shut_out` and
`a_session_that_ended_while_a_shard_was_read_gets_no_decision_under_the_new_version`.

**Cost.** Such a change, `peer disable` too, has every shard [read again](../../reimport.md). No peer is sent anything for that, but a node that restarts meanwhile waits for the end.
The `import_fingerprint` in the log and on disk keeps its form, and now counts up from one configuration to the next.

**A second reader** found two holes, and both are mended.

- The fix had opened the opposite leak. After `peer disable`, an `apply` let the peer in again and added a term that held its routes back. Shards that had not been read again gave the new session's routes
  the old export rules: 235 of 256 leaked, with 1.5 million paths on real processes. A shard now halts for a new session if any export policy has been replaced, as it does for that peer's
  [import policy](../../reimport.md). That delays others' changes in those shards until they are read. Test: `the_routes_of_a_new_session_get_no_export_policy_that_was_replaced_before_it_began`.
- A new owner judged `max_prefixes` only if it had something to replay. So a limit that was lowered while the old owner died ended the session only at its next announcement. It is now judged before any read is
  answered, unless stale routes are still being purged. Test: `a_limit_that_was_lowered_before_a_takeover_ends_the_session_before_any_read`.

Sessions that a change left to a timer were [bug 101](bug-101-leak-before-a-timeout.md).
