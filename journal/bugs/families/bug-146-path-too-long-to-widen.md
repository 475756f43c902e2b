# Bug 146: one peer's long AS path ended other peers' sessions

**How it showed.** A second reader of the codec saw it, and `testing/cases/unwidened_path.py` shows it. A peer with two-byte AS numbers and extended messages sends eight UPDATEs, four of them with a path
of over 16,000 hops. The next peer on that thread to announce anything lost its session, and with it all its routes. The standbys parse the same bytes, so on three nodes that was 3 of 24 clients. That breaks P6.

**Cause.** With four-byte numbers such a path no longer fits an attribute, so its routes are treated as withdrawn. But the decoder had emptied its buffer for the set by then, and still had the length of the set before. The next
announcement sliced the buffer by that length, and panicked. A thread's sessions share the decoder. The second decoder, which repeats a message that has failed, hid one such panic, but it could be spoilt in the same way.

**Fix.** The length is cleared with the buffer. All else that the decoder keeps is cleared as each message begins, or before it is written.

**Tests.** `a_path_that_is_too_long_to_widen_leaves_no_trace_in_the_decoder`, and `paths_that_are_too_long_to_widen_cost_no_other_session_its_routes` for two sessions with one parser. Both fail without the fix, and so does the case.

**Cost.** One store for each set. No format changes.

**A second reader** found no other hole of this kind. `a_used_decoder_and_a_used_set_give_what_fresh_ones_give` hands one decoder 20,000 sound and damaged UPDATEs in changing dialects, reads their sets into one
`Attributes`, and compares both with fresh ones. It fails without the fix, and without either of two other clearings that were taken out in turn. The case was run again, and passes. The rest was only read: import's buffers, the decision writer,
the ranker, the store's contenders and the lists for the shards are emptied before or by each use, and renewed after a caught bug. An encoder lives for one attempt, and a policy's scratch for one call. The caches inside the `regex` crate were not read.
