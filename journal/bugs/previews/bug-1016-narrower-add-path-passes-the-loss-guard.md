# Bug 1016: the preview kept the capabilities of a session that the change resets

**Who found it.** A tester of previews and answers.

**How it showed.** Narrowing `add_path.families` was previewed as no change, and a client came back with 0 of 1,000 prefixes.

**The cause.** Both sides of the preview used the running session's dialect.

**The fix.** For a session that is reset, the peer's last OPEN is negotiated against the new configuration, by the code that opens sessions. A peer whose OPEN would be refused counts as gone, so a wrong `asn` or role is guarded too.

**The tests.** `a_peer_that_is_reset_comes_back_only_if_its_open_would_be_accepted`, in the API's tests of the loss guard, fails without the fix. `a_preview_counts_what_the_shards_and_export_then_do` now changes ADD-PATH between the sides. The case is `narrower_add_path_passes_the_loss_guard.py`.

**The cost.** Lists of peers between nodes carry each OPEN. An operator who renumbers an upstream's AS on both ends needs `--allow-loss`.

**Not covered.** A peer is assumed to get a new password too, and to send the same paths although `add_path.receive` changes.
