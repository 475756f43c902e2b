# Bug 78: peers numbered 251 apart all shared one node

**How it showed.** The audit's `spread`: of 96 such peers on 16 nodes, one node had all.

**Cause.** [A slot](../../slot-hash.md) followed from the address modulo 251, the number of slots. No placement can divide a slot.

**Fix.** The modulus is now 65,327, about as large as the kernel's filter can multiply by. The residue times 12,384 is scaled to the 251 slots.

**Test.** `peers_as_far_apart_as_there_are_slots_use_the_nodes_evenly` in `cluster/src/safety/state/layout.rs`. With the old modulus it finds all 96 on one node. The test of powers of two beside it is unchanged.

**Cost.** Nodes with the old hash and the new cannot be in one cluster. Tests that crowded a slot by spacing their peers 251 apart now choose addresses by the new hash:
`connections_hold_replay.py`, `crowded_slot_flaps.py`, the stories of full links and the audit's check of P4 across sessions.

**What is left.** Every linear hash has bad spacings, and peers 65,327 apart share a slot.

**A second reader** ran the two cases as they were before the change, and both pass. Their new addresses do share a slot, so they are as strict as they were.
With a modulus of 251 put back, the unit test was seen to fail, with all 96 on one node.
