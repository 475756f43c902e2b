#!/usr/bin/env python3
"""A follower's link to the other nodes begins to lose large packets (`mtu 1200`), while sessions end on the leader, one every 0.8 s.
The follower is asked for `events`. It must list each end that is over a second old, or answer 503.

FAULT="delay 1100" delays all that it sends instead, and its events then stand still for good. CONTROL=1 leaves the fault out."""

from asking import *

FAULT = os.environ.get("FAULT", "mtu 1200").split()


def check(lab):
    whole(lab)
    leader = number(fetch(lab, 0, "/v1/cluster")["leader"])
    asked, gone, ages = (leader + 1) % 3, [], []
    peers = [Speaker(it) for i in range(1, 60) if owner(lab, it := f"198.19.1.{i}") == leader]
    time.sleep(1)
    if not CONTROL:
        lab.fault(*FAULT[:2], asked, "port=nodes", *FAULT[2:])

    def end_sessions():
        for it in peers:
            it.hang_up()
            gone.append((it.address, time.monotonic()))
            time.sleep(0.8)

    ending = background(end_sessions)
    while ending.is_alive():
        began, events = time.monotonic(), lines(lab, asked, "/v1/events")
        if events is not None:
            told = {it["peer"] for it in events if "ended" in it["text"]}
            ages.append(round(max([0] + [began - at for peer, at in gone if peer not in told]), 1))
        time.sleep(0.2)
    print("seconds by which the answers with status 200 were behind:", ages)
    return [f"`events` lacked an end that was {max(ages, default=0)} s old, and said nothing of that"] * (max(ages, default=0) > 1)


run_lab(check, config(), seconds=60)
