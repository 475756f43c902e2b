# Bug 240: a peer's new path overtook its changes that were held back

**Who found it.** A tester, with a random load of ADD-PATH sources.

**How it showed.** Clients were sent paths c, b, c where one reflector sends a, b, c (`held_back_path_steps_back.py`).

**The cause.** The shard held back changes to a path id that it had, but let a new id in at once.

**The fix.** Nothing is held back any more. The shard applies all input at once, in order.

**The test.** `path_ids_take_no_step_back`.

**The cost.** See [one quiet barrier](../../one-quiet-barrier.md#the-cost).
