# Bug 154: a session that was being taken over was shown as idle

**How it showed.** An owner died just after an UPDATE, and a standby a moment later, so that the heir had to wait for it. Meanwhile `show peer` and `show summary` called the established session `idle`, and `show route --from` said that the peer had no session.

**Cause.** The map named the heir, and it answered, but a slot's sessions become its own only once the journal's tail has committed. Having none was taken to mean that there was none.

**Fix.** A node says that a peer has no session only if it can account for the whole slot. Otherwise the state is `unknown`, and the list of peers says that it is incomplete. `show route --from` gives 503 until the heir has also replayed the input, as routes could be missing before.

**Test.** `a_session_that_is_being_taken_over_is_not_called_idle` in `stratus/src/api/tests/showing.rs`.

**Cost.** That 503, for as long as a replay takes. No message has changed its form.

**Wrong guess.** With a quiet session it did not show: there is no tail, and the takeover waits for nobody.

**A second reader** saw `show summary` say that it was incomplete while all copies of a session were cut off, and no longer once they had been given up. The list and `show route --from` are whole with one node, and after a drain or a death (see [bug 153](../answers/bug-153-explain-denies-a-prefix.md)).
That warning comes from the list of peers: `/v1/summary` left such a session out until [bug 185](../answers/bug-185-summary-without-cut-off-sessions.md). The question `Peers`, which nobody asked any more, was removed afterwards. The takeover itself was only read.
