#!/usr/bin/env python3
"""Chains, a peer's own keys, default routes, private AS numbers and VPN policy, as BIRD and FRR see them.

A customer and a PE run BIRD, and a transit runs FRR. Their tables are checked at first, after the death of the node
that serves the PE, and after a change on the survivors. No session may fall, and the death may cost no UPDATE."""

import json
import re
import subprocess

from common import ROUTER, SERVICE, STRATUS, run, wait_for

CUSTOMER, TRANSIT, PE = "198.18.1.1", "198.18.1.2", "198.19.0.1"
CONFIG = ROUTER + """
[group.outside]
role = "ebgp"
hold_time = 9
import = ["sane", "tag", "any"]

[group.edges]
role = "client"
hold_time = 9
families = ["ipv4", "vpnv4"]
import = ["extranet", "any"]
cluster_id = "0.0.0.7"
accept_own = true

[[peer]]
address = "198.18.1.1"
group = "outside"
asn = 64600
passive = true
password = "only-this-peer"
allowas_in = 1
default_originate.next_hops = ["198.19.9.9"]

[[peer]]
address = "198.18.1.2"
group = "outside"
asn = 3356
passive = true
export = "any"
remove_private_as = "all"

[[peer]]
address = "198.19.0.0/24"
group = "edges"

[[policy.sane.term]]
name = "bad-paths"
match.any = [{ as_path_contains = ["64496-64511"] }, { as_path_length = "ge 5" }]
then.action = "reject"

[[policy.tag.term]]
then.add_community = ["65000:1:${peer_as}"]

[[policy.extranet.term]]
match = { route_target = ["65000:10"], not.rd = ["65000:3"] }
then.add_community = ["rt:65000:20", "accept-own"]
"""
PATHS = {1: [7, 64700], 2: [64500], 3: [7, 7, 7, 7], 4: [65000, 7], 5: [65000, 65000]}
VPN = {1: 10, 2: 11, 3: 10}


def output(*words):
    return subprocess.run(words, check=False, capture_output=True, text=True).stdout


class Bird:
    def __init__(self, lab, address, asn, routes, session):
        self.socket = f"{lab.files}/{address}.ctl"
        with open(f"{lab.files}/{address}.conf", "w") as file:
            file.write(f"""router id {address}; vpn4 table vpns; protocol device {{}} protocol static {{ {routes} }}
                protocol bgp up {{ local {address} as {asn}; neighbor {SERVICE} as 65000; multihop; strict bind;
                connect delay time 1; allow local as; {session} }}""")
        self.process = subprocess.Popen(["/usr/sbin/bird", "-f", "-c", file.name, "-s", self.socket])

    def ask(self, command):
        return output("/usr/sbin/birdc", "-s", self.socket, command)

    def routes(self):
        return self.ask("show route protocol up all")

    def messages(self):
        return re.findall(r"Import (?:updates|withdraws): +(\d+)", self.ask("show protocols all up"))


class Frr:
    def __init__(self, lab):
        self.folder = lab.files
        with open(f"{lab.files}/bgpd.conf", "w") as file:
            lines = ["remote-as 65000", f"update-source {TRANSIT}", "ebgp-multihop", "timers connect 1", "advertisement-interval 0"]
            file.write(f"router bgp 3356\n bgp router-id {TRANSIT}\n no bgp ebgp-requires-policy\n")
            file.writelines(f" neighbor {SERVICE} {it}\n" for it in lines)
        files = f"--config_file {file.name} --pid_file {lab.files}/bgpd.pid --vty_socket {lab.files}"
        command = f"/usr/lib/frr/bgpd --no_zebra --skip_runas --vty_port=0 -p 0 {files}"
        self.process = subprocess.Popen(command.split(), stderr=subprocess.DEVNULL)

    def paths(self):
        shown = output("vtysh", "--vty_socket", self.folder, "-c", "show bgp ipv4 unicast json")
        routes = json.loads(shown[shown.index("{") :]).get("routes", {}) if "{" in shown else {}
        return {prefix: each[0]["path"] for prefix, each in routes.items()}


