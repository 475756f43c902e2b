# Bug 383: a change was confirmed by the disks of the nodes that it removed

**Who found it.** The author, by reading.

**How it showed.** One `config apply` went from five nodes to two, whose disks took nothing. It said that a majority of the disks had the change. Once the three others were wiped and the power failed, no disk had it.

**The cause.** A change waited only for a majority of the nodes that it found.

**The fix.** It also waits for a majority of the nodes that stay (`State::savers`), and is refused beforehand if those cannot save. A forced removal that leaves only half of them in service waits for most of those.

**The test** is `the_disks_of_nodes_that_leave_confirm_no_change`, and the case `leavers_alone_confirm`.

**The cost.** A removal is refused while half of the disks that stay are full.

**Wrong guesses.** That both majorities would be seen at one moment. Leavers could be gone before the last that stays had saved, and the removal was then reported as unsaved. The simulator found that.
Each node that has saved now stays counted (`but_they_still_count_if_they_are_gone_before_the_others_have_saved`, which fails without that).
