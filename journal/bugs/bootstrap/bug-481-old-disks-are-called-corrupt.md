# Bug 481: disks of formats 1 and 3 are called corrupt

**How it showed.** A cluster that was started on disks of 6876ea5 (format 1) set them aside, and began from its file, without its confirmed changes.
When we had each old program write a real disk, that of 768a89d6 (format 3) failed too.

**The cause.** Format 1 had no reader. Format 3 had grown at its end without a new number, and its reader demanded the later fields. The tests built old records by hand, from what we believed the formats to be.
Format 1's texts also name a location `place`, which no later release parsed, so a reader alone would have given a configuration that cannot start.

**The fix.** `safety/old_formats.rs` reads formats 1 to 4 with frozen copies of their types, and the configuration takes `place` for `location`. A comparison of each release's JSON Schema with today's found no other key that has gone.

**The test.** `crates/cluster/tests/disks` has a real disk of 6876ea5, e0e26f4, 768a89d6, c5913ee and f675947c (`4b`), and the script that wrote them. Two tests named `a_real_disk_of_each_format_…` check all that was stored.

**What is left.** Formats 1 and 2 never saved drains. Commits between those five were not tried.
