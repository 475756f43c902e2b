#!/usr/bin/env python3
"""`peer add` and `peer remove` on real nodes, with a real BIRD. Its number names no bug.

BIRD is added with a password, and is sent a route. Twenty writers add peers while the leader is killed. The output of `config show` is
edited and applied. After a hand-over BIRD is removed, and the removal rolled back. No session ends but that one.

TIMES=1: it only prints how long one edit takes among 0 and 5,000 peers.
"""

import json
import os
import pathlib
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from common import STRATUS, config, wait_for
from operating import cli, request, said
from restarts import Bird, keys
from speakers import V4, Speaker, cluster, number, run_lab, say, settle

for name in "STRATUS_NO_WAIT", "STRATUS_ALLOW_LOSS":
    del os.environ[name]
os.environ.setdefault("STRATUS_SECOND_BIN", STRATUS or "")
BIRD, SECRET = "198.19.0.7", "hunter2"
GROUP = '\n# The PEs.\n[group.pes]\nrole = "client" # all of them\npassive = true\n'


def do(lab, *words, node=0):
    done = cli(lab, *words, node=node)
    assert done.returncode == 0, said(done)
    return done.stdout


def check(lab):
    os.environ["XDG_STATE_HOME"] = f"{lab.files}/notes"
    source, key = Speaker("198.18.1.1", [V4]), pathlib.Path(lab.files, "pe.key")
    source.send(source.announcement(keys(1)))
    key.touch(0o600)
    key.write_text(SECRET)
    add = ["peer", "add", BIRD, "--group", "pes", "--password-file", key, "--set", "hold_time=9"]
    say(do(lab, *add, "--dry-run"), do(lab, *add))
    with Bird(lab, BIRD, f'password "{SECRET}"; connect delay time 1; error wait time 1, 1;', "") as bird:
        assert wait_for(bird.count, 20)
        leader = number(cluster(lab)["leader"])
        others = [it for it in range(3) if it != leader]
        write = lambda n: cli(lab, "peer", "add", f"198.19.1.{n + 1}", "--group", "pes", node=others[n % 2])
        with ThreadPoolExecutor(20) as pool:
            writers = [pool.submit(write, n) for n in range(20)]
            writers[0].result()
            lab.fault("kill", leader)
            failures = [said(it.result()) for it in writers if it.result().returncode]
        lab.fault("restart", leader)
        assert settle(lab)
        shown = pathlib.Path(lab.files, "shown.toml")
        shown.write_text(do(lab, "config", "show"))
        text = shown.read_text()
        is_same = "No setting changes" in do(lab, "config", "diff", shown)
        shown.write_text(text.replace("passive = true", "passive = true\nmax_prefixes = 1000"))
        say(do(lab, "config", "apply", shown))
        refusal = said(cli(lab, "peer", "add", BIRD, "--group", "pes"))
        audit = do(lab, "audit")
        lab.fault("upgrade")
        is_repeated = not json.loads(do(lab, "--json", *add, node=3))["applied"]
        has_lasted = bird.count() == 1 and not bird.log("State changed to (stop|down)")
        say(removal := do(lab, "peer", "remove", BIRD, "--no-wait", node=3))
        has_ended = wait_for(lambda: bird.log("Received: "), 10)
        do(lab, "config", "rollback", node=3)
        is_back = wait_for(lambda: "Established" in bird.ask("show protocols"), 20)
    audit += do(lab, "audit", node=3)
    claims = {
        f"writers failed: {failures}": not failures,
        "an edit is lost": all(f'"198.19.1.{n + 1}"' in text for n in range(20)),
        "comments are lost": "# The PEs." in text and "# all of them" in text,
        "the shown file differs from the one in force": is_same,
        f"dropping the password was not refused: {refusal}": f"sessions with {BIRD};" in refusal,
        "the same entry was a change after the hand-over": is_repeated,
        "a session ended unannounced": has_lasted and not source.ended,
        "the removal did not name the session, or did not end it": f"Resets the session with {BIRD}" in removal and has_ended,
        "the rollback did not bring BIRD back": is_back,
        "the audit trail lacks an edit": audit.count("peer add") >= 22 and f"peer remove {BIRD}" in audit,
        "the password was shown": SECRET not in text + audit and not lab.log(SECRET),
    }
    return [failure for failure, holds in claims.items() if not holds]


def times(lab):
    def by_http(method, address):
        answer = request(lab, f"/v1/peers/{address}", node=1, method=method, body='{"group": "pes"}')
        assert json.loads(answer.read())["applied"]

    def timed(name, act):
        taken = []
        for n in range(25):
            began = time.monotonic()
            act(f"198.19.200.{n + 1}")
            taken.append(1000 * (time.monotonic() - began))
        say(f"{name}: median {statistics.median(taken):.0f} ms, longest {max(taken):.0f} ms")

    many = pathlib.Path(lab.files, "many.toml")
    entry = '[[peer]]\naddress = "198.19.{}.{}"\ngroup = "pes"\ndescription = "pe{}.example.net"\n'
    many.write_text("".join(entry.format(10 + n // 250, 1 + n % 250, n) for n in range(5000)))
    for peers in 0, 5000:
        if peers:
            began = time.monotonic()
            do(lab, "peer", "add", "--from", many)
            say(f"adding 5,000 at once: {1000 * (time.monotonic() - began):.0f} ms")
        timed(f"{peers} peers, peer add", lambda it: do(lab, "peer", "add", it, "--group", "pes", node=1))
        timed(f"{peers} peers, peer remove", lambda it: do(lab, "peer", "remove", it, node=1))
        timed(f"{peers} peers, PUT", lambda it: by_http("PUT", it))
        timed(f"{peers} peers, DELETE", lambda it: by_http("DELETE", it))
    return []


run_lab(times if os.environ.get("TIMES") else check, config(rest=GROUP))
