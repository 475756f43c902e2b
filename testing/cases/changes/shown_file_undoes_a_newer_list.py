#!/usr/bin/env python3
"""`config show >FILE`, one unrelated edit and `config apply` put a stale prefix list and a stale password in force.

Two checkouts have the master copy, `customer.json` and `pes.key`. Bob applies a new list and a new key from his. Alice then
begins her change with `config show >FILE`, as the manual says, and changes only a cost. Bob's change must stay, or her file be refused.
With HOW=rollback there is one checkout: a bad list and key are applied and rolled back, and must not return with the next change.

CONTROL=1: the files beside FILE have what is in force.
"""

from daytwo_lib import *

CUSTOMER, CLIENT, GOOD, BAD = "198.18.1.1", "198.19.0.1", "192.175.48.0/24", "192.31.196.0/24"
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
    def fill(who, prefix):
        for name, text in ("customer.json", json.dumps({"NN": [{"prefix": it, "exact": True} for it in prefix]})), ("pes.key", f"key{len(prefix)}\n"):
            Path(f"{lab.files}/{who}/{name}").write_text(text)
            os.chmod(f"{lab.files}/{who}/{name}", 0o600)

    def apply(who):
        attempt(lab, "config", "diff", f"{lab.files}/{who}/master.toml", author=who)
        return tried(lab, "config", "apply", f"{lab.files}/{who}/master.toml", "--allow-loss", author=who).returncode

    master = Path(f"{lab.files}/stratus.toml").read_text().replace('import = "any"', 'import = "registered"') + MORE
    for who in "alice", "bob":
        os.mkdir(f"{lab.files}/{who}")
        Path(f"{lab.files}/{who}/master.toml").write_text(master)
        fill(who, [GOOD] if HOW == "rollback" else [GOOD, BAD])
    assert not apply("alice")
    customer, client = Speaker(CUSTOMER), Speaker(CLIENT)
    customer.send(customer.announcement([route(V4, GOOD), route(V4, BAD)]))
    if HOW == "rollback":
        fill("alice", [GOOD, BAD])
        assert not apply("alice")
        do(lab, "config", "rollback", "--force", author="alice")
    else:
        assert not apply("bob")
        fill("bob", [GOOD])
        assert not apply("bob")
    assert wait_for(lambda: hops(client, route(V4, GOOD)) and not hops(client, route(V4, BAD)), 10)
    if CONTROL:
        fill("alice", [GOOD])
    rewrite(show_into(lab, "alice/master.toml", "alice"), lambda it: it + "\n[igp]\ndefault_cost = 7\n")
    if apply("alice") or not wait_for(lambda: hops(client, route(V4, BAD)), 3):
        return []
    return [f"a shown file with one new cost is applied without --force, and the client has the delisted {BAD} again"]


run_lab(check, config(), seconds=60)
