# Bug 379: a node that died took up to 0.4 s of its events with it

**Who found it.** A tester of the operator's tools.

**How it showed.** Sessions that had ended 0.29 to 0.37 s before their node was killed were in no event, and had no last error. A quarter of a second is promised.

**The cause.** Since [bug 267](bug-267-events-after-a-pause.md) events are fetched. A node took them from its threads every 0.2 s, and the others came for them at their own next turn.

**The fix.** A node takes them every 0.1 s, and one that hears of events that it lacks fetches them at once.

**The test.** `a_node_that_dies_takes_under_a_quarter_of_a_second_of_its_events_with_it`, and the case `death_loses_older_events`.

**The cost.** The API of an idle node wakes five times a second more.
