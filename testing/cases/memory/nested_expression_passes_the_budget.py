#!/usr/bin/env python3
"""With a budget of 256 MiB, the operator applies a term whose AS-path expression has some 400 characters: alternatives inside
`(...)+`, nested DEPTH (16) deep. Whether or not it is refused, no node may pass its budget. POST=1 sends it, 20 deep, straight to the API.
CONTROL=1 writes `*` for `+`."""

from operating import *

POST = ENV("POST") == "1"
DEPTH, BUDGET_MIB = int(ENV("DEPTH", 20 if POST else 16)), 256


def check(lab):
    expression = "1"
    for _ in range(DEPTH):
        expression = f"({expression}){'*' if CONTROL else '+'}|22|33|44|55|66|77|88"
    term = f"[[policy.any.term]]\nmatch = {{ as_path = '{expression}' }}\nthen = {{ local_pref = 90 }}\n"
    client, began = Peer("198.19.0.1"), time.monotonic()
    file = edited(lab, lambda text: text + term)
    if POST:
        connection = http.client.HTTPConnection("localhost")
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.connect(f"{lab.files}/n0.sock")
        connection.request("POST", "/v1/config", json.dumps({"source": {"text": open(file).read()}, "force": True}), {"Content-Type": "application/json"})
        print(connection.getresponse().read()[:300])
    else:
        print(said(cli(lab, "config", "apply", "--force", file))[:200])
    print(f"{len(expression)} characters took {time.monotonic() - began:.1f} s")
    time.sleep(3)
    peak = max(lab.memory_mib("VmHWM"))
    return damage(lab, [client]) + [f"a node took {peak} MiB, with a budget of {BUDGET_MIB}"] * (peak > BUDGET_MIB)


run_lab(check, config(rest=f"[memory]\nbudget_mib = {BUDGET_MIB}\n"), seconds=150)
