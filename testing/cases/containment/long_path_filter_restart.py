#!/usr/bin/env python3
"""A customer under the filter of long_path_filter.py, with 8,000 terms, sends 60,000 routes that it rejects, and falls quiet.
Then a node is restarted. The shards that move must import all those routes again, and others' changes must still get through in 30 s.

TERMS=40 is the control. PREFIXES=1 UPDATES=60000 gives each route a path of its own, and FORM names another kind of term.
With the argument `takeover` the customer's node is killed, and with `policy` a last term is added that accepts the routes.
With `twice` a second node dies 10 s after the restart, before its shards have new standbys."""

import random

from common import *

TERMS, UPDATES = int(os.environ.get("TERMS", 8000)), int(os.environ.get("UPDATES", 1200))
PREFIXES, EVENT = int(os.environ.get("PREFIXES", 50)), "".join(sys.argv[1:]) or "restart"
FORM = {
    "origins": 'as_path = "^64066(_[0-9]+)*_({origins})$"',
    # Expressions that can match without any of their own ASes.
    "unnamed": 'as_path = "^64066(_[0-9]+)*_({origins})$|^$"',
    "optional": 'as_path = "^64066(_64066)*(_({origins}))?$"',
    # Each does so in a way of its own, so none can be ruled out.
    "unlike": 'as_path = "^64066(_[0-9]+)*_({origins})$|^{letters}$"',
    "community": 'community = ["64066:{number}", "1:{number}"]',
    "prefix": 'prefix = ["100.{high}.{low}.0/24"]',
}[os.environ.get("FORM", "origins")]


def term(condition):
    return f'[[policy.cone.term]]\nmatch = {{ {condition} }}\nthen = {{ action = "accept" }}\n'


def change_policy(lab):
    with open(f"{lab.files}/draft.toml", "w") as draft:
        draft.write(open(f"{lab.files}/stratus.toml").read() + term('origin = "igp"'))
    applied = lab.on(0, STRATUS, "config", "apply", "--force", draft.name)
    assert applied.returncode == 0, applied.stderr


def rest():
    draw = random.Random(1)
    origins = lambda: "|".join(str(draw.randrange(1, 400_000)) for _ in range(4))
    letters = lambda n: "".join(chr(ord("a") + int(it)) for it in str(n))
    condition = lambda n: FORM.format(origins=origins(), letters=letters(n), number=n, high=n // 250, low=n % 250)
    group = '[group.customers]\nrole = "ebgp"\nhold_time = 9\nimport = "cone"\nmax_prefixes = 100000\n'
    return group + '[[peer]]\naddress = "198.18.1.66"\ngroup = "customers"\n' + "".join(term(condition(n)) for n in range(TERMS))


def check(lab):
    source, client, customer = Peer("198.19.0.1"), Peer("198.19.0.2"), Peer("198.18.1.66", keep=False)
    for number in range(UPDATES):
        path = [customer.asn] + [4_000_000_000 + number * 1000 + n for n in range(4)]
        prefixes = (f"{20 + n}.{number % 250}.{number // 250}.0/24" for n in range(PREFIXES))
        customer.send(update(customer.attributes(path=path), b"".join(map(nlri, prefixes))))
    # The first term of each form accepts this one.
    path, community = [customer.asn, random.Random(1).randrange(1, 400_000)], attribute(0xC0, 8, struct.pack("!HH", 1, 0))
    customer.send(update(customer.attributes(community, path), nlri("100.0.0.0/24")))
    assert wait_for(lambda: client.has("100.0.0.0/24"), 100), "the customer's last route does not come"
    {
        "restart": lambda: lab.fault("restart", 1),
        "takeover": lambda: lab.fault("kill", f"owner-of:{customer.address}"),
        "twice": lambda: (lab.fault("restart", 1), time.sleep(10), lab.fault("kill", 2)),
        "policy": lambda: change_policy(lab),
    }[EVENT]()
    took, accepted = 0, 1 + UPDATES * PREFIXES * (EVENT == "policy")
    for turn in range(250):
        prefixes, began = [f"10.{n}.{turn}.0/24" for n in range(250)], time.monotonic()
        for prefix in prefixes:
            source.announce(prefix)
        wait_for(lambda: all(map(client.has, prefixes)), 100)
        took = max(took, time.monotonic() - began)
        if (is_whole := len(client.routes) == accepted + 250 * (turn + 1)) or took > 30:
            break
        time.sleep(0.5)
    ended = [it.ended for it in (source, client, customer) if it.ended]
    print(f"another peer's changes took {took:.1f} s, and {len(lab.depositions())} times a node was taken out")
    complaints = [f"sessions ended: {ended}"] * bool(ended) + ["another peer's changes took over 30 s"] * (took > 30)
    return complaints + [f"the client has {len(client.routes)} routes"] * (not is_whole)


run(check, config(rest=rest()), seconds=600)
