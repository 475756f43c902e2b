# Bug 1452: a rollback to other zones closed idle feeds

**Who found it.** A tester of the operator's tools.

**How it showed.** `config apply` of a text was refused for memory, and a rollback to it closed a feed.

**The cause.** No rollback was checked for room.

**The fix.** One that changes zones is checked as a file is, unless it has `--force` or undoes an unconfirmed change.

**The test.** The case `rollback_to_zones_closes_idle_feeds.py`.

**The cost.** Such a rollback is also refused while most disks are full.
