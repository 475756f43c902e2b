# Bug 1530: `compare` forgot a refused path

**Who found it.** A tester of the fixes to rollbacks, disks and `import`.

**How it showed.** With `--add-path`, the prefix's next path cleared the note.

**The cause.** The fix of bug 1492 kept one note for each prefix.

**The fix.** It keeps one for each path id.

**The test.** The case `compare_forgets_a_refused_path.py`.

**The cost.** None.
