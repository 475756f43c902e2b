#!/usr/bin/env python3
"""A receipt says that every peer has a blackhole's withdrawal, while a BIRD with its default settings still uses the blackhole.

BIRD's default is to be a graceful-restart helper only. A firewall resets its connection, and keeps it from calling again.
BIRD keeps the cluster's routes for their Restart Time. The operator removes the blackhole and waits for the receipt.
The wait must name that client: "A peer with graceful restart is awaited until it has our End-of-RIB" (E13).

CONTROL=1: BIRD has `graceful restart on`, and is named.
"""

from pathlib import Path

from leads_lib import *

PE, PREFIX = "198.19.1.1", "203.0.113.7/32"
BIRD = f"""router id {PE};
protocol device {{}}
protocol bgp up {{
    local {PE} as 65000; neighbor {SERVICE} as 65000; hold time 9; connect delay time 1; {"graceful restart on;" * CONTROL}
    ipv4 {{ import all; export none; }};
}}
protocol static {{ ipv4; route 192.0.2.1/32 blackhole; }}
"""


def check(net):
    nodes = three(net, site(net, clients="graceful_restart = true"))
    connect(net, "198.19.1.2")
    net.sh("p", f"ip address add {PE}/32 dev eth0")
    net.spawn("p", "bird", "bird", "-f", "-c", net.write("bird.conf", BIRD), "-s", f"{net.files}/bird.ctl")
    birdc = lambda words: net.sh("p", f"birdc -s {net.files}/bird.ctl {words}", check=False)
    has_it = lambda: time.sleep(0.1) or "[up" in birdc(f"show route {PREFIX}")
    nodes.must(0, "route", "add", PREFIX, "--next-hop", "192.0.2.1", "--community", "blackhole")
    assert wait_for(has_it, 15), birdc("show protocols all") + birdc("show route") + Path(f"{net.files}/bird.log").read_text()
    time.sleep(3)
    rules = "".join(f"add rule ip f c ip {it} {PE} ip protocol tcp reject with tcp reset; " for it in ("saddr", "daddr"))
    net.sh("r", f"nft 'add table ip f; add chain ip f c {{ type filter hook forward priority 0; }}; {rules}'")
    assert wait_for(lambda: time.sleep(0.1) or "Established" not in birdc("show protocols up"), 15)
    time.sleep(2)
    print(birdc("show protocols all up")[:520])
    index = nodes.json(0, "route", "remove", PREFIX, seconds=40)["index"]
    status, text = nodes.tell(0, "wait", "--index", index, "--timeout", "10s")
    began = time.monotonic()
    print(birdc(f"show route {PREFIX}"))
    if PE in text or not has_it():
        return []
    wait_for(lambda: not has_it(), 20)
    return [f"`wait` exited with {status} and did not name {PE}, which had the blackhole for another {time.monotonic() - began:.0f} s or more"]


main(check)
