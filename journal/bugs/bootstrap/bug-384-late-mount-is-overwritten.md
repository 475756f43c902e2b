# Bug 384: a record that appeared after the start was overwritten unseen

**Who found it.** The author, by reading.

**How it showed.** The nodes started before their data folders were mounted, and founded from their file. The next change overwrote the only copies of all earlier ones, and nothing said so.

**The cause.** A save was compared with what had been read at the start, and not with what was there.

**The fix.** The folder remembers which file it last read or wrote. Any other is kept before a save, as for [bug 213](bug-213-survivor-is-overwritten.md). The folder that is synced is the one that is there now,
and the folders above it are synced at the start, as a new data folder could otherwise vanish with the power. That last was only read, and has no test.

**The test** is `a_record_that_appears_after_the_start_is_kept`, and the case `late_mount_is_overwritten`, where a rename stands for the mount.

**The cost.** None. The notice comes only with the next save, and what was saved before the mount lies beneath it.
