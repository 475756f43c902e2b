#!/usr/bin/env python3
"""A steering hook moves the service addresses behind a mock cloud, whose router carries only IP, checks sources, and obeys 3 s late.

No session with a hold time of 9 s ends, nor BIRD's with BFD, and P1 to P4 hold. The rows name what happens to the node that has the
route: `faults` (killed, paused, and overruled by a late request), `departures` (drained, stopped, and needed while the others'
hooks fail), `restarts` (all nodes in turn), `removal` and `upgrade`. CONTROL=1: the cloud obeys only the first node, so sessions must end.
"""

import os
import pathlib
import signal
import subprocess
import time

import two_clusters
from common import ROUTER, SERVICE, STRATUS, background, wait_for
from speakers import SERVICE6, Load, say
from wiring import CONTROL, main

DELAY_S = 3
HOOK = """#!/bin/sh
cd "$(dirname "$0")"
[ ! -e "broken-$STRATUS_IPV4" ] || { echo "access denied" >&2; exit 1; }
echo "$STRATUS_EPOCH $STRATUS_IPV4 $STRATUS_IPV6 $*" >>requests
"""
BIRD = f"""router id 198.19.4.1;
log stderr all;
protocol device {{}}
protocol bfd {{ multihop {{ interval 300 ms; multiplier 3; }}; }}
protocol bgp reflector {{
    local 198.19.4.1 as 65000; neighbor {SERVICE} as 65000; strict bind; bfd on; hold time 9; connect delay time 1;
    debug {{ states }}; ipv4 {{ import all; export none; }};
}}
"""
HEAD = f"""{ROUTER}
[memory]
budget_mib = 1024
[steering]
mode = "routed"
hook = true
interface = "eth0"
[group.clients]
role = "client"
[[peer]]
address = "198.19.0.0/16"
group = "clients"
[[peer]]
address = "2001:db8:1::/48"
group = "clients"
[[peer]]
address = "198.19.4.1"
group = "clients"
bfd.enabled = true
"""


class Cloud(two_clusters.Pair):
    """Machine i is 10.2.i.2, alone in its subnet. The first three run the old cluster, and the others the new one."""

    def __init__(self, net):
        self.net, self.vouches_for_ports, self.target = net, True, None
        self.requests = pathlib.Path(net.write("requests", ""))
        os.chmod(net.write("steering-hook", HOOK), 0o755)
        net.host("r", routes=True)
        net.sh("r", "nft add table inet cloud; nft add chain inet cloud sources '{ type filter hook forward priority 0; }'")
        for i, host in [*((i, f"m{i}") for i in range(6)), (9, "p")]:
            net.switch(f"s{i}")
            net.host(host)
            net.plug("r", f"v{i}", f"s{i}", f"10.2.{i}.1/24", f"fd02:{i}::1/64")
            net.plug(host, "eth0", f"s{i}", f"10.2.{i}.2/24", f"fd02:{i}::2/64")
            net.sh(host, f"ip route add default via 10.2.{i}.1; ip route add default via fd02:{i}::1")
            for version, allowed in [("ip", f"10.2.{i}.2, {SERVICE}"), ("ip6", f"fd02:{i}::2, {SERVICE6}")] * (host != "p"):
                net.sh("r", f"nft add rule inet cloud sources iifname v{i} {version} saddr != '{{ {allowed} }}' drop")
        net.sh("r", "ip route add 198.19.0.0/16 via 10.2.9.2; ip route add 2001:db8:1::/48 via fd02:9::2")
        net.peers_at("p", "198.19.0.0/16", "2001:db8:1::/48")
        self.old, self.new = self.side("a", range(3)), self.side("b", range(3, 6), "--shadow")
        background(self.obey)

    def side(self, name, machines, *words):
        text = HEAD
        for n, i in enumerate(machines):
            text += f'[[node]]\nname = "n{n}"\naddress = "10.2.{i}.2:7179"\nzone = "z{n}"\ngateways = ["10.2.{i}.1", "fd02:{i}::1"]\n'
        side = two_clusters.Side(self.net, name, [f"m{i}" for i in machines], 7180, text)
        subprocess.run([STRATUS, "init", "--config", side.file], check=True, stdout=subprocess.DEVNULL)
        side.create(*words)
        return side

    def obey(self):
        with self.requests.open() as file:
            while True:
                if not (words := file.readline().split()):
                    time.sleep(0.02)
                    continue
                time.sleep(max(0, int(words[0]) / 1000 + DELAY_S - time.time()))
                assert words[3:] == [SERVICE, SERVICE6], words
                if not (CONTROL and self.target is not None):
                    self.route(int(words[1].split(".")[2]), words[1:3])

    def route(self, machine, addresses=None):
        four, six = addresses or [f"10.2.{machine}.2", f"fd02:{machine}::2"]
        if machine != self.target:
            self.net.sh("r", f"ip route replace {SERVICE} via {four}; ip route replace {SERVICE6} via {six}")
            self.target = machine
            say(f"the route leads to m{machine}")

    def await_move(self, machine):
        assert wait_for(lambda: self.target != machine, 20) or CONTROL, "the route has not moved"

    def restart(self, node):
        self.old.start(node)
        self.old.settle()


