# Bug 801: `config diff` said that an equal file may lack versions

**Who found it.** [A reader of the manual](../../reading-the-manual.md).

**How it showed.** After a hand-over, `config diff` printed `No setting changes.`, and then `This file may lack version N` for each version.

**The cause.** That list has the versions since the one in the note beside the file, or since the first. The new cluster's file has no note of the history that it took over.
The list was skipped only if the file's text was the one in force, and a hand-over lays that text out anew.

**The fix.** A dry run of a file that has no note and changes no setting lists no version. Any other file still gets the list once.
The first fix also spared files with an old note, which may lack others' comments. `scripts/tutorial.sh` caught that.

**The tests** are `a_file_with_the_settings_in_force_lacks_no_version`, and the case `upgrade_mistakes.py old_ports same`.
