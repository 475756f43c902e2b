#!/usr/bin/env python3
"""Each peer's counters agree with FRR's and BIRD's own, through deaths, a new standby and a hand-over. Its number names no bug.

FRR counts messages by type, and BIRD counts routes. A scripted peer knows what it has sent, and a client that does not
read is left behind for the hand-over to write out. Three paths keep the times of their last changes, in every answer of
every node. With STRATUS_SECOND_BIN, the last release speaks first: counters and ages must then begin at the hand-over, and
that release must take the sessions back.
"""

from reports import *
from upgrade import begin_with, pair_of

FRR, BIRD, NOISY, SLOW, STEADY = (f"198.19.0.{n}" for n in (1, 2, 3, 4, 5))
AGED = "12.0.0.0/24", "13.0.0.0/24", "2001:db8:ffff::/48"
FRR_TEXT = f"""router bgp 65000
 bgp router-id {FRR}
 no bgp network import-check
 neighbor {SERVICE} remote-as 65000
 neighbor {SERVICE} update-source {FRR}
 neighbor {SERVICE} timers 3 9
 neighbor {SERVICE} timers connect 1
"""
BIRD_TEXT = f"""router id {BIRD};
protocol bgp stratus {{ local {BIRD} port 1179 as 65000; neighbor {SERVICE} as 65000; connect delay time 1; connect retry time 1;
  ipv4 {{ import all; export none; }}; }}
"""
TYPES = {"opens": "opens", "updates": "updates", "notifications": "notifications", "keepalives": "keepalives", "route_refreshes": "routeRefresh"}
TABLE = 4000
if OLD := ENV("STRATUS_SECOND_BIN"):
    begin_with(os.path.abspath(OLD))