def faults(cloud):
    first = cloud.target
    cloud.old.kill(first)
    cloud.await_move(first)
    time.sleep(DELAY_S)
    yield "a death"
    cloud.route(first)
    cloud.await_move(first)
    yield "a dead node's late request"
    cloud.restart(first)
    time.sleep(DELAY_S + 1)
    # The silence may have begun an ingress failover, which moves the route between the other two.
    assert cloud.target != first, "a restarted node has taken the route back"
    second = cloud.target
    cloud.old.signal(signal.SIGSTOP, second)
    cloud.await_move(second)
    cloud.old.signal(signal.SIGCONT, second)
    cloud.old.settle()
    time.sleep(DELAY_S + 1)
    assert cloud.target != second, "a node that woke has taken the route back"
    yield "a pause"


def departures(cloud):
    first = cloud.target
    status, text = cloud.old.do("node", "drain", f"n{first}", node=first, seconds=60)
    assert status == 0 and cloud.target != first, f"drained before the route had moved: {text}"
    assert cloud.old.do("node", "undrain", f"n{first}", node=first, seconds=60)[0] == 0
    cloud.old.settle()
    time.sleep(DELAY_S + 1)
    yield "a drain"
    first = cloud.target
    broken = [cloud.net.write(f"broken-10.2.{i}.2", "") for i in range(3) if i != first]
    cloud.old.signal(signal.SIGTERM, first)
    time.sleep(15)
    assert first in cloud.old.living(), "it has stopped, although no other node can get the route"
    assert cloud.net.log("steering hook has failed: exit status: 1: access denied")
    yield "SIGTERM beside failing hooks"
    for path in broken:
        os.remove(path)
    assert wait_for(lambda: first not in cloud.old.living(), 120), "it does not stop"
    assert cloud.target != first, "it has stopped before the route had moved"
    yield "SIGTERM"


def restarts(cloud):
    """Bug 2400: sooner or later the next node to get the route owns all IPv6 sessions."""
    for node in [cloud.target, *range(3), *range(3), *range(3)]:
        cloud.old.signal(signal.SIGTERM, node)
        assert wait_for(lambda: len(cloud.old.living()) < 3, 40), f"n{node} does not stop, and the route leads to m{cloud.target}"
        assert cloud.target != node, "it has stopped before the route had moved"
        cloud.old.start(node)
    cloud.old.settle()
    yield "a rolling restart"


def removal(cloud):
    """Bug 2401."""
    first = cloud.target
    status, text = cloud.old.do("node", "remove", f"n{first}", node=(first + 1) % 3, seconds=60)
    assert status == 0 and cloud.target != first, f"removed before the route had moved: {text}"
    cloud.old.kill(first)
    time.sleep(DELAY_S)
    yield "a removal"


def upgrade(cloud):
    cloud.new.start()
    cloud.new.settle()
    time.sleep(DELAY_S + 1)
    assert cloud.target < 3, "a shadow has taken the route"
    first = cloud.target
    complaints = cloud.hand_over()
    assert not complaints, complaints
    cloud.await_move(first)
    cloud.new.kill()
    time.sleep(DELAY_S)
    yield "a hand-over"


def check(net):
    cloud = Cloud(net)
    cloud.old.start()
    cloud.old.settle()
    time.sleep(DELAY_S + 2)
    assert cloud.target is not None, "no node has run the hook"
    assert "steering-hook is executable" in cloud.old.do("doctor")[1]
    net.spawn("p", "bird", "bird", "-f", "-c", net.write("bird.conf", BIRD), "-s", f"{net.files}/bird.ctl")
    load = Load(["198.19.0.1", "2001:db8:1::2"], ["198.19.1.1", "198.19.1.2", "2001:db8:1::1:1"], prefixes=100, hold=9)
    assert wait_for(lambda: "Up" in net.sh("p", f"birdc -s {net.files}/bird.ctl show bfd sessions", check=False), 20)
    load.start()
    for event in {it.__name__: it for it in (faults, departures, restarts, removal, upgrade)}[two_clusters.ROW](cloud):
        found = load.verdict() + ["BIRD's session has ended"] * bool(net.log("reflector: State changed to (stop|down|flush)"))
        say(f"{event}: UPDATEs paused for {load.longest_pause:.1f} s at most")
        if found:
            return [f"after {event}: {complaint}" for complaint in found]
        load.start()
    return []


main(check, seconds=300)
