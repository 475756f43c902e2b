#!/usr/bin/env python3
"""`stratus history` lists what BIRD has logged, in that order, through every node's death and a flood. Its number names no bug.

Three peers announce, change and withdraw four prefixes, each step with a MED and a next hop that BIRD's filter prints.
All nodes must answer alike, also one that has restarted. After a hand-over the history must say where it begins.
With SHOT=FILE, the web page is drawn into that file.
"""

import datetime
import random

from reports import *
from two_clusters import failed
from upgrade import pair_of

BIRD, FLOODER = "198.19.0.9", "198.19.0.8"
SOURCES = [f"198.19.0.{n}" for n in (1, 2, 3)]
PREFIXES = [f"12.0.{n}.0/24" for n in range(4)]
FLOOD = 1_000_000
BIRD_TEXT = f"""router id {BIRD};
log stderr all;
timeformat log iso long ms;
protocol bgp stratus {{ local {BIRD} port 1179 as 65000; neighbor {SERVICE} as 65000; connect delay time 1; connect retry time 1;
  debug {{ routes }};
  ipv4 {{ import filter {{ if net !~ [12.0.0.0/8+] then reject; print "got ", net, " ", bgp_next_hop, " ", bgp_med; accept; }}; export none; }}; }}
"""


def med(value):
    return attribute(0x80, 4, struct.pack("!I", value))


class Scene:
    def __init__(self, net, pair):
        self.net, self.pair, self.steps, self.draw = net, pair, 0, random.Random(1)
        self.bird = net.spawn("p", "bird", "bird", "-f", "-c", net.write("bird.conf", BIRD_TEXT), "-s", f"{net.files}/bird.ctl")
        self.sources = [net.peer(it, [V4, VPN], hold=0) for it in SOURCES]
        assert until(lambda: self.ask("show", "peer", BIRD)["state"] == "established", 30)
        time.sleep(3)

    def text(self, *words, node=None):
        side = self.pair.old
        status, text = side.do(*words, node=side.living()[0] if node is None else node)
        assert status == 0, text
        return text

    def ask(self, *words, node=None):
        return json.loads(self.text("--json", *words, node=node))

    def history(self, prefix, node=None):
        return self.ask("history", prefix, "--limit", "10000", node=node)

    def churn(self, steps):
        for _ in range(steps):
            self.steps += 1
            source, keys = self.draw.choice(self.sources), [route(V4, self.draw.choice(PREFIXES))]
            value = self.draw.randrange(100) * 10000 + self.steps
            source.send(source.withdrawal(keys) if self.draw.random() < 0.5 else source.announcement(keys, med(value)))
            time.sleep(0.02)

    def logged(self, prefix):
        """What BIRD has held for it, each with when that began."""
        with open(f"{self.net.files}/bird.log") as log:
            lines = re.findall(rf"(\d+-\S+ \S+) <\w+> (?:got {prefix} (\S+) (\d+)|stratus\S* > removed .* {prefix})", log.read())
        return [(datetime.datetime.fromisoformat(at).timestamp(), (hop, int(value)) if hop else None) for at, hop, value in lines]

    def differences(self):
        found, self.compared = [], [0, 0]
        for prefix in PREFIXES:
            answers = [self.history(prefix, node) for node in self.pair.old.living()]
            found += [f"the nodes differ on {prefix}"] * any(it != answers[0] for it in answers)
            changes, logged = answers[0]["changes"], self.logged(prefix)
            listed = [(it["time_ms"] / 1000, it["best"] and (it["best"]["next_hop"], it["best"]["med"])) for it in changes]
            # A client may skip a state, and is sent none before it was decided.
            rest = iter(listed)
            if not all(any(ours == state and decided <= at + 0.002 for decided, ours in rest) for at, state in logged):
                found.append(f"BIRD logged {logged} for {prefix}, which is not in {listed}")
            found += [f"{prefix} ends otherwise at BIRD"] * (not logged or listed[-1][1] != logged[-1][1])
            peers = [it["best"] and it["best"]["from"] for it in changes]
            found += [f"{prefix} names wrong former peers"] * ([it["was_from"] for it in changes] != [None, *peers[:-1]])
            self.compared = [self.compared[0] + len(listed), self.compared[1] + len(logged)]
        return found + ["BIRD has skipped a third"] * (3 * self.compared[1] < 2 * self.compared[0])

    def judge(self, when):
        until(lambda: not self.differences(), 15)
        found = self.differences()
        say(when, "changes listed, and logged by BIRD:", self.compared)
        return [f"{when}: {it}" for it in found]

    def causes(self):
        """A VPN route has a new label, loses its best path, and then its last with the session."""
        keys, prefix = [route(VPN, "13.0.0.0/24")], "65000:1:13.0.0.0/24"
        first, last = self.sources[0], self.net.peer("198.19.0.4", [VPN], hold=0)
        steps = [(last, last.announcement(keys, med(2))), (first, first.announcement(keys, med(1))),
                 (first, first.announcement(keys, med(1), label=17)), (first, first.withdrawal(keys)), (last, None)]
        for number, (peer, data) in enumerate(steps):
            peer.send(data) if data else peer.hang_up()
            until(lambda number=number: len(self.history(prefix)["changes"]) > number, 10)
        print(self.text("history", prefix))
        got = [(*it["causes"], it["best"] and it["best"]["labels"]) for it in self.history(prefix)["changes"]]
        due = [("announcement", [16]), ("announcement", [16]), ("announcement", [17]), ("withdrawal", [16]), ("session-end", None)]
        return [f"the VPN route has {got}"] * (got != due)

    def flood(self):
        before, flooder = self.history(PREFIXES[0])["changes"], self.net.peer(FLOODER, [V4], hold=0)
        self.bird.kill()
        flooder.reads = False
        for first in range(0, FLOOD, 10):
            keys = [(V4, b"\x18" + (0x200000 + n).to_bytes(3, "big")) for n in range(first, first + 10)]
            flooder.send(flooder.announcement(keys, med(first)))
        assert until(lambda: self.ask("show", "summary")["summary"]["prefixes"] >= FLOOD, 90)
        for words in ("history", PREFIXES[0], "--limit", "3"), ("show", "churn"):
            began = time.monotonic()
            say(f"{words}\n{self.text(*words)}took {time.monotonic() - began:.3f} s")
        after, churn = self.history(PREFIXES[0]), self.ask("show", "churn")
        self.draw_page()
        flooder.hang_up(reset=True)
        assert until(lambda: self.ask("show", "summary")["summary"]["prefixes"] < 10, 90)
        return failed(the_flood_spares_the_past=after["changes"] == before, the_answer_admits_it=after["coverage"]["forgotten"],
                      the_flooder_is_worst=(churn["peers"][0]["peer"], churn["peers"][0]["changes"]) == (FLOODER, FLOOD),
                      the_flaps_are_worst={it["prefix"] for it in churn["prefixes"][:4]} == set(PREFIXES))

    def draw_page(self):
        if shot := os.environ.get("SHOT"):
            side = self.pair.old
            self.net.sh(side.hosts[0], f"timeout 60 chromium --headless --no-sandbox --user-data-dir={self.net.files}/browser --window-size=1400,1700 "
                                       f"--virtual-time-budget=3000 --screenshot={shot} 'http://127.0.0.1:{side.api}/#{PREFIXES[0]}'")


