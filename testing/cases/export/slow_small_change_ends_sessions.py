#!/usr/bin/env python3
"""The operator applies TERMS (100) terms whose short AS-path expressions have nested counts, which are slow to compile and leave a tiny table. Whether or
not that is refused, "routes keep flowing" (docs/configuration.md), and no command ends a session that it did not name. CONTROL=1 counts to 13, not 1300."""

from operating import *


def check(lab):
    term = "[[policy.any.term]]\nmatch = {{ as_path = '_{}_|(x{{1000}}){{{}}}' }}\nthen = {{ local_pref = 90 }}\n"
    terms = "".join(term.format(64000 + n, 13 if CONTROL else 1300) for n in range(int(ENV("TERMS", 100))))
    clients, began = [Peer(f"198.19.0.{n}") for n in (1, 2, 3)], time.monotonic()
    file = edited(lab, lambda text: text + terms)
    connection = http.client.HTTPConnection("localhost")
    connection.sock = socket.socket(socket.AF_UNIX)
    connection.sock.connect(f"{lab.files}/n0.sock")
    connection.request("POST", "/v1/config", json.dumps({"source": {"text": open(file).read()}, "force": True}), {"Content-Type": "application/json"})
    print(connection.getresponse().read()[:200], f"after {time.monotonic() - began:.1f} s")
    time.sleep(25)
    print(*lab.log("WARN.*(one step|stuck|out of service)")[-9:], sep="\n")
    return damage(lab, clients)


run_lab(check, config(), seconds=190)
