# Bug 50: a bug in one group's export quarantined the honest feeds

**How it showed.** A group's policy set a MED that made the writer panic, after rejecting bogons. Two honest feeds were quarantined
(`testing/cases/group_bug_blames_feeds.py`).

**Cause.** To tell a faulty group from a faulty route, export tries a plain route to 192.0.2.0/24. The policy rejected it, so it seemed sound.

**Fix.** The plain route is also tried without the policy's filters, once for each way to be accepted, with the edits that no route escapes on that way. If the first four different ways
all fail, the group is to blame.

**Wrong guesses.** Trying the plain route under the failing route's own prefix would let one prefix end a whole group's sessions, and does nothing for a filter on communities. Blaming
the group when any one way fails would do the same for a peer that finds a faulty term.

**Test.** `a_group_is_blamed_if_all_that_its_filters_let_through_fails_and_only_then`.

**Cost.** A search for a faulty route encodes one more plain route for each group in hand.

**A second reader** reran the case and read the change. A faulty edit in a term that has a condition and no action still has the routes blamed, as some routes escape it.
