#!/usr/bin/env python3
"""The manual's `config show >FILE` cuts the master copy off from its prefix lists and key files, and nothing says so.

A customer's filter is `[prefix_set.customer] file = "customer.json"`, which a nightly job renews before it runs `config apply`.
Someone adds a PE with `peer add`, and then does as docs/operating.md says: "begin your next change with `config show >FILE`".
The next night, the customer's list loses one prefix and gains another. `apply` must then change the filter, or fail.
It prints "No setting changes.", and succeeds. So does a new key in the group's `password_file`.

CONTROL=1: the PE's entry is copied into the master copy by hand."""

from pathlib import Path

from user_lib import *

CUSTOMER, CLIENT, OLD, NEW = "198.18.1.1", "198.19.0.1", "192.175.48.0/24", "192.31.196.0/24"
MORE = """
[group.pes]
role = "client"
password_file = "pes.key"

[prefix_set.customer]
file = "customer.json"

[[policy.registered.term]]
match.prefix_set = "customer"
then.action = "accept"
"""


def check(lab):
    def write(name, text, mode="w"):
        with open(os.open(f"{lab.files}/{name}", os.O_WRONLY | os.O_CREAT, 0o600), mode) as file:
            file.truncate(0) if mode == "w" else file.seek(0, 2)
            file.write(text)

    def apply():
        command(lab, "config", "diff", master, lines=0)
        return command(lab, "config", "apply", master, "--allow-loss", lines=6)

    registry = lambda prefix: write("customer.json", json.dumps({"NN": [{"prefix": prefix, "exact": True}]}))
    master = f"{lab.files}/master.toml"
    registry(OLD)
    write("pes.key", "first\n")
    write("master.toml", Path(f"{lab.files}/stratus.toml").read_text().replace('import = "any"', 'import = "registered"') + MORE)
    assert apply()[0] == 0
    customer, client = Speaker(CUSTOMER), Speaker(CLIENT)
    customer.send(customer.announcement([route(V4, OLD), route(V4, NEW)]))
    assert wait_for(lambda: hop_of(client, OLD), 10) and not hop_of(client, NEW)

    assert command(lab, "peer", "add", "198.19.0.7", "--group", "pes", lines=0)[0] == 0
    if CONTROL:
        write("master.toml", '\n[[peer]]\naddress = "198.19.0.7"\ngroup = "pes"\n', "a")
    else:
        shown = lab.on(0, STRATUS, "config", "show")
        write("master.toml", shown.stdout)
        if "customer.json" in shown.stderr:
            say("`config show` warns:", shown.stderr)
            return []
    assert apply()[0] == 0

    registry(NEW)
    write("pes.key", "second\n")
    status, answer = apply()
    if status or wait_for(lambda: hop_of(client, NEW) and not hop_of(client, OLD), 5):
        return []
    return [f"`apply` succeeds with \"{answer.splitlines()[0]}\" The client keeps the delisted {OLD}, and lacks the listed {NEW}"]


run_lab(check, config(), seconds=60)