def check(lab):
    prepends = lambda path: "".join(f"bgp_path.prepend({it});" for it in reversed(path))
    routes = "ipv4; disabled;" + "".join(f"route 16.0.{n}.0/24 unreachable {{ {prepends(it)} }};" for n, it in PATHS.items())
    customer = Bird(lab, CUSTOMER, 64600, routes, 'password "only-this-peer"; ipv4 { import all; export where source = RTS_STATIC; };')
    routes = "vpn4; disabled;" + "".join(f"route 65000:{rd} 10.0.0.0/24 unreachable {{ bgp_ext_community.add((rt, 65000, {it})); }};" for rd, it in VPN.items())
    pe = Bird(lab, PE, 65000, routes, "ipv4 { import all; export none; }; vpn4 mpls { import all; export all; next hop self; };")
    transit = Frr(lab)
    try:
        return story(lab, customer, pe, transit)
    finally:
        for router in (customer, pe, transit):
            router.process.kill()


def story(lab, customer, pe, transit):
    complaints, node = [], 0

    def say(*words):
        done = lab.on(node, STRATUS, *words)
        return done.stdout + done.stderr

    def expect(pattern, read, *words):
        if not wait_for(lambda: re.search(pattern, str(read(*words)), re.DOTALL), 1 if complaints else 15):
            complaints.append(f"no {pattern} in {read(*words)}")

    def prefixes(*words):
        return sorted(re.findall(r'"prefix":"([^"]+)', say("--json", "show", "route", *words)))

    def is_as_configured():
        expect(r"0.0.0.0/0.*as_path: 65000\n.*next_hop: 198.19.9.9", customer.routes)
        expect(r"^\{'16.0.1.0/24': '65000 7', '16.0.4.0/24': '65000 7'\}$", transit.paths)
        expect(r"as_path: 64600 7 64700\n.*\(65000, 1, 64600\)", pe.routes)
        expect(r"^\['16.0.1.0/24', '16.0.4.0/24'\]$", lambda: sorted(re.findall(r"16\.\S+/24", pe.routes())))
        expect(r"^\['65000:1:10.0.0.0/24'\]$", prefixes, "--to", PE, "--family", "vpnv4")
        expect(r"^\['0.0.0.0/0'\]$", prefixes, "--to", CUSTOMER)
        expect(r"^\['65000:1:[^']*', '65000:3:[^']*'\]$", prefixes, "10.0.0.9", "--route-target", "65000:10")
        expect(r'"cluster_list":\["0.0.0.7"\]', say, "--json", "show", "route", "--rd", "65000:2")
        expect("policy sane, term bad-paths", say, "why", "16.0.3.0/24", PE)
        expect("more often than `allowas_in`", say, "why", "16.0.5.0/24", PE)
        expect("^65000:1:10.0.0.0/24 is sent", say, "why", "65000:1:10.0.0.0/24", PE)
        expect("not sent its own path", say, "why", "65000:3:10.0.0.0/24", PE)
        expect(r"import +sane +bad-paths +2\n.*import +tag +#1 +2\n", say, "show", "policy", "--peer", CUSTOMER)
        expect(r"vpnv4 +3 +3 +1\n", say, "show", "peer", PE)
        expect(r"ipv4 +5 +2 +1\n", say, "show", "peer", CUSTOMER)

    # The table is still empty.
    expect("0.0.0.0/0", customer.routes)
    for router in (customer, pe):
        router.ask("enable static1")
    is_as_configured()
    # BIRD has no ACCEPT_OWN, and counts the route that has come back as a withdrawal.
    expect(r"'0', '1'\]$", pe.messages)

    before, dead = [customer.messages(), pe.messages()], int(lab.ask("show", "peer", PE)["owner"][1:])
    node = (dead + 1) % 3
    lab.fault("kill", dead)
    expect("2 of 3 nodes up", say, "show", "cluster")
    is_as_configured()
    if before != [customer.messages(), pe.messages()]:
        complaints.append(f"the death has cost UPDATEs: {before}, then {customer.messages()} and {pe.messages()}")

    with open(f"{lab.files}/stratus.toml") as old, open(f"{lab.files}/new.toml", "w") as new:
        new.write(old.read().replace('"198.19.9.9"', "").replace('= "all"', '= "replace"').replace("accept_own = true", ""))
    expect(r"lost +0.0.0.0/0 +for 198.18.1.1", say, "config", "diff", new.name)
    expect(r"lost +65000:1:10.0.0.0/24 +for 198.19.0.1", say, "config", "diff", new.name)
    say("config", "apply", new.name, "--force")
    expect("^(?!.*0.0.0.0/0)", customer.routes)
    expect("'65000 65000 7 65000'", transit.paths)
    expect(r"'0', '2'\]$", pe.messages)
    for peer in (CUSTOMER, TRANSIT, PE):
        expect(r"established.*Flaps +0\n", say, "show", "peer", peer)
    return complaints


run(check, CONFIG, seconds=90)