class Peers:
    def __init__(self, net, pair):
        self.net, self.pair, self.rounds, self.sent = net, pair, 0, {V4: [0, 0], V6: [0, 0]}
        files = net.files
        net.spawn("p", "frr", *f"/usr/lib/frr/bgpd --no_zebra --skip_runas --vty_port=0 -p 0 --pid_file {files}/frr.pid".split(),
                  "--vty_socket", files, "--config_file", net.write("frr.conf", FRR_TEXT))
        net.spawn("p", "bird", "bird", "-f", "-c", net.write("bird.conf", BIRD_TEXT), "-s", f"{files}/bird.ctl")
        self.noisy, self.slow_got = net.peer(NOISY, hold=0), [0, 0]
        self.slow = net.peer(SLOW, [V4], hold=0, buffer=4096, seen=self.note)
        assert until(lambda: all(self.session(it).get("state") == "established" for it in (FRR, BIRD)), 30)

    def age_paths(self):
        """The first path is only repeated later, the second changes, and the third comes then."""
        self.steady, self.times = self.net.peer(STEADY, hold=0), {}
        keys = [route(V6 if ":" in it else V4, it) for it in AGED]
        for changes in (0, 1), (1, 2):
            began, more = int(time.time()), attribute(0xC0, 8, struct.pack("!I", changes[0]))
            self.steady.send(self.steady.announcement(keys[:1]) + b"".join(self.steady.announcement([keys[n]], more) for n in changes if n))
            assert until(self.steady.acknowledged, 10)
            self.times |= {AGED[n]: range(began - 1, int(time.time()) + 2) for n in changes}
            time.sleep(4)

    def ages(self, node):
        """What each command of one node says of each path."""
        for prefix in AGED:
            for words in [], ["--from", STEADY], ["--all"], ["--to", NOISY]:
                yield prefix, words, json.loads(self.ask("--json", "show", "route", prefix, *words, node=node) or "{}").get("since_s")
            for path in json.loads(self.ask("--json", "explain", prefix, node=node))["paths"]:
                yield prefix, "explain", path["route"]["since_s"]
        self.ask("dump", "mrt", file := f"{self.net.files}/table.mrt", node=node)
        with open(file, "rb") as dump:
            records = dump.read()
        for prefix in AGED:
            entry = re.search(re.escape(nlri(prefix)) + b"\0\1..(....)..\x40\1\1", records, re.DOTALL)
            yield prefix, "dump mrt", entry and int.from_bytes(entry[1], "big")

    def wrong_ages(self):
        answers = [it for node in self.pair.old.living() for it in self.ages(node)]
        found = [f"{how} dates {prefix} {time_s}, outside {self.times[prefix]}" for prefix, how, time_s in answers if time_s not in self.times[prefix]]
        return found + ["the answers differ"] * (len({(prefix, time_s) for prefix, _, time_s in answers}) != len(AGED))

    def note(self, _peer, _key, _path_id, found):
        self.slow_got[not found] += 1

    def frr(self, *lines):
        words = ["vtysh", "--vty_socket", self.net.files, *(word for it in lines for word in ("-c", it))]
        return subprocess.run(words, capture_output=True, text=True, timeout=10).stdout

    def ask(self, *words, node=None):
        side = self.pair.old
        status, text = side.do(*words, node=side.living()[0] if node is None else node)
        return text * (not status)

    def peer(self, address):
        return json.loads(self.ask("--json", "show", "peer", address) or "{}")

    def session(self, address):
        return self.peer(address).get("session") or {}

    def churn(self):
        """Every route gets other attributes, and some go."""
        self.rounds += 1
        for family, text in (V4, "10.{}.{}.0/24"), (V6, "2001:db8:{:x}:{:x}::/64"):
            keys = [route(family, text.format(n >> 8, n & 255)) for n in range(TABLE)]
            padded = lambda n: attribute(0xC0, 8, struct.pack("!HH", self.rounds, n) * 30)
            self.noisy.send(b"".join(self.noisy.announcement(keys[n : n + 4], padded(n)) for n in range(0, TABLE, 4)))
            time.sleep(0.2)
            self.noisy.send(self.noisy.withdrawal(keys[:100]))
            self.sent[family] = [self.sent[family][0] + TABLE, self.sent[family][1] + 100]
        self.frr("configure terminal", "router bgp 65000", f"network 11.{self.rounds}.0.0/16", f"no network 11.{self.rounds - 2}.0.0/16")
        self.frr(f"clear bgp {SERVICE} in")

    def differences(self):
        def routes(address, direction, family="ipv4"):
            families = self.session(address).get("counters", {}).get(direction, {}).get("families", [])
            return next(([it["announcements"], it["withdrawals"]] for it in families if it["family"] == family), None)

        shown = self.frr("show bgp neighbors json")
        theirs, ours = json.loads(shown[shown.index("{") :])[SERVICE]["messageStats"], self.session(FRR).get("counters")
        if not ours:
            return ["FRR has no session"]
        bird = self.net.sh(None, f"birdc -s {self.net.files}/bird.ctl show protocols all stratus")
        pairs = {f"FRR's {name}{side}": (ours[direction][key], theirs[name + side])
                 for key, name in {**TYPES, "messages": "total"}.items() for direction, side in (("received", "Sent"), ("sent", "Recv"))}
        pairs["BIRD's routes"] = routes(BIRD, "sent"), [int(re.search(rf"Import {it}:\s+(\d+)", bird)[1]) for it in ("updates", "withdraws")]
        pairs["the noisy peer's IPv4"] = routes(NOISY, "received"), self.sent[V4]
        pairs["the noisy peer's IPv6"] = routes(NOISY, "received", "ipv6"), self.sent[V6]
        if self.slow.reads:
            pairs["the slow client's routes"] = routes(SLOW, "sent"), list(self.slow_got)
        self.compared = {name: ours for name, (ours, _) in pairs.items() if ours}
        return [f"{name}: we count {ours}, and not {theirs}" for name, (ours, theirs) in pairs.items() if ours != theirs]

    def judge(self, when):
        """A KEEPALIVE or an UPDATE may be on its way, but an error would last."""
        deadline = time.monotonic() + 30
        while (found := self.differences()) and time.monotonic() < deadline:
            time.sleep(0.2)
        say(when, self.compared)
        return [f"{when}: {it}" for it in found + self.wrong_ages()]

    def kill_owner(self, address):
        node = int(self.peer(address)["owner"][1:])
        churning = background(self.churn)
        time.sleep(0.05)
        self.pair.old.kill(node)
        churning.join()
        return node

    def shows(self):
        ranked = self.ask("show", "summary", "--sort", "churn")
        print(ranked + self.ask("show", "peer", NOISY) + self.ask("show", "route", AGED[0]) + self.ask("explain", AGED[1]))
        metrics = "".join(self.net.sh(host, f"curl -s 127.0.0.1:{self.pair.old.api}/metrics") for host in self.pair.old.hosts)
        sample = f'stratus_peer_withdrawals_total{{peer="{NOISY}",direction="received",family="ipv6"}} {self.sent[V6][1]}\n'
        return ["the noisy peer is not the first"] * (re.search(r"(?m)^198\.19\S+", ranked)[0] != NOISY) + [f"no {sample}"] * (sample not in metrics)


def from_the_last_release(peers):
    peers.churn()
    began = int(time.time())
    found = peers.pair.hand_over()
    peers.times = dict.fromkeys(AGED, range(began - 1, int(time.time()) + 2))
    found += [it for it in peers.wrong_ages() if "outside" in it]
    peers.sent = {V4: [0, 0], V6: [0, 0]}
    peers.churn()
    found += ["`show peer` does not say where they begin"] * ("begin at the hand-over" not in peers.ask("show", "peer", NOISY))
    until(lambda: not any("noisy" in it for it in peers.differences()), 20)
    return found + [it for it in peers.differences() if "noisy" in it] + peers.pair.hand_over()


def check(net):
    pair = pair_of(net, clients='families = ["ipv4", "ipv6"]', deferral_time=1)
    pair.start()
    peers = Peers(net, pair)
    peers.age_paths()
    if OLD:
        return from_the_last_release(peers)
    peers.churn()
    found = peers.judge("at first")
    peers.slow.reads = False
    # After each death a new standby is given the counts, and the last owners have them in no other way.
    for address in FRR, STEADY, NOISY, STEADY, SLOW:
        node = peers.kill_owner(address)
        pair.old.start(node)
        pair.old.settle()
        found += peers.judge(f"after the death of the owner of {address}")
    peers.churn()
    found += pair.hand_over()
    peers.slow.reads = True
    peers.churn()
    return found + peers.judge("after the hand-over") + peers.shows() + [it.ended for it in (peers.noisy, peers.slow) if it.ended]


needs("/usr/lib/frr/bgpd", "vtysh", "bird", "curl")
main(check, 240)
