# Bug 163: a copy that had lost a session's routes did not always tell the owner

**How it showed.** As a doubt about [bug 145](../containment/bug-145-read-after-a-failed-parser.md), and then with two workers in a unit test. The owner's parser fails, and the slot moves before the session's end has committed.
The successor carries the session on, with the old owner as a standby that has none of its routes. The slot looks safe, but that standby would end the session if it took over. No run on real processes has shown it.

**Cause.** A copy said so once, at the moment when it failed as a standby. By reading, the news was also lost if the owner died or was still taking over, and never sent for a false alarm while a restarted peer's next session inherited.

**Fix.** A copy names such sessions to its owner at each tick, until their end has committed.

**Test.** `an_owner_that_steps_down_without_a_sessions_routes_tells_its_successor` fails without it. The other three ways have no test.

**Cost.** The session now ends at once, as it would have without the move, and not at a later failure that might never have come. One more look at each copied session in a tick. No format changes.

**Wrong guess.** The first test dropped the owner's frames. A channel sends nothing again on the same connection, so that test could not pass with any fix. It now holds them back.

**A second reader** ran its test, and otherwise only read the fix, and found no hole. Nothing waits for the message, an owner ignores one of another epoch, and it stops once the session's end has committed.
The owner does not check that the sender still holds the slot, so a copy that has just been dropped can end a session until it sees the new map. That takes a failure of the parser on that session's input.
