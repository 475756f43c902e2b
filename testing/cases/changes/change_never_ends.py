#!/usr/bin/env python3
"""Upstream B restarts gracefully, sends its End-of-RIB early and its routes after it. Its paths win for half of the prefixes, and lose
to A's for the others. Meanwhile one `config apply` gives the clients an export policy that rejects A's routes.
The command must succeed, and 30 s after all is quiet the client must hold none of A's routes. A peer that connects then must get its table.

HOW=refresh has B send BoRR and EoRR instead of restarting. CONTROL=1 lets B finish before the change."""

from speakers import *

ENV = os.environ.get
os.environ["STRATUS_NO_WAIT"] = "0"
PREFIXES, HOW = int(ENV("PREFIXES", 200_000)), ENV("HOW", "restart")
A, B, NOBODY = "198.18.1.1", "198.18.1.2", "192.0.2.1"
RULES = f'[policy.out]\ndefault = "accept"\n[[policy.out.term]]\nmatch = {{ peer = ["{NOBODY}"] }}\nthen = {{ action = "reject" }}\n'
KEYS = [(V4, bytes([24, 16 + n % 100, n // 100 % 256, n // 25_600])) for n in range(PREFIXES)]


def check(lab):
    table = lambda it, keys, length: b"".join(it.announcement(keys[at : at + 100], length=length) for at in range(0, len(keys), 100))
    client = Speaker("198.19.0.1", (V4,))
    a, b = Speaker(A, (V4,)), Speaker(B, (V4,), restart=60, refresh=True)
    a.send(table(a, KEYS[::2], 0))
    b.send(routes := table(b, KEYS, 1))
    b.end_of_rib(V4)
    assert wait_for(lambda: len(client.table) == PREFIXES and b.acknowledged(), 60)
    time.sleep(2)
    with open(f"{lab.files}/next.toml", "w") as file:
        file.write(lab.ask("config", "show")["text"].replace(NOBODY, A))
    if HOW == "restart":
        b.hang_up(True), time.sleep(0.5)
        b = Speaker(B, (V4,), restart=60, restarted=True, refresh=True)
        b.end_of_rib(V4)
    else:
        b.refresh(V4, 1), b.refresh(V4, 2)
    background(b.send, routes)
    time.sleep(8 if ENV("CONTROL") else float(ENV("GAP", 0)))
    say("config apply begins")
    done = lab.on(0, STRATUS, "config", "apply", "--force", file.name)
    say("config apply has returned with", done.returncode, done.stderr.strip()[:80])
    leaked = lambda: sum(it[3] == a.id for paths in list(client.table.values()) for it in list(paths.values()))
    newcomer = Speaker("198.19.0.2", (V4,))
    wait_for(lambda: time.sleep(0.5) or not leaked() and newcomer.ends_of_rib, int(ENV("PATIENCE", 30)))
    assert b.acknowledged() and not any(it.ended for it in (a, b, client, newcomer)) and not lab.depositions()
    complaints = ["`config apply` gave up"] * bool(done.returncode)
    complaints += [f"the client still holds {leaked()} routes that the policy rejects"] * bool(leaked())
    return complaints + [f"a new client has {len(newcomer.table)} routes and no End-of-RIB"] * (not newcomer.ends_of_rib)


run(check, config('export = "out"', "graceful_restart = true", RULES), seconds=150)
