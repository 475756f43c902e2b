#!/usr/bin/env python3
"""`local_as`, `dual_as` and `client_to_client`, with FRR as the reference for paths. Its number names no bug.

The cluster runs what `import` makes of an FRR reflector's file. The same scripted peers talk to both, and must hold the same paths
through deaths, changes and a hand-over. A real FRR and a real BIRD are clients in the acquired AS, and another BIRD is its customer.
The first BIRD then moves into our AS, and dropping `local_as` must end only the sessions that it names.
"""

import os
import pathlib
import re
import socket
import struct
import subprocess
import tempfile
import time

from common import SERVICE, STRATUS, attribute, update, wait_for
from operating import cli, fetch, owner, said
from speakers import V4, Speaker, route, run_lab, settle

OLD_AS, REFERENCE = 64999, "198.19.9.1"
MODES = ["", "no-prepend", "no-prepend replace-as", None]
OUTSIDE = [f"198.18.1.{n + 1}" for n in range(len(MODES))]
IN_OLD_AS, IN_OUR_AS, NON_CLIENT, BIRD, FRR = (f"198.19.0.{n}" for n in range(1, 6))
CUSTOMER, ACQUIRED = "198.18.1.9", "198.19.0.0/29"
FRR_TEXT = (
    f"bgp as-path access-list PREPENDED seq 5 permit ^{OLD_AS}_\n"
    + "route-map IN permit 10\n match as-path PREPENDED\n set large-community 1:2:3 additive\nexit\nroute-map IN permit 20\nexit\n"
    + f"router bgp 65000\n bgp router-id {SERVICE}\n no bgp ebgp-requires-policy\n timers bgp 3 9\n coalesce-time 0\n"
    + f" neighbor CLIENTS peer-group\n neighbor CLIENTS remote-as 65000\n bgp listen range {ACQUIRED} peer-group CLIENTS\n"
    + f" neighbor {NON_CLIENT} remote-as 65000\n neighbor {NON_CLIENT} passive\n"
    + "".join(
        f" neighbor {it} remote-as {64000 + int(it[-1])}\n neighbor {it} passive\n neighbor {it} ebgp-multihop\n"
        + f" neighbor {it} local-as {OLD_AS} {mode}\n" * (mode is not None)
        for it, mode in zip([*OUTSIDE, CUSTOMER], [*MODES, MODES[2]], strict=True)
    )
    + " address-family ipv4 unicast\n  neighbor CLIENTS route-reflector-client\n"
    + "".join(f"  neighbor {it} route-map IN in\n" for it in OUTSIDE)
    + " exit-address-family\nexit\n"
)


def imported():
    with tempfile.TemporaryDirectory() as folder:
        pathlib.Path(folder, "frr.conf").write_text(FRR_TEXT)
        words = [STRATUS, "import", f"{folder}/frr.conf", "--address", SERVICE]
        text = subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout
    # FRR 8.4 has no `local-as` for iBGP, so there these peers are all in its own AS.
    return text.replace("[group.CLIENTS]\n", f"[group.CLIENTS]\nlocal_as = {OLD_AS}\ndual_as = true\n")


def output(*words):
    return subprocess.run(words, check=False, capture_output=True, text=True, timeout=20).stdout


class Routers:
    def __init__(self, files):
        self.files, self.processes = files, []

    def frr(self, name, text, flags):
        os.mkdir(folder := f"{self.files}/{name}")
        pathlib.Path(folder, "bgpd.conf").write_text(text)
        words = f"--no_zebra --skip_runas --vty_port=0 {flags} --config_file {folder}/bgpd.conf --pid_file {folder}/pid --vty_socket {folder}"
        self.processes.append(subprocess.Popen(["/usr/lib/frr/bgpd", *words.split()], stderr=subprocess.DEVNULL))
        return lambda *lines: output("vtysh", "--vty_socket", folder, *(word for it in lines for word in ("-c", it)))

    def write_bird(self, address, asn, our_asn):
        pathlib.Path(self.files, f"{address}.conf").write_text(f"""router id {address};
            protocol bgp up {{ local {address} port 1179 as {asn}; neighbor {SERVICE} as {our_asn}; multihop; strict bind; hold time 9;
                connect delay time 1; error wait time 1, 1; ipv4 {{ import all; export none; }}; }}""")

    def bird(self, address, *asns):
        self.write_bird(address, *asns)
        name = f"{self.files}/{address}"
        self.processes.append(subprocess.Popen(["bird", "-f", "-c", f"{name}.conf", "-s", f"{name}.ctl"]))
        return lambda words: output("birdc", "-s", f"{name}.ctl", words)


