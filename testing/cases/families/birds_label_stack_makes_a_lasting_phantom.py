#!/usr/bin/env python3
"""A labelled route with two labels from BIRD reaches all clients as a prefix that nobody announced, and stays after its withdrawal.

BIRD 2.0.12 sends stacks as in RFC 3107, and has no Multiple Labels capability to enable. It announces 0.0.0.0/0 and 10.0.0.0/8 with
the labels 100 and 16001, and 2001:db8:7::/48 with 100 and 200000. Clients are sent 3.232.17.0/24, 3.232.17.10/32 and a /72 in 30d4::/16.
BIRD then withdraws its three routes, each with one label field. That names the true prefixes, so clients keep the false ones until
BIRD's session ends. Nothing is logged. Release 0.2.0 reads all three rightly.

Promises: F3 (no NLRI is changed), F7, B2, B3.

All three also read as one label, so the group says that they are stacks. CONTROL=1 gives each route only its first label.
"""

from families import *

SECOND = {"0.0.0.0/0": 16001, "10.0.0.0/8": 16001, "2001:db8:7::/48": 200_000}
BIRD = """router id 198.19.0.1;
protocol device {{}}
protocol static four {{ ipv4; {four} }}
protocol static six {{ ipv6; {six} }}
protocol bgp reflector {{
    local 198.19.0.1 port 1179 as 65000;
    neighbor 198.18.0.1 as 65000;
    connect delay time 1;
    ipv4 mpls {{ import none; export all; next hop keep; }};
    ipv6 mpls {{ import none; export all; next hop keep; }};
}}
"""


def prefixes(client):
    def network(family, key):
        return str(ipaddress.ip_network((key[1:].ljust(4 if family == LU4 else 16, b"\0"), key[0])))

    return sorted(network(*it) for it in list(client.rib))


def check(lab):
    assert settle(lab)
    client, plain = Router("198.19.0.2", [LU4, LU6], labels=6), Router("198.19.0.3", [LU4, LU6])
    port = json.loads(subprocess.check_output(["ip", "-j", "route", "get", SERVICE]))[0]["dev"]
    routes = {"four": "", "six": ""}
    for prefix, second in SECOND.items():
        name, hop = ("six", "2001:db8:2::9") if ":" in prefix else ("four", "198.19.0.9")
        routes[name] += f"route {prefix} via {hop} % '{port}' onlink mpls 100{'' if CONTROL else f'/{second}'}; "
    file, control = Path(lab.files, "bird.conf"), f"{lab.files}/bird.sock"
    file.write_text(BIRD.format(**routes))
    daemon, found = subprocess.Popen(["timeout", "70", "bird", "-f", "-c", file, "-s", control]), []
    try:
        assert wait_for(lambda: len(client.rib) == len(SECOND), 15), prefixes(client)
        time.sleep(0.5)
        say("with the capability a client holds", prefixes(client), "and without it", prefixes(plain))
        if false := sorted({*prefixes(client), *prefixes(plain)} - {*SECOND}):
            found.append(f"clients were sent {false}, which nobody announced")
        for name in routes:
            subprocess.run(["birdc", "-s", control, "disable", name], check=True, stdout=subprocess.DEVNULL)
        if not wait_for(lambda: not client.rib and not plain.rib, 31):
            found.append(f"30 s after BIRD withdrew all its routes, clients hold {prefixes(plain)}")
        assert not lab.log("session ended")
        print(*lab.log("WARN.*198.19.0.1"), sep="\n")
    finally:
        daemon.terminate()
    return found


if not shutil.which("bird"):
    sys.exit(2)
run_lab(check, config(offer(LU4, LU6) + 'ambiguous_labels = "stack"'), seconds=80)
