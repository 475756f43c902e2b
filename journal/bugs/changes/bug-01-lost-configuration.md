# Bug 1: a confirmed configuration was lost

**How it showed.** Five nodes started twice while only one could write. The other four then confirmed a change, and after the next loss of power it
was on no disk (`lost_configuration`).

**Cause.** Each founding raised the number that ranks records, whether or not a majority saved it. The one disk got to 3, the other four founded 2,
and 3 won.

**Fix.** A stamp now has two numbers, as a promise and an acceptance have in Paxos. A generation takes a number above any that its founders know, and
first saves only that, with the rank of the record that it inherited. Once a majority has done so, an entry in the log (`Establish`) lets the number
rank records. Every later generation then has a founder that knows it.

**Test.** `foundings_that_one_disk_saved_do_not_outrank_a_confirmed_change` in `cluster/tests/faults/durability.rs`. The model check
`safety/model/disks.rs` has five disks, up to five foundings, lost writes and one wiped disk. With the old rule it finds the loss in ten steps.

**Cost.** One more entry and one more write of the configuration in each generation. The stamp, in hellos and on disk, has a third number. The disk's
format is 3; format 2 is still read, but an earlier release takes format 3 for a corrupt file.

**Wrong guesses.** Not raising the number until it is saved gives two generations one number, and an unconfirmed change of the first can then beat a
confirmed one of the second. Leaving the rank alone until the first real change is safe for confirmed changes, but lets one that a loss of power had
undone come back months later.

**A second reader** ran 400 random stories on six machines, with disks that fill, losses of power after which some machines stay off, and some 1,100 confirmed
changes of the list of nodes, which the model check lacks. No confirmed change was lost, and a cluster always formed in the end.

**A second reader** gave random commands to whole nodes, two at a time, in clusters of one to five (`stratus/src/api/tests/stories.rs`). The leader or the asked node died or was cut off half-way, or disks
filled, and the power failed as the commands returned, with one disk empty, old or corrupt. In over 5,000 such steps nothing confirmed was lost, and nothing refused took effect.
Real clusters of one to five nodes were also stopped and upgraded from disks in format 2, and kept their configuration, disabled peers and history.
