#!/usr/bin/env python3
"""After acassen/keepalived #2298. An active-backup bond with fail_over_mac=active takes the MAC of the port that it fails over to. When the active switch reboots, the bonds
of all nodes do so together. Here the MAC of each node's port is changed while the port stays up, with its carrier. No session may end, and
a route must still be reflected. A node that exits is started again after a second, as the packaged unit does.
CONTROL=1 changes the door's MAC alone. NODES=2 changes two.
CHANGE=mtu lowers each port's MTU instead. Old and new sessions must then be sent no longer segments."""

from speakers import *

CONTROL = os.environ.get("CONTROL") == "1"
MTU = 1300 if os.environ.get("CHANGE") == "mtu" else None


def longest_segment(peer):
    """What the kernel has seen of our segments' size: tcpi_rcv_mss."""
    return struct.unpack("20xI", peer.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 24))[0]


def check(lab):
    peers = [Speaker(f"198.19.0.{i + 1}", hold=30) for i in range(12)]
    assert settle(lab)
    door = next(number(it["name"]) for it in cluster(lab)["nodes"] if it["doors"])
    for node in [door] if CONTROL else range(int(os.environ.get("NODES", 3))):
        change = ("mtu", str(MTU)) if MTU else ("address", f"02:00:00:00:09:0{node}")
        assert not lab.on(node, "ip", "link", "set", "peer0", *change).returncode
    time.sleep(1.5)
    gone = sorted({0, 1, 2} - set(lab.pids()))
    say("nodes that exited:", gone, *lab.log("replaced")[:1])
    for node in gone:
        lab.fault("restart", node)
    assert settle(lab)
    peers.append(Speaker("198.19.0.99", hold=30))
    keys = [(V4, bytes([24, 203, i >> 8, i & 255])) for i in range(900)]
    peers[0].send(peers[0].announcement(keys))
    has_arrived = wait_for(lambda: all(len(it.table) == len(keys) or it.ended for it in peers[1:]), 35)
    lost = [it.ended for it in peers if it.ended]
    complaints = [f"nodes {gone} exited"] * bool(gone) + [f"{len(lost)} of {len(peers)} sessions ended: {set(lost)}"] * bool(lost)
    if MTU and not lost and max(map(longest_segment, peers)) > MTU - 40:
        complaints.append("segments are longer than the MTU allows")
    return complaints + ["the routes were not reflected"] * (not has_arrived)


run_lab(check, both_versions(hold=30), seconds=110)
