# Bug 3410: a shown file put an older prefix list and password back

**Mended.**

**Who found it.** A tester of the fixes. No release had it.

**How it showed.** Somebody applied a new list and key. Another then ran `config show >FILE` beside older copies of those files, changed one cost, and so undid both.

**The cause.** The fix of [bug 3113](bug-3113-shown-file-freezes-a-list.md) named any file that existed, whatever it held.

**The fix.** A file is named only if it holds what is in force. A hidden password cannot be compared, so its file is never named, and the command warns.

**The test.** `a_shown_text_names_the_files_beside_it_that_hold_what_is_in_force`, and `shown_file_undoes_a_newer_list.py`.
