#!/usr/bin/env python3
"""Receipts, `peer drain` and `route add` with real BIRD and FRR, through deaths, a hand-over and a restart of all nodes. Its number names no bug.

FRR is a PE with a backup path, which it hides while another PE's is better. That PE is drained, and BIRD, a client, must never
lack the route. BIRD must also see each originated route announced once and withdrawn once.

With STRATUS_SECOND_BIN, the last release must refuse the sessions while an order is in force, and take them afterwards.
SHOT=FILE.png has Chromium draw the web page.
TIMES=PREFIXES: it only prints how long each command takes on a table of that size, with two sources and ten clients.
"""

import json
import os
import pathlib
import re
import shutil
import socket
import statistics
import struct
import subprocess
import time

from common import SERVICE, attribute, background
from reports import needs, until
from speakers import V4, VPN, route, say
from upgrade import begin_with, pair_of
from wiring import main

for name in "STRATUS_NO_WAIT", "STRATUS_ALLOW_LOSS":
    os.environ.pop(name, None)
OLD = os.environ.get("STRATUS_SECOND_BIN")
FRR, BIRD, PE, SLOW = (f"198.19.0.{n}" for n in (1, 2, 3, 4))
SHARED, SOLE, HOLE, RULE = "12.0.0.0/24", "13.0.0.0/24", "203.0.113.7/32", "ipv4-flowspec:dst=203.0.113.7/32,proto=17,sport=123"
BLACKHOLE = "--next-hop", "192.0.2.1", "--community", "blackhole"
FRR_TEXT = f"""route-map backup permit 10
 set local-preference 50
 set weight 0
router bgp 65000
 bgp router-id {FRR}
 no bgp network import-check
 neighbor {SERVICE} remote-as 65000
 neighbor {SERVICE} update-source {FRR}
 neighbor {SERVICE} timers 3 9
 neighbor {SERVICE} timers connect 1
 address-family ipv4 unicast
  network {SHARED} route-map backup
 address-family ipv4 flowspec
  neighbor {SERVICE} activate
"""
BIRD_TEXT = f"""log "LOG" all; router id {BIRD}; flow4 table rules;
protocol bgp stratus {{ local {BIRD} port 1179 as 65000; neighbor {SERVICE} as 65000; connect delay time 1; connect retry time 1;
  error wait time 1, 1; debug {{ routes }}; ipv4 {{ import all; export none; }}; flow4 {{ table rules; import all; export none; }}; }}
"""
GROUP = 'families = ["ipv4", "ipv6", "vpnv4", "ipv4-flowspec"]\naccept_graceful_shutdown = true'


