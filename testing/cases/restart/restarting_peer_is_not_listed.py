#!/usr/bin/env python3
"""A peer with graceful restart loses its connection, and its route stays in force. `show route --from` must list it, as `show route` does.
CONTROL=1 keeps the connection."""

from asking import *


def check(lab):
    source = Speaker("198.19.0.2", (V4,), restart=60)
    source.send(source.announcement([route(V4, "17.0.0.0/16")]))
    source.end_of_rib(V4)
    assert until(lambda: lines(lab, 0, "/v1/routes"), 10)
    if not CONTROL:
        source.hang_up(True)
        assert until(lambda: fetch(lab, 0, "/v1/peers/198.19.0.2")["state"] == "restarting", 10)
    assert lines(lab, 0, "/v1/routes")
    answers = [cli(lab, 0, "show", "route", *prefix, "--from", "198.19.0.2") for prefix in ([], ["17.0.0.0/16"])]
    print(*map(said, answers), sep="\n")
    found = ["`show route --from` lacks a route that is in force"] * any("17.0.0.0/16" not in it.stdout for it in answers)
    return found + ["it takes a peer without a session"] * (not cli(lab, 0, "show", "route", "--from", "198.19.0.3").returncode)


run_lab(check, config(clients="graceful_restart = true"), seconds=60)
