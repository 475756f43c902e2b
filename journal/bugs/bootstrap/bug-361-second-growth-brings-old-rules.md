# Bug 361: to shrink to one node and grow again silently brought the old configuration back

**Who found it.** A tester of the operator's tools.

**How it showed.** A cluster of two was shrunk as an error advised, changed, and grown again by the book onto the same second machine. That machine's old record came into force, and `show cluster` said nothing.

**The cause.** Any record of several nodes outranks a file, and a displaced record of one node was always taken for the past of the larger cluster. No procedure said to empty the other disks.

**The fix.** If that cluster did not begin with the node's new file, and has no later change than the lone one had, the file is kept, and `show cluster` names the command that puts it in force. The error and the procedure say to empty the disks.

**The test** is `but_its_new_file_is_if_older_disks_have_prevailed`, and the case `second_growth_brings_old_rules`. That now runs the command which `show cluster` names, as the case of bug 213 does.

**The cost.** Until the command is run, the old configuration is in force. A spare machine that was tried alone gets the same notice when it joins.

**What was weighed.** To let the file win would let such a spare outrank a real cluster at a founding.

**Wrong guesses.** A lone node that was never changed by a command has no date in its history, and was at first passed over in silence (`unchanged_lone_file_is_lost_silently`). The time of its last save counts too.
