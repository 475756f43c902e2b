#!/usr/bin/env python3
"""After lance0/rustbgpd #631. `default_cost` is 0 unless it is set, and a location does not inherit it. So a next hop that a location's table lacks, such as
a new edge, beats every exit that it lists. RFC 9107 section 3.1 ranks a path whose cost cannot be told last, and RFC 4271 section 9.1.2.2 e skips the step.
Here the listed exit has the cost 5 and the lower router id, so the location's client must keep it by either rule.
CONTROL=1 sets `default_cost` in the location too."""

import os
import time

from speakers import V4, Speaker, config, route, run_lab, wait_for

OWN = "default_cost = 1000" * (os.environ.get("CONTROL") == "1")
REST = f"""
[igp]
default_cost = 1000
costs = {{ "198.19.0.1" = 20 }}
[igp.location.east]
costs = {{ "198.19.0.1" = 5 }}
{OWN}
[group.east]
role = "client"
location = "east"
[[peer]]
address = "198.19.2.0/24"
group = "east"
"""
KEY = route(V4, "192.0.2.0/24")


def check(lab):
    listed, unlisted, client = (Speaker(f"198.19.{it}") for it in ("0.1", "0.2", "2.1"))
    for edge in listed, unlisted:
        edge.send(edge.announcement([KEY]))
    assert wait_for(lambda: client.table, 5)
    time.sleep(2)
    return ["the client got the exit whose cost nobody knows"] * (client.table[KEY][0][3] != listed.id)


run_lab(check, config(rest=REST))