def check(net):
    pair = pair_of(net, clients='families = ["ipv4", "vpnv4"]', deferral_time=1)
    pair.start()
    scene = Scene(net, pair)
    scene.churn(100)
    found = scene.judge("at first") + scene.causes()
    for node in pair.old.all:
        churning = background(scene.churn, 100)
        time.sleep(0.5)
        pair.old.kill(node)
        churning.join()
        found += scene.judge(f"without n{node}")
        pair.old.start(node)
        scene.churn(50)
        pair.old.settle()
        found += scene.judge(f"with n{node} again")
    found += scene.flood()
    source = scene.sources[0]
    source.send(source.announcement([route(V4, PREFIXES[0])], med(0)))
    began_ms = time.time() * 1000
    found += pair.hand_over()
    source.send(source.announcement([route(V4, PREFIXES[0])], med(1)))
    until(lambda: any((it["best"] or {}).get("med") == 1 for it in scene.history(PREFIXES[0])["changes"]), 10)
    print(scene.text("history", PREFIXES[0]))
    after = scene.history(PREFIXES[0])
    return found + failed(it_begins_with_the_new_cluster=after["coverage"]["begins"] == "cluster",
                          it_has_nothing_older=all(it["time_ms"] >= began_ms for it in after["changes"]),
                          it_goes_on=[it["best"]["med"] for it in after["changes"]] == [1])


needs("bird")
main(check, 300)
