#!/usr/bin/env python3
"""While a node is drained, its peers end their sessions with a Cease, one every millisecond. No node fails. Each end must be in `events`,
be the peer's last error, and count in `stratus_sessions_ended_total`. DELAY_MS (default 1) is added between the nodes. CONTROL=1 drains nothing."""

from concurrent.futures import ThreadPoolExecutor

from asking import *

ROUNDS, DELAY_MS = int(os.environ.get("ROUNDS", 6 if CONTROL else 20)), int(os.environ.get("DELAY_MS", 1))


def check(lab):
    mine = [it for it in (f"198.19.{1 + i // 250}.{i % 250 + 1}" for i in range(1000)) if owner(lab, it) == 1][:250]
    if DELAY_MS:
        lab.fault("delay", DELAY_MS, "all", "port=nodes")
    complaints, ends = [], 0
    for turn in range(ROUNDS):
        whole(lab)
        with ThreadPoolExecutor(16) as pool:
            peers = list(pool.map(Speaker, mine))
        time.sleep(0.5)
        drain = background(lambda: CONTROL or cli(lab, 0, "node", "drain", "n1"))
        for it in peers:
            it.send(message(3, bytes([6, 2, 6]) + b"bye %02d" % turn))
            time.sleep(0.001)
        drain.join()
        assert wait_for(lambda: all(it.ended for it in peers), 10)
        cli(lab, 0, "node", "undrain", "n1")
        whole(lab)
        time.sleep(1)
        ends += len(peers)
        shown = {it["address"]: it for it in fetch(lab, 0, "/v1/peers")["peers"]}
        untold = [fetch(lab, 0, f"/v1/peers/{it}") for it in mine if f"bye {turn:02}" not in (shown.get(it, {}).get("last_error") or "")]
        counted = sum(metric(lab, n, "sessions_ended_total") for n in range(3))
        say(f"{len(untold)} of {len(peers)} ends left no trace; the metric has {counted:.0f} of {ends}")
        complaints += [f"{it['address']} ended its session, and is {it['state']} with last error {it['last_error']}" for it in untold]
        if complaints:
            break
    assert not lab.depositions(), "a node was taken out"
    return complaints[:5]


run_lab(check, both_versions(), flags=("--threads", 1))
