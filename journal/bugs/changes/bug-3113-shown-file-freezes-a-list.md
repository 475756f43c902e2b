# Bug 3113: `config show >FILE` froze prefix lists and keys that came from files

**Mended for lists. For a `password_file` there is only a warning.**

**Who found it.** A tester who followed the manual.

**How it showed.** After `peer add`, the master copy was replaced as the manual says. From then on the nightly `apply` changed nothing, so a delisted prefix stayed accepted.

**The cause.** A file's content took the place of its name before the text went to the cluster, and the name was lost.

**The fix.** A comment at the end of that line keeps the name. `config show` prints the name again if that file is beside its output, or in the current folder for a pipe, and holds what is in force ([bug 3410](bug-3410-shown-file-undoes-a-newer-list.md)). Otherwise it prints the content and the comment, and warns.

**Not chosen.** Always printing the name would make the text useless on a machine without those files, where showing, editing and applying has always worked. A new key would keep 0.3.0 from reading the text. Reading the file again because of a comment would overrule an edit by hand.

**The test.** `a_shown_text_names_the_files_beside_it_that_hold_what_is_in_force`, and `shown_file_freezes_a_prefix_list.py`, whose pipe gets the warning.

**The cost.** A text that 0.3.0 saved has no names until the master copy is applied once more.

**What is left.** Only the cluster can compare a key's file with the secret in force. A dry run of the named text would do that, and is not built. `a_shown_text_names_the_file_of_a_key` is the expected failure.
