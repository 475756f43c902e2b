#!/usr/bin/env python3
"""Two Linux hosts with FRR bridge their guests over VXLAN, by EVPN routes that they learn through Stratus.

A third guest moves from host to host while each node dies in turn. The tunnels neither learn addresses nor flood
unicast, so a frame crosses only where a route says so.
"""

import json
import pathlib
import subprocess
import sys

from common import ROUTER, SERVICE, run, wait_for
from speakers import settle

CONFIG = f"""{ROUTER}
[group.hosts]
role = "client"
families = ["evpn"]
hold_time = 9

[[peer]]
address = "198.18.8.0/22"
group = "hosts"
"""
FRR = """
router bgp 65000
 bgp router-id {address}
 no bgp default ipv4-unicast
 neighbor {service} remote-as 65000
 neighbor {service} timers connect 1
 address-family l2vpn evpn
  neighbor {service} activate
  advertise-all-vni
"""
# Zebra runs only as a member of FRR's groups, so the daemons are shown a list of groups of their own.
START_FRR = r"""
printf 'root:x:0:\nfrrvty:x:0:root\n' >group && mount --bind group /etc/group || exit
common="-f $PWD/frr.conf --socket=$PWD/zserv --vty_socket=$PWD --vty_port=0 --log=stdout"
setpriv --pdeathsig KILL /usr/lib/frr/zebra -u root -g root -i "$PWD/zebra.pid" $common >zebra.out 2>&1 &
until [ -S zserv ]; do sleep 0.02; done
exec /usr/lib/frr/bgpd --skip_runas -i "$PWD/bgpd.pid" $common >bgpd.out 2>&1
"""
# Only the other guest's kernel can refuse the connection.
KNOCK = """
import errno, socket, sys
it = socket.socket()
it.settimeout(0.3)
sys.exit(it.connect_ex((sys.argv[1], 9)) != errno.ECONNREFUSED)
"""
ENDS_WITH_US = ["setpriv", "--pdeathsig", "KILL"]


def shell(script, inside=()):
    return subprocess.run([*inside, "sh", "-ec", script], check=True, stdout=subprocess.PIPE, text=True).stdout


class Namespace:
    def __init__(self):
        command = [*ENDS_WITH_US, "unshare", "--net", "sh", "-c", "ip link set lo up; echo; exec sleep 300"]
        self.holder = subprocess.Popen(command, stdout=subprocess.PIPE)
        self.holder.stdout.readline()
        self.pid, self.inside = self.holder.pid, ["nsenter", "--net", f"--target={self.holder.pid}"]


class Host(Namespace):
    def __init__(self, lab, number):
        super().__init__()
        self.address, gateway = f"198.18.{8 + number}.2", f"198.18.{8 + number}.1"
        shell(f"""ip link add host{number} up type veth peer eth0 netns {self.pid}
            ip address add {gateway}/24 dev host{number}""")
        script = f"""ip address add {self.address}/24 dev eth0; ip link set eth0 up
            ip route add 198.18.0.0/16 via {gateway}
            ip link add lan up type bridge
            ip link add tunnel up master lan type vxlan id 100 local {self.address} dstport 4789 nolearning
            bridge link set dev tunnel learning off flood off"""
        shell(script, self.inside)
        self.folder = pathlib.Path(lab.files, f"host{number}")
        self.folder.mkdir()
        (self.folder / "frr.conf").write_text(FRR.format(address=self.address, service=SERVICE))

    def start_frr(self):
        subprocess.Popen([*ENDS_WITH_US, *self.inside, "unshare", "--mount", "sh", "-c", START_FRR], cwd=self.folder)

    def session(self):
        shown = shell(f"vtysh --vty_socket {self.folder} -c 'show bgp neighbors json'")
        return json.loads(shown[shown.index("{") :])[SERVICE]

    def tunnels_to(self, guest):
        entries = json.loads(shell("bridge -json fdb show dev tunnel", self.inside))
        own = [it for it in entries if it["mac"] == guest.mac]
        # FRR leaves the tunnel's entry of a guest that has moved in. The bridge's no longer leads there.
        return [it["dst"] for it in own if "dst" in it] if any("master" in it for it in own) else []


class Guest(Namespace):
    def __init__(self, host, number):
        super().__init__()
        self.host, self.port = host, f"guest{number}"
        self.address, self.mac = f"192.0.2.{number}", f"02:00:00:00:00:0{number}"
        shell(f"ip link add {self.port} up master lan type veth peer eth0 address {self.mac} netns {self.pid}", host.inside)
        shell(f"ip address add {self.address}/24 dev eth0; ip link set eth0 up", self.inside)

    def move(self, host):
        shell(f"ip link set {self.port} netns {host.pid}", self.host.inside)
        shell(f"ip link set {self.port} up master lan", host.inside)
        self.host = host

    def reaches(self, other):
        return not subprocess.run([*self.inside, sys.executable, "-Sc", KNOCK, other.address], check=False).returncode


def check(lab):
    shell("echo 1 >/proc/sys/net/ipv4/ip_forward")
    hosts, found = [Host(lab, 0), Host(lab, 1)], []
    left, right, mover = Guest(hosts[0], 1), Guest(hosts[1], 2), Guest(hosts[0], 3)
    if left.reaches(right):
        return ["the guests reach each other without BGP"]

    def is_right():
        return all(a.reaches(b) for a, b in [(left, right), (mover, left), (mover, right)]) and all(
            host.tunnels_to(it) == [it.host.address] * (it.host is not host) for host in hosts for it in (left, right, mover)
        )

    def expect_right(when):
        if not wait_for(is_right, 20):
            found.append(f"{when}, a guest is out of reach. The mover's tunnels: {[it.tunnels_to(mover) for it in hosts]}")

    for host in hosts:
        host.start_frr()
    expect_right("at first")
    for node in range(lab.nodes):
        if found or not settle(lab):
            return found or ["the cluster does not settle"]
        lab.fault("kill", node)
        mover.move(hosts[(node + 1) % 2])
        expect_right(f"after a move while node {node} died")
        lab.fault("restart", node)
    for host in hosts:
        session = host.session()
        if (session["connectionsEstablished"], session["connectionsDropped"]) != (1, 0):
            found.append(f"{host.address} lost its session: {session.get('lastResetDueTo')}")
    return found


run(check, CONFIG)
