#!/usr/bin/env python3
"""With a budget of 256 MiB, the operator applies one term whose AS-path expression has 40 KB of Unicode classes. Whether or not it is refused, no node may
pass its budget. It goes straight to the API. CONTROL=1 leaves out the `(?u)`."""

from operating import *


def check(lab):
    expression = "(?u)" * (not CONTROL) + r"\w" * 20_000
    term = f"[[policy.any.term]]\nmatch = {{ as_path = '{expression}' }}\nthen = {{ local_pref = 90 }}\n"
    text = open(edited(lab, lambda text: text + term)).read()
    connection = http.client.HTTPConnection("localhost")
    connection.sock = socket.socket(socket.AF_UNIX)
    connection.sock.connect(f"{lab.files}/n0.sock")
    connection.request("POST", "/v1/config", json.dumps({"source": {"text": text}, "force": True}), {"Content-Type": "application/json"})
    print(connection.getresponse().read()[:140])
    peak = max(lab.memory_mib("VmHWM"))
    return [f"a node took {peak} MiB, with a budget of 256"] * (peak > 256)


run_lab(check, config(rest="[memory]\nbudget_mib = 256\n"), seconds=90)
