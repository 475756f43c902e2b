#!/usr/bin/env python3
"""`peer add` of a router that has no session empties the table, with no preview and no refusal.

A feed sends 2,000 routes with next hop N and CLUSTER_LIST [C] to a client. Then a new address is added whose entry has
`cluster_id = C` (KEY=cluster_id, the default) or `local_addresses = [N]` (KEY=local_addresses). Both keys act on every
peer's import. `config apply` of the same entry is refused for the loss, so `peer add` should be too, and its dry run
should show the loss. TOKEN=1 gives the command with a token of the role `peers`. With CONTROL=1 the key has an unused value.
"""

from access_lib import *


def check():
    cluster = Cluster().found(text(opened=True))
    source, client = Speaker("198.19.0.1", (V4,)), Speaker("198.19.0.2", (V4,))
    source.id = socket.inet_aton("198.18.0.77")
    feed(source, more=attribute(0x80, 9, bytes([10, 9, 9, 8])) + attribute(0x80, 10, bytes([10, 9, 9, 9])))
    assert wait_for(lambda: len(client.table) == MANY, 20), len(client.table)
    key = os.environ.get("KEY", "cluster_id")
    value = {"cluster_id": ['"10.9.9.9"', '"10.9.9.1"'], "local_addresses": ['["198.18.0.77"]', '["198.18.0.78"]']}[key][CONTROL]
    write(cluster.master, read(cluster.master) + f'\n[[peer]]\naddress = "198.19.0.99"\ngroup = "clients"\n{key} = {value}\n')
    if not CONTROL:
        status, _ = cluster.do("config", "apply", cluster.master)
        assert status and len(client.table) == MANY, "the file was to be refused"
    where = remote(cluster, "robot", "peers")[1] if os.environ.get("TOKEN") else ["--socket", cluster.path("n0", "run/api.sock")]
    add = *where, "peer", "add", "198.19.0.99", "--group", "clients", "--set", f"{key}={value}"
    stratus(*add, "--dry-run")
    status, _ = stratus(*add)
    wait_for(lambda: not client.table, 3)
    say("the client has", len(client.table), "routes")
    return [f"peer add ended with {status}, and the client has {len(client.table)} of {MANY} routes"] * (len(client.table) < MANY)


main(check)
