# Bug 3112: a failed save of the nodes' addresses is never repeated

**Open.**

**Who found it.** A tester of upkeep.

**How it showed.** A named node moved while its disk was full. After a later loss of power without DNS, the cluster did not form.

**The cause.** By reading: `links/names.rs` saves only when an address is news.

**What is left.** No fix has been tried. The proposal: Repeat a failed save each second.

**The test.** `full_disk_leaves_names_unsaved.py`, which is expected to fail.
