#!/usr/bin/env python3
"""The clients sit on the segment itself (`on_link`). Once their sessions are up, a stranger sends 200 ARP replies a second in the name of each
of four of them, and never stops. It forges no node's MAC, no door and no gateway. The peers go on sending from their own MACs, and would answer if asked. No session may end.

FORGED=0 is the control.
"""

from common import *

FORGED, STRANGER = int(os.environ.get("FORGED", 4)), bytes([2, 0, 0, 0, 9, 9])


def check(lab):
    with open(f"{lab.files}/next.toml", "w") as file:
        file.write(lab.ask("config", "show")["text"].replace("[steering]\n", '[steering]\non_link = ["198.19.0.0/16"]\n'))
    assert lab.on(0, STRATUS, "config", "apply", file.name).returncode == 0
    peers = [Peer(f"198.19.0.{n}") for n in range(1, 9)]
    raw = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    raw.bind(("eth0", 0))
    time.sleep(2)
    end = time.monotonic() + 2 * HOLD_S
    while time.monotonic() < end:
        for peer in peers[:FORGED]:
            reply = bytes([0, 1, 8, 0, 6, 4, 0, 2]) + (STRANGER + socket.inet_aton(peer.address)) * 2
            raw.send(b"\xff" * 6 + STRANGER + b"\x08\x06" + reply)
        time.sleep(0.005)
    print("ended:", [it.address for it in peers if it.ended])
    return damage(lab, peers)


run(check, config())
