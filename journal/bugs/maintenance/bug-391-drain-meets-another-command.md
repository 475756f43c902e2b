# Bug 391: `node drain` waited two minutes for a node that had been removed or undrained

**Who found it.** The author, who tried a lead that had only been read.

**How it showed.** Another operator removed the node during the drain. The command hung, and then said that it "still holds work, which goes on moving".

**The cause.** It waited only for the states `drained` and `down`.

**The fix.** A node that has left holds nothing. If the node takes work again, `drain` and `remove` fail at once, and say not to stop it.

**The test.** `a_drain_ends_when_its_node_has_been_removed_or_undrained`, and the case `drain_meets_another_command`.

**The cost.** None.
