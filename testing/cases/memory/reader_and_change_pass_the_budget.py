#!/usr/bin/env python3
"""Nodes with 256 MiB run a configuration of 5.6 MB, and have routes. A reader keeps asking n0 for an earlier version while the operator disables a few peers, one after another.
No node may pass its budget, and each command must work. CONTROL=1 has no reader."""

from asking import *
from shares import SMALL, percents, rest, table

READERS = 0 if CONTROL else int(os.environ.get("READERS", 16))


def check(lab):
    entries = ",".join(f'"{32 + (n >> 16)}.{n >> 8 & 255}.{n & 255}.0/24"' for n in range(int(os.environ.get("ENTRIES", 340_000))))
    assert not cli(lab, 0, "config", "apply", edited(lab, lambda text: text + f"\n[prefix_set.registered]\nprefixes = [{entries}]\n")).returncode
    time.sleep(2)
    assert not cli(lab, 0, "peer", "disable", "198.19.9.99").returncode
    feeds, first = [Speaker(f"198.18.1.{n}", (V4,)) for n in range(1, 7)], 0
    # In small steps, as from 19% on the change no longer fits, and is rightly refused.
    while max(percents(lab)) < int(os.environ.get("FULL", 17)):
        for feed in feeds:
            feed.send(table(feed, first, 250))
            first += 250
        time.sleep(0.3)
    say(rest(lab), "peak MiB:", lab.memory_mib("VmHWM"))
    answers, earlier = [], [2]

    def read():
        while True:
            status = get(lab, 0, f"/v1/config?version={earlier[0]}", 60)[0]
            answers.append(status)
            time.sleep(0.1 * (status != 200))

    for _ in range(READERS):
        background(read)
    time.sleep(2)
    found = []
    for n in range(1, 7):
        done = cli(lab, 0, "peer", "disable", f"198.19.9.{n}")
        say(said(done).splitlines()[-1][:150])
        earlier[0] += not done.returncode
        found += ["a command failed"] * bool(done.returncode)
    peaks = lab.memory_mib("VmHWM")
    say("peak MiB:", peaks, {it: answers.count(it) for it in answers}, lab.depositions())
    return found + [f"a node took {max(peaks)} MiB of its budget of 256"] * (max(peaks) > 256)


run_lab(check, config(rest=SMALL), flags=("--threads", 1), seconds=120)
