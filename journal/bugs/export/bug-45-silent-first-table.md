# Bug 45: a client was closed for another peer's withdrawals

**How it showed.** A client's first table took over 30 s, and its policy let nothing of it through. It got a Cease, as the tombstones that it needed were gone
(`testing/cases/silent_first_table.py`).

**Cause.** Tombstones are kept for the cursors that sessions report. Export makes no offer for a chunk that has nothing for the peer, so this session never heard
that its first pass had begun, and reported that it held nothing.

**Fix.** The first step of a first pass is offered even if it is empty.

**Test.** `a_session_hears_at_once_of_a_first_table_that_has_nothing_for_it`.

**Cost.** One more trip through the journal for such a client.

**A second reader** reran the case and read the change. Nothing came of it.
