#!/usr/bin/env python3
"""timers_in_a_crowd.py SEED: each timer of many idle sessions must run out on time, while nodes fail in turn.

At a random moment a quarter of the peers fall silent, a quarter stop reading, and a quarter hang up with graceful restart.
A watcher notes when each one's route goes. The rest must keep their sessions, and get their KEEPALIVEs.
CHURN=1 sends them all a few changes a second. SPOIL=1 expects each timer 4 s later, and must fail."""

import os
import random
import sys
import time

from common import attribute, background, config, message, wait_for
from speakers import V4, Speaker, route, run_lab, say, settle

ENV, now, draw = os.environ.get, time.monotonic, random.Random(int(sys.argv[1]))
PEERS, NODES, SECONDS = int(ENV("PEERS", "1200")), int(ENV("NODES", "3")), 30
TIMES = {"hold": 24, "send hold": 28, "restart": 15}
# A timer stands still in a takeover. The Restart Time gains a second as its session moves, and another as it returns (bug 252).
EARLY, LATE, LATE_PER_FAULT = 0.3, 1, 2.5
FAULTS = [("kill", "restart"), ("crash", "restart"), ("pause", "resume"), ("partition", "heal"), ("drain", "undrain")]


class Host(Speaker):
    def __init__(self, n):
        self.timer, self.began, self.key = [None, *TIMES][n % 4], None, route(V4, f"20.{n >> 8}.{n & 255}.0/24")
        hold, restart = TIMES["hold"] if self.timer else 9, TIMES["restart"] if self.timer == "restart" else None
        super().__init__(f"198.19.{1 + n // 250}.{1 + n % 250}", [V4], hold=hold, restart=restart, buffer=4096 * (self.timer == "send hold"))
        self.send(self.announcement([self.key]))
        self.end_of_rib(V4)

    def _take(self, body):
        pass

    def start_timer(self):
        if self.timer == "hold":
            self.speaks = False
            self.send(message(4))
        elif self.timer == "send hold":
            self.reads = False
            self.refresh(V4)
        else:
            # A reset can be lost in a takeover, but a FIN is sent again.
            self.hang_up()
        self.began = now()


def check(lab):
    def fail():
        while now() < end:
            (fault, remedy), node = draw.choice(FAULTS), draw.randrange(NODES)
            time.sleep(draw.uniform(5, 9))
            say(fault, node)
            began = now()
            lab.fault(fault, node)
            time.sleep(draw.choice([0.1, 2]))
            lab.fault(remedy, *[node] * (remedy != "heal"))
            settle(lab)
            faults.append((began, now()))

    def is_on_time(host, due):
        end = gone.get(host.key, float("inf"))
        met = sum(host.began < until and since < end for since, until in faults)
        return -EARLY <= end - host.began - due <= LATE + LATE_PER_FAULT * met

    def churn():
        while ENV("CHURN") and watcher.send(watcher.announcement([route(V4, "30.1.0.0/24")], attribute(0x80, 4, os.urandom(4)))):
            time.sleep(0.2)

    def seen(_peer, key, _path_id, found):
        if not found:
            gone.setdefault(key, now())

    gone, faults = {}, []
    watcher = Speaker("198.19.0.1", [V4], seen=seen)
    for n in range(30):
        watcher.send(watcher.announcement([route(V4, f"30.0.{n}.0/24")], attribute(0xC0, 200, bytes([n]) * 1000)))
    hosts = [Host(n) for n in range(PEERS)]
    assert wait_for(lambda: len(watcher.table) == PEERS, 30)
    timed, end = [it for it in hosts if it.timer], now() + SECONDS + 15
    jobs = [background(fail), background(churn)]
    for it in draw.sample(timed, len(timed)):
        time.sleep(SECONDS / len(timed))
        it.start_timer()
    wait_for(lambda: len(gone) >= len(timed), max(TIMES.values()) + 15)
    jobs[0].join()
    complaints = [f"{it.address}: {it.ended or 'its route went'}" for it in hosts if not it.timer and (it.ended or it.key in gone)]
    for timer, seconds in TIMES.items():
        due = seconds + 4 * bool(ENV("SPOIL"))
        late = sorted(gone.get(it.key, float("inf")) - it.began - due for it in timed if it.timer == timer)
        say(summary := f"{timer} timers were {late[0]:.2f} to {late[-1]:.2f} s late, median {late[len(late) // 2]:.2f} s")
        complaints += [summary] * (not all(is_on_time(it, due) for it in timed if it.timer == timer))
    say(summary := f"a peer heard nothing for {(silence := max(it.longest_silence for it in hosts if not it.timer)):.2f} s")
    reasons = {it.ended for it in timed if it.timer == "hold"}
    return complaints + [summary] * (silence > 3) + [f"silent peers were told {reasons}"] * (reasons != {"NOTIFICATION 4/0"})


RULES = """[policy.few]
default = "accept"
term = [{ match.prefix = ["20.0.0.0/8 le 24"], then.action = "reject" }]
[[peer]]
address = "198.19.0.1"
group = "clients"
export = "any"
"""
TEXT = config(f'graceful_restart = true\nexport = "few"\nsend_hold_time = {TIMES["send hold"]}', rest=RULES)
run_lab(check, TEXT.replace("hold_time = 9", f"hold_time = {TIMES['hold']}"), NODES, ["--threads", ENV("THREADS", "1")], seconds=200)
