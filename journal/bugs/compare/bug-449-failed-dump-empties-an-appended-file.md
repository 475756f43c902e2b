# Bug 449: a dump to an appending descriptor emptied its file

**Who found it.** A tester of the operator's tools.

**How it showed.** `dump mrt /dev/stdout >>archive.mrt` left the archive empty if no node answered, and replaced it if one did.

**The cause.** Since [bug 382](bug-382-two-dumps-spoil-each-other.md) such a name was opened anew, and cut to nothing, before the node was asked.

**The fix.** It is opened for appending. The shell has already emptied the file, if that was meant.

**The test.** `a_dump_to_a_descriptor_keeps_what_its_file_has`, and the case `failed_dump_empties_an_appended_file`.

**The cost.** None. A dump that breaks off leaves its beginning there, as in a pipe.

**What is left.** A whole dump to `/dev/stderr`, or through a link to a descriptor, still replaces the file, as if that had been named. In 31 ways to name it, a tester saw no failed dump empty one.
