#!/usr/bin/env python3
"""Bug 1820. A job runs `diff` and `apply` of a master file. Another job, under the same account, has added a peer,
and an operator has disabled one. The leader dies in between. The peer must stay, and the disabled one must stay down.
The master file's own edits must go through all along, also from a fresh checkout that lacks the note."""

from asking import *

LEAKER, ADDED, OWN = "198.19.0.9", "198.18.2.1", "198.18.2.2"


def entry(address):
    return f'\n[[peer]]\naddress = "{address}"\ngroup = "clients"\n'


def check(lab):
    found, node = [], 0

    def applies(name, more, *options):
        file = edited(lab, lambda it: it + more, name)
        for words in ["diff", file], ["apply", file, *options]:
            say(said(done := cli(lab, node, "config", *words)))
        return not done.returncode

    def expect(what, holds):
        found.extend([what] * (not holds))

    def running():
        return fetch(lab, node, "/v1/config")["text"]

    whole(lab)
    leaker = Speaker(LEAKER)
    assert applies("master.toml", entry(OWN)) and applies("job.toml", entry(OWN) + entry(ADDED))
    assert not cli(lab, 0, "peer", "disable", LEAKER).returncode and until(lambda: leaker.ended, 10)
    leader = number(fetch(lab, 0, "/v1/cluster")["leader"])
    lab.fault("kill", leader)
    node = (leader + 1) % 3
    assert until(lambda: fetch(lab, node, "/v1/config"), 20)

    expect("the master file deleted another job's peer", not applies("master.toml", "") and ADDED in running())
    expect("a file that has the other's peer is refused", applies("master.toml", entry(ADDED)))
    os.remove(f"{lab.files}/master.toml.version")
    expect("a file cannot remove a peer that it has had", applies("master.toml", ""))
    assert applies("job.toml", entry(ADDED), "--force")
    expect("a file that is the running one is refused", applies("master.toml", entry(ADDED)) and applies("master.toml", ""))
    assert applies("job.toml", entry(ADDED), "--force")
    revision = fetch(lab, node, "/v1/config/history")[0]["revision"]
    expect("naming the revision does not help", applies("master.toml", "", "--if-revision", revision))
    expect("a file enabled the disabled peer", fetch(lab, node, f"/v1/peers/{LEAKER}")["state"] == "disabled")
    assert not cli(lab, node, "peer", "enable", LEAKER).returncode
    Speaker(LEAKER)
    return found


run(check, config(), seconds=120)
