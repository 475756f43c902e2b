# Bug 2101: `--set 'password = x'` keeps the space

**How it showed.** `peer add` succeeded, and the peer could not connect. Its password began with a space, which no command shows.

**Cause.** A value that is not TOML is taken for text, and a value with a space before it is not TOML. So `hold_time = 30` was refused too.

**Fix.** Space around a value does not count. Quotes keep it.

**The test.** `space_around_a_setting_is_no_part_of_its_value` in `config/src/peer_edit/tests.rs`.
