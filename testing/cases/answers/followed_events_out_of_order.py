#!/usr/bin/env python3
"""Peers come and go while nodes are drained in turn, so that one peer's events have several authors. `events --follow` runs on every node,
and must show each peer's events in the order of their times. With HOW=pause nodes are paused instead, and an event that comes late must say so.
CONTROL=1 leaves the nodes alone."""

from asking import *

HOW = os.environ.get("HOW", "drain")


def check(lab):
    whole(lab)
    paths = [f"{lab.files}/follow{n}" for n in range(3)]
    words = lambda n: [STRATUS, "--socket", f"{lab.files}/n{n}.sock", "--json", "events", "--follow"]
    followers = [subprocess.Popen(words(n), stdout=open(paths[n], "w")) for n in range(3)]
    busy = [True]

    def flap(address):
        while busy:
            try:
                peer = Speaker(address, patience=1)
                time.sleep(random.uniform(0.1, 0.5))
                peer.hang_up()
            except OSError:
                pass
            time.sleep(0.05)

    for n in range(1, 41):
        background(flap, f"198.19.1.{n}")
    for node in [0, 1, 2] * 2:
        time.sleep(1)
        if CONTROL:
            continue
        lab.fault("pause", node) if HOW == "pause" else cli(lab, node, "node", "drain", f"n{node}")
        time.sleep(1.5)
        lab.fault("resume", node) if HOW == "pause" else cli(lab, node, "node", "undrain", f"n{node}")
        whole(lab)
    busy.clear()
    time.sleep(3)
    for it in followers:
        it.kill()
    found = []
    for node, path in enumerate(paths):
        events, last, wrong = [it for it in map(json.loads, open(path)) if it["peer"]], {}, []
        in_time = [it for it in events if "(told late)" not in it["text"]]
        for it in in_time:
            # The nodes' clocks for events agree within a trip between them.
            wrong += [(last[it["peer"]], it)] if it["time_ms"] + 2 < last.get(it["peer"], it)["time_ms"] else []
            last[it["peer"]] = it
        say(f"n{node}: {len(events)} events, {len(events) - len(in_time)} marked as late, {len(wrong)} out of order", *wrong[:1])
        assert len(events) > 200
        found += [f"n{node} showed {len(wrong)} events after later ones of the same peer"] * bool(wrong)
        found += [f"n{node} called events late, though every node answered"] * (HOW != "pause" and in_time != events)
    return found


run_lab(check, config(), flags=("--threads", 1), seconds=120)
