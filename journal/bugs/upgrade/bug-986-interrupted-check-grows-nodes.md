# Bug 986: an interrupted `upgrade check` took the serving nodes past their budget

**Who found it.** A tester of upgrades.

**How it showed.** The cluster stayed `offered`, and churn of a steady table took each node to twice its budget.

**The cause.** Only the command withdrew its offer. Each session listed up to 2^20 changes for it, with no limit for the node.

**The fix.** The lists of a node share a sixteenth of its budget, and the longest begin anew beyond that. A node in service that the command has asked nothing
for a minute withdraws the offer. The command asks every node while it waits.

**The test.** `an_offer_lasts_only_as_long_as_its_command` for the offer, and the case `interrupted_check_grows_nodes` for the memory.

**The cost.** While a cluster is offered, each tick sums the lists. A command that is suspended for over a minute must be repeated.