class Network:
    def __init__(self, net, group=GROUP):
        self.net, self.pair, self.found = net, pair_of(net, clients=group, deferral_time=1), []
        self.pair.start()

    def start_routers(self):
        net, files = self.net, self.net.files
        self.pe = net.peer(PE, [V4])
        self.pe.send(self.pe.announcement([route(V4, it) for it in (SHARED, SOLE)]))
        net.spawn("p", "frr", *f"/usr/lib/frr/bgpd --no_zebra --skip_runas --vty_port=0 -p 0 --pid_file {files}/frr.pid".split(),
                  "--vty_socket", files, "--config_file", net.write("frr.conf", FRR_TEXT))
        net.spawn("p", "bird", "bird", "-f", "-c", net.write("bird.conf", BIRD_TEXT.replace("LOG", f"{files}/bird.txt")), "-s", f"{files}/bird.ctl")
        assert until(lambda: SOLE in self.frr("show bgp ipv4") and SOLE in self.bird("show route"), 30)
        assert until(lambda: FRR not in self.do("explain", SHARED), 10)

    def frr(self, line):
        words = ["vtysh", "--vty_socket", self.net.files, "-c", line]
        return subprocess.run(words, capture_output=True, text=True, timeout=10, check=False).stdout

    def bird(self, line):
        words = ["birdc", "-s", f"{self.net.files}/bird.ctl", line]
        return subprocess.run(words, capture_output=True, text=True, timeout=10, check=False).stdout

    def logged(self, text):
        """What BIRD has done with the routes that have this text."""
        lines = pathlib.Path(self.net.files, "bird.txt").read_text().splitlines()
        return [found[1] for it in lines if text in it and (found := re.search(r"> (added|replaced|removed|ignored)", it))]

    def attempt(self, *words):
        side = self.pair.old
        return side.do(*words, node=side.living()[0], seconds=120)

    def do(self, *words):
        status, text = self.attempt(*words)
        assert status == 0, f"{words}: {text}"
        return text

    def ask(self, *words):
        return json.loads(self.do("--json", *words))

    def claim(self, holds, complaint):
        self.found += [complaint] * (not holds)

    def leader(self):
        return int(self.pair.old.state()["leader"][1:])

    def revive(self, node):
        self.pair.old.start(node)
        self.pair.old.settle()

    def originate(self):
        say(self.do("route", "add", HOLE, *BLACKHOLE, "--dry-run"))
        index = self.ask("route", "add", HOLE, *BLACKHOLE, "--for", "8s", "--no-wait")["index"]
        began = time.monotonic()
        self.pair.old.kill(leader := self.leader())
        say(self.do("wait", "--index", str(index)), self.do("route", "add", RULE, "--discard"), self.do("route", "list"))
        say(self.do("why", HOLE, BIRD), self.do("show", "route"), self.do("dump", "mrt", f"{self.net.files}/table.mrt"))
        self.claim("(65535,666)" in self.bird(f"show route all {HOLE}"), "BIRD lacks the blackhole")
        self.claim("blackhole" in self.frr(f"show bgp ipv4 {HOLE}"), "FRR lacks the blackhole")
        self.claim(until(lambda: "rate 0" in self.frr("show bgp ipv4 flowspec detail"), 5), "FRR lacks the rule")
        self.claim(until(lambda: "removed" in self.logged(HOLE), 20) and time.monotonic() - began > 7, "the blackhole did not expire in time")
        self.revive(leader)

    def name_a_laggard(self):
        slow = self.net.peer(SLOW, [V4], hold=0, buffer=4096)
        assert until(lambda: slow.table, 10)
        slow.reads = False
        keys = [route(V4, f"10.{n >> 8}.{n & 255}.0/24") for n in range(2000)]
        self.pe.send(b"".join(self.pe.announcement([it], attribute(0xC0, 8, struct.pack("!I", n) * 20)) for n, it in enumerate(keys)))
        time.sleep(1)
        index = str(self.ask("route", "add", "203.0.113.9", *BLACKHOLE)["index"])
        status, text = self.attempt("wait", "--index", index, "--timeout", "2s")
        say(text)
        self.claim(status == 1 and SLOW in text and BIRD not in text, "the stalled client was not the one named")
        slow.reads = True
        self.do("wait", "--index", index)
        self.claim(until(lambda: route(V4, "203.0.113.9/32") in slow.table, 2), "the slow client lacks the route")
        self.pe.send(self.pe.withdrawal(keys[:1000]) + self.pe.withdrawal(keys[1000:]))
        self.do("route", "remove", "203.0.113.9")

    def drain_vpns(self):
        """Another RD's route stands in only if it has the targets. One that no peer may be sent stops the drain."""
        first, second, client = (self.net.peer(f"198.19.0.{n}", [VPN], hold=0) for n in (6, 7, 8))

        def announce(peer, rd, prefix, target, more=b""):
            key = VPN, bytes([64 + 24]) + struct.pack("!HHI", 0, 65000, rd) + bytes([10, prefix, 0])
            peer.send(peer.announcement([key], more + attribute(0xC0, 16, struct.pack("!HHI", 2, 65000, target))))

        for prefix in 1, 2, 3:
            announce(first, 1, prefix, 100)
        announce(second, 2, 1, 100)
        announce(second, 2, 2, 200)
        announce(second, 1, 3, 100, attribute(0xC0, 8, b"\xff\xff\xff\x02"))
        assert until(lambda: len(client.table) == 5, 10)
        status, text = self.attempt("peer", "drain", first.address)
        self.claim(status == 1 and f"{client.address} would lose 1 " in text, f"the loss was not refused: {text}")
        sole = self.ask("peer", "drain", first.address, "--allow-loss")["without_alternative"]["prefixes"]
        self.claim(sole == ["65000:1:10.2.0.0/24", "65000:1:10.3.0.0/24"], f"the VPN routes without an alternative are {sole}")
        sole = self.ask("peer", "drain", second.address, "--allow-loss")["without_alternative"]["prefixes"]
        self.claim(len(sole) == 3, f"beside another drained peer, they are {sole}")
        for peer in first, second:
            self.do("peer", "undrain", peer.address)

    def drain(self):
        say(self.do("peer", "drain", PE, "--dry-run"))
        victim = self.pair.old.living()[-1]
        killer = background(lambda: time.sleep(0.15) or self.pair.old.kill(victim))
        status, text = self.attempt("peer", "drain", PE)
        killer.join()
        say(status, text)
        drained = self.ask("peer", "drain", PE)
        self.claim(drained["without_alternative"]["prefixes"] == [SOLE], f"the list is {drained['without_alternative']}")
        self.claim(f"next_hop: {FRR}" in self.bird(f"show route all {SHARED}"), "BIRD lacks the alternative")
        self.claim("(65535,0)" in (sole := self.bird(f"show route all {SOLE}")) and "local_pref: 0" in sole, "BIRD's route is not tagged")
        self.claim(all(b"\xff\xff\0\0" in it[0][8] for it in self.pe.table.values()) and self.pe.table, "the PE's routes are not tagged")
        self.revive(victim)

    def outlast(self):
        say(self.do("config", "apply", "--force", self.pair.old.file), self.do("show", "summary"))
        if shot := os.environ.get("SHOT"):
            self.net.sh(self.pair.old.hosts[0], f"timeout 60 chromium --headless --no-sandbox --user-data-dir={self.net.files}/browser --window-size=1400,1500 "
                                                f"--virtual-time-budget=3000 --screenshot={shot} http://127.0.0.1:{self.pair.old.api}/")
        self.found += self.pair.hand_over()
        self.claim(self.ask("show", "peer", PE)["drained"] and RULE in self.do("route", "list"), "the hand-over lost an order")
        self.do("wait", "--index", str(self.ask("peer", "undrain", PE)["index"]))
        self.claim(until(lambda: f"next_hop: {PE}" in self.bird(f"show route all {SHARED}"), 5), "the PE's route is not back")
        self.pe.send(self.pe.announcement([route(V4, SHARED)], attribute(0xC0, 8, b"\xff\xff\0\0")))
        self.claim(until(lambda: f"next_hop: {FRR}" in self.bird(f"show route all {SHARED}"), 5), "the community was not heeded")
        say(logged := {it: self.logged(it) for it in (HOLE + " ", "flow4 {", SHARED, SOLE)})
        self.claim("removed" not in logged[SHARED] + logged[SOLE], "BIRD lacked a route")
        self.claim(logged["flow4 {"] == ["added"], "BIRD saw the rule change")
        self.claim(logged[HOLE + " "] == ["added", "removed"], "BIRD saw the blackhole change")
        self.claim(not self.pe.ended, "the PE lost its session")
        self.do("peer", "drain", FRR, "--no-wait")
        self.do("route", "add", "2001:db8:bad::/48", "--next-hop", "100::1", *BLACKHOLE[2:], "--community", "65000:1:2", "--local-pref", "200", "--for", "1h")
        self.pair.old.kill()
        if file := os.environ.get("SAVE_DISK"):
            shutil.copy(f"{self.pair.old.folder(0)}/state", file)
        self.pair.old.start()
        self.claim(until(lambda: self.logged("flow4 {").count("added") == 2, 40), "the rule did not outlast the restart")


