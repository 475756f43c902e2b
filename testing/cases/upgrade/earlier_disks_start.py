#!/usr/bin/env python3
"""`earlier_disks_start.py ROW`: what an earlier release (EARLIER_BIN) has written and is serving goes on under this release.

That release runs with a history, a disabled peer, a drained node, passwords and a variable that a new file may no longer have.

  disks     its nodes are killed, and this release starts on their files and disks
  trial     the same during an unconfirmed change, which must be rolled back
  backup    a copy of one `state` is restored on empty disks
  sessions  its sessions are handed over, the configuration is rolled back and forth there, and they are handed back

Routes must be the same before and after. SPOIL=1 expects another LOCAL_PREF. Its number names no bug.
"""

import os
import shutil
import subprocess
import sys
import time

from common import STRATUS
from plant import Cluster, network, until
from speakers import V4, VPN, route, say
from wiring import main

ROW, EARLIER = sys.argv[1], os.path.abspath(os.environ["EARLIER_BIN"])
KEYS = [route(family, f"20.0.{n}.0/24") for family in (V4, VPN) for n in range(50)]


# Only 0.2.0 takes a number with a sign.
SIGNED = "+210" if "2595a5b0" in EARLIER else "210"


def text(head, tag, preference=SIGNED):
    return f"""{head[0]}deferral_time = 5\n{head[1]}[memory]\nbudget_mib = 512\n[policy.in]\ndefault = "accept"
[[policy.in.term]]\nthen = {{ local_pref = "${{preference}}", add_community = ["65000:{tag}"] }}
[group.clients]\nrole = "client"\nfamilies = ["ipv4", "vpnv4"]\nhold_time = 9\ngraceful_restart = true\nlong_lived_stale_time = 600\nimport = "in"
password = "secret"\ntcp_mss = 1200\nvars.preference = {preference}\n[[peer]]\naddress = "198.19.0.0/16"\ngroup = "clients"\n"""


def check(net):
    def connect(address):
        for _ in range(30):
            try:
                return net.peer(address, [V4, VPN], password="secret", restart=60, patience=1)
            except OSError:
                time.sleep(0.3)
        raise OSError(f"{address} gets no session")

    def peers():
        source, client = connect("198.19.0.1"), connect("198.19.0.2")
        for family in V4, VPN:
            source.send(source.announcement([it for it in KEYS if it[0] == family]))
            source.end_of_rib(family), client.end_of_rib(family)
        return source, client

    def expect(tag, when):
        held = lambda: {(int.from_bytes(it[0][5], "big"), it[0][8][3]) for it in list(client.table.values())}
        due = {(210 + ("SPOIL" in os.environ), tag)}
        if not until(lambda: len(client.table) == len(KEYS) and held() == due, 30) or client.ended or source.ended:
            found.append(f"{when}: {len(client.table)} routes with {held()}, and not {due}; ended: {client.ended or source.ended}")

    def do(cluster, *words):
        status, said = cluster.do(*words)
        say(*words, f"[{status}]", " | ".join(said.splitlines())[-420:])
        found.extend([f"{' '.join(words)}: {said}"] * bool(status))
        return said

    found, head = [], network(net, 5)
    old = Cluster(net, "a", 5, text(head, 1), EARLIER)
    old.start()
    assert old.settle()
    source, client = peers()
    for tag in 2, 3:
        assert not (done := old.apply(text(head, tag)))[0], done
    do(old, "peer", "disable", "198.19.0.9")
    expect(3, "under the earlier release")
    if ROW == "sessions":
        new = Cluster(net, "b", 5, text(head, 0, "210"), port=7279, shadow=True)
        new.start()
        assert new.settle()
        for step, (giver, taker) in enumerate([(old, new), (new, old), (old, new)]):
            status, said = giver.hand_over_to(taker)
            say(said.strip().splitlines()[-1])
            found += [said] * bool(status)
            expect(3, f"after hand-over {step}")
            do(taker, "config", "history")
            do(taker, "config", "rollback", "2")
            expect(2, f"after the rollback {step}")
            do(taker, "config", "history")
            do(taker, "config", "rollback", "4")
            expect(3, f"after undoing the rollback {step}")
        return found
    do(old, "node", "drain", "n4")
    if ROW == "trial":
        assert not (done := old.apply(text(head, 7), "--confirm-within", "8s"))[0], done
    time.sleep(1)
    old.kill()
    source.hang_up(True), client.hang_up(True)
    old.program = STRATUS
    if ROW == "backup":
        backup = shutil.copy(old.folder(1) + "/state", f"{net.files}/backup")
        for i in old.all:
            shutil.rmtree(old.folder(i))
        done = subprocess.run(["nsenter", "--net=/run/netns/n0", STRATUS, "cluster", "create", *old.place(0), "--from", backup], capture_output=True, text=True, check=False)
        if done.returncode:
            return [f"the restore is refused: {done.stderr}"]
    old.start()
    if not until(lambda: old.state().get("settled"), 40):
        return [f"no cluster forms: {net.log('ERROR|WARN')[-3:]}"]
    source, client = peers()
    expect(3, "under this release")
    found += ["the drain is lost"] * ("drained" not in do(old, "show", "cluster")) + ["the disabled peer is lost"] * ("198.19.0.9" not in old.do("config", "show")[1])
    do(old, "peer", "enable", "198.19.0.9")
    do(old, "config", "history")
    do(old, "config", "rollback", "2")
    expect(2, "after a rollback")
    return found


main(check, 200)
