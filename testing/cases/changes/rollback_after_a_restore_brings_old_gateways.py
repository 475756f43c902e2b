#!/usr/bin/env python3
"""After a restore onto machines in other racks, a rollback to any version of the backup ends every session.

The restore takes the nodes' addresses, zones and gateways from the file, but leaves the history as it was. The rollback keeps the
present addresses, and pairs them with the former machines' gateways, so no node reaches a peer. A hand-over rewrites the history instead.

Promises: O1, C13, O14 (a backup has the history).
CONTROL=1: the same racks."""

from caveats import *
from wiring import fabric, main


def check(net):
    os.environ["XDG_STATE_HOME"] = f"{net.files}/notes"
    text = fabric(net, True)
    net.boot(text, ["n0", "n1", "n2"])
    assert not net.stratus("n0", "peer", "disable", "198.19.0.9")[0]
    assert net.settle()
    backup = shutil.copy(f"{net.files}/n0/state", f"{net.files}/backup")
    for it in net.nodes.values():
        it.kill()
        it.wait()
    head, *entries = text.split("[[node]]")
    hosts = [(n + (not CONTROL)) % 3 for n in range(3)]
    file = net.write("new.toml", head + "".join("[[node]]" + entries[host].replace(f'"n{host}"', f'"n{n}"') for n, host in enumerate(hosts)))
    place = lambda n: ["--config", file, "--node", f"n{n}", "--data-dir", f"{net.files}/new{n}"]
    assert not net.stratus(f"n{hosts[0]}", "cluster", "create", "--from", backup, *place(0))[0]
    for n, host in enumerate(hosts):
        net.nodes[f"n{host}"] = net.spawn(f"n{host}", f"new{n}", STRATUS, "run", *place(n), "--threads", "1")
    assert net.settle()
    peer = connect("198.19.0.1", kind=net.peer)
    net.stratus("n0", "config", "history")
    say(*net.stratus("n0", "config", "rollback", "1"))
    until(lambda: peer.ended, 15)
    return [f"the rollback of a `peer disable` ended a bystander's session: {peer.ended}"] * bool(peer.ended)


main(check)
