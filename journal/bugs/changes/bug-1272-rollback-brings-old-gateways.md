# Bug 1272: a rollback after a restore brought back the former machines' gateways

**Who found it.** A tester of the operator's tools.

**How it showed.** After a restore onto other racks, a rollback to a version of the backup ended every session.

**The cause.** A rollback kept each node's address, but not the rest of its machine's place in the network.

**The fix.** A node that keeps another IP address also keeps its zone, and the interface and gateways that either version gives it in `[[node]]`, with their pins. The command says so. Rewriting the history during a restore was the alternative, but would not cover a node that moves while the cluster runs.

**The tests.** The case `rollback_after_a_restore_brings_old_gateways.py` fails without the fix. `a_kept_address_keeps_its_machines_place_but_nothing_common` tests the new edit.

**The cost.** If a node got a new address and its own new gateways on the same machine, a rollback undoes neither; apply a file for that.
