# Bug 239: the end of a refresh came before any path of a large route

**Who found it.** A tester of export.

**How it showed.** An ADD-PATH client was sent no path of a prefix between the two markers, though it always had one (`cut_route_misses_its_marker`).

**The cause.** A chunk of a closing pass ended inside the route. The next went on at the same path id, with a new decision whose only visible path had a lower one.

**The fix.** A route that has changed in the middle goes on in steps of a third kind, `Step::Redo`, each of which announces or withdraws one id by one decision. Every such chunk first announces one
path of the present decision. The steps only go forward, so a route that keeps changing still ends.

**The test.** `a_large_route_that_changes_between_its_chunks_always_has_a_path_at_a_marker`.

**The cost.** Such a client, which is seconds behind, may be sent a path again.