def speaker(address, reflector, asn=None):
    def connect(_):
        return socket.create_connection((reflector, 179), 5, (address, 0))

    for _ in range(20):
        try:
            return Speaker(address, [V4], asn=asn, connect=connect)
        except OSError:
            time.sleep(0.5)
    raise OSError(f"{address} gets no session with {reflector}")


def announce(peer, number, round_number):
    """Routes of its own, two of which have looped, and one that all internal peers have, with falling MEDs."""
    is_outside = peer.address in OUTSIDE
    routes = {f"16.{number}.{n}.0/24": path for n, path in enumerate([[], [7, round_number], [65000, 7]] + [[OLD_AS, 7]] * is_outside)}
    for prefix, rest in (routes | ({} if is_outside else {"17.0.0.0/8": []})).items():
        path = [peer.asn] * is_outside + rest
        segment = struct.pack(f"!BB{len(path)}I", 2, len(path), *path) if path else b""
        common = attribute(0x40, 1, b"\0") + attribute(0x40, 2, segment) + attribute(0x40, 3, bytes([9, 9, 9, number]))
        common += attribute(0x80, 4, struct.pack("!I", 50 - 10 * (number == 5))) + attribute(0x40, 5, struct.pack("!I", 100)) * (not is_outside)
        peer.send(update(common, route(V4, prefix)[1]))


def held(peer, number):
    """FRR also sends a route back to its source, and keeps the MED towards some eBGP peers."""
    own = bytes([16, number]), bytes([17]) * (peer.address == IN_OUR_AS) or None
    paths = {key[1]: each[0] for key, each in list(peer.table.items()) if key[1][1:3] not in own}
    return {prefix: (struct.unpack(f"!{len(it[2]) // 4}I", it[2][2:]), *map(it.get, (5, 9, 10, 32))) for prefix, it in paths.items()}


