# Bug 382: two dumps to one file spoilt each other, and a dump made a private file readable

**Who found it.** A tester of the operator's tools. The author tried the mode.

**How it showed.** A second `dump mrt` began while the first wrote. The first reported success, and its file had megabytes of zeros. And a dump over a file of mode 640 left it at 644, with another owner.

**The cause.** Both wrote to `FILE.part` without a lock, and that was a new file.

**The fix.** `FILE.part` is locked, and a second dump is refused. It gets the earlier file's mode and owner before it is written, and is synced before it takes that one's place. A link is followed to its file. A dump to standard output has no message at its end.

**The test.** `one_dump_at_a_time_replaces_a_file_and_keeps_its_mode`, the case `dump_opens_a_private_file`, and the case `two_dumps_spoil_each_other`.

**The cost.** A dump through a link now needs the right to write in its file's folder.

**A tester broke it.** A file that was named as `/dev/fd/3` was replaced, so its holder read nothing. Such a name is written to as it is again (`a_file_that_is_named_by_its_descriptor_is_not_replaced`).
