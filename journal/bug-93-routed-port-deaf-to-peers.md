# Open: bug 93, under `routed`, a port that drops the peers' packets ends their sessions

**How it shows.** `testing/cases/routed_port_deaf_to_peers.py`: one node's port drops the peers' range, as a wrong ACL would. The sessions whose packets the fabric
brings to that node end, 8 of 24, while the cluster says `settled`.

**Cause.** That of [bug 33](bug-33-door-deaf-to-peers.md): probes come from the service address, and pass. Its fix moves doors, and `routed` has none.

**What was weighed.** The accused node could withdraw its route in the same way. It was not tried. Any peer could then flap a rack's route, and routers that damp routes would
turn that into an outage for all. Peers are also silent while the fabric converges after a rack is lost, and a healthy node must not withdraw just then.
