#!/usr/bin/env python3
"""After FRRouting/frr #22423. FRR with `timers delayopen` offers extended messages, and yet resets its session over any UPDATE of more than 4,096 bytes.
That is FRR's fault. But Stratus always offers them, fills UPDATEs up to 65,535 bytes though no route needs that, and has no setting against either.
One peer announces 2,000 ordinary prefixes with the same attributes. The FRR client must get them all, and keep its session, as it does behind BIRD
with default settings. Needs FRR 8.4. CONTROL=1 leaves `delayopen` out. If the remedy is a setting, GROUP adds that line to the clients' group."""

import json
import os
import subprocess
import sys
import time

from speakers import SERVICE, V4, Speaker, config, run_lab

BGPD, PREFIXES = "/usr/lib/frr/bgpd", 2000
FRR = (
    """router bgp 65000
 bgp router-id 198.19.0.2
 neighbor 198.18.0.1 remote-as 65000
 neighbor 198.18.0.1 update-source 198.19.0.2
 neighbor 198.18.0.1 timers connect 1
"""
    + " neighbor 198.18.0.1 timers delayopen 5\n" * (os.environ.get("CONTROL") != "1")
)


def check(lab):
    source, keys = Speaker("198.19.0.1"), [(V4, bytes([32, 198, 19]) + (0x8000 + i).to_bytes(2, "big")) for i in range(PREFIXES)]
    source.send(b"".join(source.announcement(keys[at : at + 500]) for at in range(0, PREFIXES, 500)))
    with open(f"{lab.files}/bgpd.conf", "w") as file:
        file.write(FRR)
    files = f"--config_file {file.name} --pid_file {lab.files}/bgpd.pid --vty_socket {lab.files}"
    frr = subprocess.Popen(f"{BGPD} --no_zebra --skip_runas --vty_port=0 -p 0 {files}".split(), stderr=subprocess.DEVNULL)
    try:
        time.sleep(20)
        shown = subprocess.run(["vtysh", "--vty_socket", lab.files, "-c", "show bgp ipv4 unicast summary json"], check=False, capture_output=True, text=True)
    finally:
        frr.kill()
    state = json.loads(shown.stdout[shown.stdout.index("{") :])["peers"][SERVICE]
    assert state["connectionsEstablished"]
    print(*lab.log("session ended.*198.19.0.2")[:1])
    held, lost = state.get("pfxRcd", 0), state["connectionsDropped"]
    return [f"FRR lost its session {lost} times in 20 s"] * bool(lost) + [f"FRR holds {held} of {PREFIXES} prefixes"] * (held != PREFIXES)


if not os.path.exists(BGPD):
    sys.exit(2)
run_lab(check, config(clients=os.environ.get("GROUP", "")))
