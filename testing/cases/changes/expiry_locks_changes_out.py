#!/usr/bin/env python3
"""With a large configuration, an expiry that meets an edit has all changes refused, and routes outlive their time.

The configuration has 5,000 peers. One program adds a blackhole for 5 s each half second, as during an attack. No command
may be refused, as edits take turns, and each route must leave the client within 10 s of its time. No node fails.

WRITERS=N runs more programs, on different nodes, and PAUSE_S sets their pause.
PEERS=0 ROUTES=8000: the configuration is large by its own routes alone.
CONTROL=1: the blackholes are for an hour.
"""

import collections
import itertools

from daytwo_lib import *

PEERS, WRITERS, SECONDS = int(ENV("PEERS", 5000)), int(ENV("WRITERS", 1)), int(ENV("SECONDS_OF_LOAD", 60))
TEXT = config(rest="".join(f'[[peer]]\naddress = "198.19.{100 + n // 250}.{1 + n % 250}"\ngroup = "clients"\npassive = true\n' for n in range(PEERS)))
TEXT += "[route]\n" + "".join(f'"100.100.{n >> 8}.{n & 255}/32" = {{ next_hop = "192.0.2.1", communities = ["blackhole"] }}\n' for n in range(int(ENV("ROUTES", 0))))


def check(lab):
    gone, due, refusals, successes, end = {}, {}, collections.Counter(), [time.monotonic()], time.monotonic() + SECONDS
    client = Speaker("198.19.1.1", seen=lambda _, key, path_id, found: found or gone.setdefault(key, time.monotonic()))
    follower = number(cluster(lab)["leader"]) + int(ENV("NODE", 1))

    def write(writer):
        n = 0
        while time.monotonic() < end:
            prefix = f"100.{64 + writer}.{(n := n + 1) >> 8}.{n & 255}/32"
            done = attempt(lab, "route", "add", prefix, *BLACKHOLE, "--for", "1h" if CONTROL else "5s", node=(follower + writer) % 3)
            if done.returncode:
                refusals[done.stderr.strip()] += 1
                if sum(refusals.values()) == 2:
                    tried(lab, "peer", "disable", "198.19.1.9")
            else:
                successes.append(time.monotonic())
                due[route(V4, prefix)] = time.monotonic() + 6
            time.sleep(float(ENV("PAUSE_S", 0.5)))

    [it.join() for it in [background(write, n) for n in range(WRITERS)]]
    times = sorted(successes) + [time.monotonic()]
    wait_for(lambda: CONTROL or set(due) <= set(gone), 40)
    late = 0 if CONTROL else max(gone.get(key, time.monotonic()) - at for key, at in due.items())
    say(f"{len(due)} routes were added; none for up to {max(b - a for a, b in itertools.pairwise(times)):.0f} s; the latest went {late:.0f} s after its time")
    say(*lab.log("expired routes")[-1:])
    found = [f"{count} commands said: {text}" for text, count in refusals.items()]
    return found + [f"a blackhole stayed {late:.0f} s too long"] * (late > 10) + [client.ended] * bool(client.ended)


run_lab(check, TEXT, seconds=SECONDS + 110)
