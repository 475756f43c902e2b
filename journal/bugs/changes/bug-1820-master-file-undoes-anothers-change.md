# Bug 1820: a master file deleted another program's peer, and enabled a disabled one

**How it showed.** A job ran `diff` and `apply`. Both succeeded, another job's peer was gone, and a peer that had been disabled for leaking came up.

**The cause.** `diff` counted as having seen everything, although no person had read it. `peer disable` was only an edit of the text.

**The fix.** [Who changed what](../../several-authors.md) is kept with the history. A file that takes another author's change back is refused, and peers that the command has disabled are added to every file.

**The tests.** `master_file_undoes_anothers_change.py` fails on 4833e38c. `authors_outlast_the_cluster.py` goes through a hand-over and a restore. `api/tests/authors.rs` and `control/src/authorship.rs` have the rules.

**Later,** two files at one path were told apart by their tokens (`bug_1820_…` in `authorship.rs`).

**Open.** With one token, one path and no `FILE.version`, two files look alike. And a file may still undo a rollback or `node remove` of its own account, as applying the mended file is the usual next step.

**The cost.** `config show > FILE`, an edit that removes what another file has added, `diff` and `apply` now need `--if-revision`, or a `diff` before the edit.
