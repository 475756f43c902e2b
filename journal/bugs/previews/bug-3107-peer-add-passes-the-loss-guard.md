# Bug 3107: `peer add` withdrew a whole table without a preview

**Mended.** A tester of access found it.

**How it showed.** An address without a session was added with a `cluster_id` that other peers' routes carried. All 2,000 were withdrawn. A file with that entry was refused.

**The cause.** An edit was tried only if a live session came under its entries. But cluster ids and service addresses act on every peer's import.

**The fix.** It is also tried if `Config::common_import` differs. The decision process goes by the same value, so a further such key cannot be forgotten.
Trying every edit was the first idea, but a plain `peer add` would then take seconds beside a full table.

**The tests.** `bug_3107_…` in `api/tests/loss_guard.rs`, and the case `peer_add_passes_the_loss_guard`.

**The cost.** Such an edit takes a preview's time.