def hand_back(net):
    begin_with(os.path.abspath(OLD))
    network = Network(net, "")
    peer = net.peer(PE, [V4])
    found = network.pair.hand_over()
    network.do("peer", "drain", PE)
    network.do("route", "add", HOLE, *BLACKHOLE)
    network.claim(network.pair.hand_over(), "the last release took what it cannot read")
    network.do("peer", "undrain", PE)
    network.do("route", "remove", HOLE)
    return found + network.found + network.pair.hand_over() + ["the session ended"] * bool(peer.ended)


def check(net):
    network = Network(net)
    for step in network.start_routers, network.originate, network.name_a_laggard, network.drain_vpns, network.drain, network.outlast:
        step()
    return network.found


def times(net):
    network, count = Network(net), int(os.environ["TIMES"])
    keys = [route(V4, socket.inet_ntoa(struct.pack("!I", (16 << 24) + (n << 8))) + "/24") for n in range(count)]
    peers = [net.peer(f"198.19.0.{number}", [V4], hold=0) for number in range(3, 15)]
    for peer in peers:
        peer.reads = False
    # Each parser has one more read under way, which must begin at a message.
    network.do("wait", "--index", str(network.ask("route", "add", HOLE, *BLACKHOLE)["index"]))
    time.sleep(0.5)
    for peer in peers:
        background(drop, peer)
    for number, source in enumerate(peers[:2]):
        for at in range(0, count, 10):
            source.send(source.announcement(keys[at : at + 10], attribute(0xC0, 8, struct.pack("!I", at)), length=number))
    assert until(lambda: network.ask("show", "cluster")["paths"] == 2 * count + 1, 200)
    network.do("wait", "--index", str(network.ask("route", "remove", HOLE)["index"]))
    taken = {}
    for _ in range(3):
        for name, words in {
            "route add --dry-run": ("route", "add", HOLE, *BLACKHOLE, "--dry-run"),
            "route add": ("route", "add", HOLE, *BLACKHOLE),
            "route remove": ("route", "remove", HOLE),
            "peer drain": ("peer", "drain", PE),
            "peer undrain": ("peer", "undrain", PE),
            "peer drain --allow-loss": ("peer", "drain", PE, "--allow-loss"),
            "peer undrain again": ("peer", "undrain", PE),
        }.items():
            began = time.monotonic()
            index = network.ask(*words)["index"]
            taken.setdefault(name, []).append((middle := time.monotonic()) - began)
            if index:
                network.do("wait", "--index", str(index))
                taken.setdefault(f"  wait after {name}", []).append(time.monotonic() - middle)
    for name, each in taken.items():
        say(f"{name}: median {1000 * statistics.median(each):.0f} ms, longest {1000 * max(each):.0f} ms")
    return [it.ended for it in peers if it.ended]


def drop(peer):
    """Reads faster than a parser in Python can."""
    while peer.socket.recv(1 << 20):
        pass


needs("/usr/lib/frr/bgpd", "vtysh", "bird")
main(times if os.environ.get("TIMES") else hand_back if OLD else check, 600)