def story(lab, routers):
    asked, failures, rounds = 0, [], iter(range(1, 99))

    def claim(holds, failure):
        failures.extend([] if holds else [failure])

    def session(address):
        return (fetch(lab, f"/v1/peers/{address}", asked) or {}).get("session") or {}

    def differences():
        both = [(ours.address, held(ours, n), held(theirs, n)) for n, (ours, theirs) in enumerate(pairs)]
        return [(address, ours, theirs) for address, ours, theirs in both if ours != theirs or not ours]

    def compare(when):
        number = next(rounds)
        for n, pair in enumerate(pairs):
            for it in pair:
                announce(it, n, number)
        is_new = lambda: all(any(path[-2:] == (7, number) for path, *_ in held(it, n).values()) for n, (it, _) in enumerate(pairs))
        wait_for(lambda: time.sleep(0.2) or is_new() and not differences(), 20)
        failures.extend(f"{when}: {address} differs in {ours.items() ^ theirs.items()}" for address, ours, theirs in differences())
        has_path = lambda path: wait_for(lambda: f"BGP.as_path: {path} 7 {number}\n" in customer("show route all"), 10)
        claim(has_path(f"{OLD_AS} 64002"), f"{when}: the customer's path is wrong")
        claim(wait_for(lambda: f"BGP.as_path: 64002 7 {number}\n" in bird("show route all"), 10), f"{when}: BIRD's path is wrong")
        claim(wait_for(lambda: f'"path":"64002 7 {number}"' in frr("show bgp ipv4 json"), 10), f"{when}: FRR's path is wrong")

    def change(old, new):
        file = pathlib.Path(lab.files, "shown.toml")
        file.write_text(cli(lab, "config", "show", node=asked).stdout.replace(old, new))
        preview = said(cli(lab, "config", "diff", file, node=asked))
        claim(cli(lab, "config", "apply", "--force", "--allow-loss", file, node=asked).returncode == 0, f"{new} was refused: {preview}")
        return preview

    def replace_owner_of(address):
        lab.fault("kill", node := owner(lab, address))
        time.sleep(1)
        lab.fault("restart", node)
        assert settle(lab)

    reference = routers.frr("reference", FRR_TEXT, f"-l {REFERENCE}")
    lines = ["remote-as internal", f"update-source {FRR}", "timers connect 1"]
    frr = routers.frr("client", f"router bgp {OLD_AS}\n bgp router-id {FRR}\n" + "".join(f" neighbor {SERVICE} {it}\n" for it in lines), "-p 0")
    bird, customer = routers.bird(BIRD, OLD_AS, OLD_AS), routers.bird(CUSTOMER, 64009, OLD_AS)
    scripted = [*OUTSIDE, IN_OLD_AS, IN_OUR_AS, NON_CLIENT]
    pairs = [(speaker(it, SERVICE, OLD_AS * (it == IN_OLD_AS)), speaker(it, REFERENCE)) for it in scripted]
    compare("at first")
    began = time.monotonic()
    local_asns = [session(it)["conduct"]["local_as"] for it in (OUTSIDE[0], OUTSIDE[3], BIRD, IN_OUR_AS)]
    claim(local_asns == [OLD_AS, 65000, OLD_AS, 65000], f"`show peer` names {local_asns}")
    with socket.create_connection((SERVICE, 179), 15, ("198.19.0.6", 0)) as silent:
        claim(silent.recv(22)[18:] == struct.pack("!BBH", 1, 4, 65000), "a peer that delays its OPEN gets none")
    for address in OUTSIDE[0], BIRD, CUSTOMER:
        replace_owner_of(address)
        compare(f"after the death of the owner of {address}")

    reference("configure terminal", "router bgp 65000", "no bgp client-to-client reflection")
    claim("No session is reset" in change("dual_as = true", "dual_as = true\nclient_to_client = false"), "a mesh resets somebody")
    compare("with meshed clients")
    claim(route(V4, "16.5.0.0/24") not in pairs[4][0].table, "a client has another's route")
    claim("`client_to_client`" in said(cli(lab, "why", "16.5.0.0/24", IN_OLD_AS)), "`why` does not name the key")
    replace_owner_of(IN_OLD_AS)
    lab.fault("upgrade")
    asked = 3
    compare("after the hand-over")
    uptimes = [session(it).get("uptime_s", 0) for it in (*scripted, BIRD, FRR, CUSTOMER)]
    claim(min(uptimes) >= time.monotonic() - began - 2, f"a session has ended: {uptimes}")

    routers.write_bird(BIRD, 65000, 65000)
    bird("configure")
    claim(wait_for(lambda: session(BIRD).get("asn") == 65000 and session(BIRD)["state"] == "established", 20), "BIRD cannot move")
    time.sleep(3)
    named = re.findall(r"Resets the session with (\S+): it peers in an AS", change(f"local_as = {OLD_AS}\ndual_as = true", ""))
    claim(sorted(named) == [IN_OLD_AS, FRR], f"the preview names {named}")
    claim(wait_for(lambda: pairs[4][0].ended == "NOTIFICATION 6/6", 5), "a session in the old AS goes on")
    claim(session(BIRD).get("uptime_s", 0) >= 2 and not pairs[5][0].ended, "a session in our AS has ended")
    return failures


def check(lab):
    for name in "STRATUS_NO_WAIT", "STRATUS_ALLOW_LOSS":
        del os.environ[name]
    os.environ["XDG_STATE_HOME"] = f"{lab.files}/notes"
    routers = Routers(lab.files)
    try:
        return story(lab, routers)
    finally:
        for it in routers.processes:
            it.kill()


os.environ.setdefault("STRATUS_SECOND_BIN", STRATUS or "")
run_lab(check, imported())
