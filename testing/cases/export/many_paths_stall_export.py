#!/usr/bin/env python3
from export_lib import *

CLIENTS = addresses(200)
POLICY = 'default = "accept"\nterm = [{ match.community = ["0:${number}"], then.action = "reject" }]'
LOC = "".join(f'[igp.location.l{l}]\ncosts = {{ ' + ", ".join(f'"10.0.0.{h}" = {1 + (h * 7 + l * 3) % 40}' for h in range(1, 41)) + " }\n" for l in range(20))
def check(lab):
    assert settle(lab)
    feeds = [Speaker(f"198.19.0.{1 + s}", [V4], hold=90) for s in range(40)]
    clients = Clients(lab, CLIENTS, add_path=True)
    found = []
    for v in range(2):
        data = [b"".join(update(attributes(1000 + n % 1000, [(1, n), (2, v)], s + 1), b"".join(map(prefix, range(4 * n, 4 * n + 4)))) for n in range(1000)) for s in range(40)]
        for s in range(1, 40): background(feeds[s].send, data[s])
        found += deliver(lab, feeds[0], clients, "table", data[0])
    print("long turns:", lab.log("longest turn"))
    return found + verdict(lab, clients)
text = configuration(POLICY, CLIENTS, "add_path.send = 32", lambda n: f'vars.number = {n + 1}\nlocation = "l{n % 20}"').replace(f'address = "{FEED}"', 'address = "198.19.0.0/24"')
run_lab(check, text + LOC, 3, ["--threads", THREADS], seconds=150)
