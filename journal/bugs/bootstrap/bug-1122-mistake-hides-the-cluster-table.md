# Bug 1122: a mistake outside `[cluster]` kept a cluster of one down

**Who found it.** A tester of the operator's tools and of losses of power.

**How it showed.** After a Windows-1252 letter in a comment, an open bracket or conflict markers, the node asked for `standalone = true`, which was there.

**The cause.** A file that was no UTF-8 read as empty, and an open bracket hid all later headings.

**The fix.** The file is decoded with replacement characters, and sections that are no TOML by themselves are left out.

**The test.** `a_mistake_hides_no_later_table`, and the case `latin_1_comment_stops_a_lone_node`.

**The cost.** A faulty file is parsed up to three times.
