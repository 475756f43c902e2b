#!/usr/bin/env python3
"""A peer with graceful restart ends one session with a Cease, comes back, and later loses its connection by a reset. `show peer` and
`show summary` are asked why it is down, and again when it has restarted. CONTROL=1 has the peer offer no graceful restart."""

from asking import *

PEER, RESTART = "198.19.1.1", None if CONTROL else 120


def connect(**options):
    peer = Speaker(PEER, (V4,), restart=RESTART, **options)
    peer.send(peer.announcement([route(V4, "16.0.0.0/24")]))
    peer.end_of_rib(V4)
    time.sleep(0.5)
    return peer


def check(lab):
    whole(lab)
    connect().send(message(3, bytes([6, 2, 9]) + b"last year"))
    time.sleep(0.5)
    connect().hang_up(True)
    time.sleep(1)
    print(cli(lab, 0, "show", "summary").stdout)
    down = fetch(lab, 0, f"/v1/peers/{PEER}")
    connect(restarted=not CONTROL)
    back = fetch(lab, 0, f"/v1/peers/{PEER}")
    print(*(it["text"] for it in lines(lab, 0, "/v1/events") if it.get("peer")), sep="\n")
    return [f"while it is {it['state']}, the last error is that of the session before: {it['last_error']}" for it in (down, back) if "last year" in it["last_error"]]


run_lab(check, both_versions(clients="graceful_restart = true"))
