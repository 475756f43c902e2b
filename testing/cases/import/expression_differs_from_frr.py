#!/usr/bin/env python3
"""Holds a few AS-path expressions against a few paths, in an export policy and in FRR's `show bgp regexp`. Both must match the same routes,
or else the expression must be refused. The paths have AS sets that are not sorted, and one expression has `+?`.
Needs FRR's bgpd. CONTROL=1 sends the sets sorted, and writes `*` for `+?`."""

from operating import *

BGPD = "/usr/lib/frr/bgpd"
SETS = [[], [64502, 64503], [64502]] if CONTROL else [[], [64503, 64502], [64502, 64502]]
EXPRESSIONS = [r"_\{64502,64503\}$", r"_\{64502\}$", "^64500(_[0-9]+)" + ("*" if CONTROL else "+?") + "$"]
terms = lambda: "".join(f"[[policy.any.term]]\nmatch = {{ as_path = '{it}' }}\nthen = {{ add_community = ['1:{n}'] }}\n" for n, it in enumerate(EXPRESSIONS))
FRR = """router bgp 65000
 bgp router-id 198.19.0.2
 neighbor 198.18.0.1 remote-as 65000
 neighbor 198.18.0.1 update-source 198.19.0.2
 neighbor 198.18.0.1 timers connect 1
"""


def frr_matches(lab, expression):
    with socket.socket(socket.AF_UNIX) as vty:
        vty.settimeout(5)
        vty.connect(f"{lab.files}/bgpd.vty")
        vty.sendall(f"show bgp ipv4 unicast regexp {expression} json\0".encode())
        answer = b""
        while answer[-4:-1] != b"\0\0\0":
            answer += vty.recv(65536)
    return set(json.loads(answer[:-4]).get("routes", ()))


def check(lab):
    while (done := cli(lab, "config", "apply", "--force", edited(lab, lambda text: text + terms()))).returncode:
        assert "AS-path expression" in done.stderr and "+?" in EXPRESSIONS.pop(), said(done)
    with open(f"{lab.files}/bgpd.conf", "w") as file:
        file.write(FRR)
    files = f"--config_file {file.name} --pid_file {lab.files}/bgpd.pid --vty_socket {lab.files}"
    frr = subprocess.Popen(f"{BGPD} --no_zebra --skip_runas --vty_port=0 -p 0 {files}".split(), stderr=subprocess.DEVNULL)
    try:
        source, client = Speaker("198.19.0.1"), Speaker("198.19.0.3")
        paths = {f"16.0.{n}.0/24": it for n, it in enumerate(SETS)}
        for prefix, members in paths.items():
            path = struct.pack("!BBI", 2, 1, 64500) + struct.pack(f"!BB{len(members)}I", 1, len(members), *members) * bool(members)
            source.send(update(attribute(0x40, 1, b"\0") + attribute(0x40, 2, path) + attribute(0x40, 3, source.id), nlri(prefix)))
        assert wait_for(lambda: lab.log("session established.*198.19.0.2"), 30)
        assert wait_for(lambda: len(frr_matches(lab, ".*")) == len(client.table) == len(paths), 10)
        complaints = []
        for n, expression in enumerate(EXPRESSIONS):
            theirs = frr_matches(lab, expression)
            for prefix, members in paths.items():
                ours = (1, n) in struct.iter_unpack("!HH", client.table[route(V4, prefix)][0].get(8, b""))
                if ours != (prefix in theirs):
                    complaints.append(f"{expression} and 64500 with the set {members}: we say {ours}, and FRR {not ours}")
        return complaints
    finally:
        frr.kill()


if not os.path.exists(BGPD):
    sys.exit(2)
run_lab(check, config('export = "any"\n'), seconds=90)
