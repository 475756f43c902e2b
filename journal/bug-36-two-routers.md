# With two routers in a rack, one sick link was seen by only some nodes

**How it showed.** `testing/cases/two_routers.py`: one of the spine's two links into a rack lost large packets. UPDATEs were seconds late, and a session could end.

**Cause.** All probes from one node to another were one flow, so the spine's hash gave them all the same link. A node whose probes took the sound one kept its route, and peers' flows took either.

**Fix.** A probe's source port comes from its signature. So probes take every equal path, and each node of the rack sees half of them lost.

**Test.** `probes_are_many_flows_to_one_port` in `wire/src/probe.rs`. Only the case has such a fabric.

**Cost.** A filter for probes must match their destination port alone. The whole rack withdraws, although one of its links is sound.

**What is left.** One sick path of many loses too few probes to count as broken for long.
