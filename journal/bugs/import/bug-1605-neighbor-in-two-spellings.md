# Bug 1605: a neighbor in two spellings lost its filter

**Who found it.** A tester of the operator's tools.

**How it showed.** A hand-written `frr.conf` had `2001:db8::1` in one line and `2001:DB8::1` in another. `import` exited with 0, and the peer lacked its inbound route map, so Stratus took what FRR rejects.

**The cause.** Statements were grouped by the text of the name. The reader for Junos did the same, also for `deactivate` and `delete`. BIRD names its sessions, and is not affected.

**The fix.** Both readers give each address the spelling that it first had, before anything is grouped.

**The test.** `an_address_is_one_neighbor_however_it_is_spelled`, and the case `imported_neighbor_in_two_spellings.py`, which asks a real FRR. No real Junos was asked.

**The cost.** None.
