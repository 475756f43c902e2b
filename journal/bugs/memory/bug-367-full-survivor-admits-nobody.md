# Bug 367: if the lone survivor's disk was full, the new machines never joined

**Who found it.** A tester of disks and recovery.

**How it showed.** Two machines of three were gone, and the survivor could not save. `cluster recover` succeeded, but the new machines stayed out, with a false reason.

**The cause.** A node that is no voter is admitted only once most voters have saved a record that names it. That is meant for added nodes. It also held for abandoned ones, and the only voter could not save.

**The fix.** An abandoned node is named by the record that the generation was founded on, like a voter that has yet to come, and is admitted like one. The new machines then save the configuration.

**The test.** `a_lone_survivor_whose_disk_is_full_…`, and the case `full_survivor_admits_nobody`.

**The cost.** None.
