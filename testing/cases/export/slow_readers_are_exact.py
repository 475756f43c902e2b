#!/usr/bin/env python3
"""slow_readers_are_exact.py SEED: IPv4 routes and MACs change so fast that slow readers go from milestone to milestone. Its number names no bug.

Clients read 20 KB/s to 1 MB/s and now and then stall, and a third of them take two paths. None may lack a prefix or a MAC, or be sent a
step back, a repeat or a needless withdrawal. Every few seconds some MACs move. In the end each table must be right, and counters and ages must agree with the wire.

DO chooses among: refreshes, policies, rates (of `link_mbit`), kills and upgrades. STRATUS_SECOND_BIN may name another release, and BUDGET sets the memory budget in MiB.
DELAY (ms, one way) puts the nodes into three zones."""

import collections

from caveats import *

SEED, CLIENTS, SECONDS = int(sys.argv[1]), int(ENV("CLIENTS", "24")), int(ENV("SECONDS_OF_CHURN", "35"))
DO = [it for it in ENV("DO", "refreshes,policies,kills").split(",") if it]
DELAY = int(ENV("DELAY", "0"))
RATES = 20_000, 50_000, 100_000, 200_000, 400_000, 1_000_000, 0
BLOCKS, TENANTS, EACH, BLOCKS_PER_TICK, TICK_S = 1500, 250, 20, 16, 0.02
ORIGINS, PADDING = int(ENV("ORIGINS", "1")), attribute(0xC0, 200, bytes(int(ENV("PAD", "500"))))
PREFIXES = [[b"\x18" + (0x100000 + EACH * block + n).to_bytes(3, "big") for n in range(EACH)] for block in range(BLOCKS)]
faults = collections.Counter()


def render(med):
    common = 'role = "client"\nhold_time = 60\nfamilies = ["ipv4", "evpn"]\nexport = "out"\n'
    text = f'{ROUTER}[policy.out]\ndefault = "accept"\nterm = [{{ then.med = {med} }}]\n'
    text += f"[group.one]\n{common}[group.two]\n{common}add_path.send = 2\n"
    text += '[[peer]]\naddress = "198.19.0.0/23"\ngroup = "one"\n[[peer]]\naddress = "198.19.2.0/24"\ngroup = "two"\n'
    return text + (f"[memory]\nbudget_mib = {ENV('BUDGET')}\n" if ENV("BUDGET") else "")


def macs(pe, tenant):
    rd = struct.pack("!HHI", 0, OUR_AS, pe)
    return b"".join(bytes([2, 33]) + rd + bytes(14) + bytes([48, 2, 0, 0, 0, tenant, n, 0, 0, 1, 1]) for n in range(EACH))


class Client(Speaker):
    """`held` maps a prefix to its paths by id, or a MAC to its paths by PE. A path is its source, its version and its MED."""

    def __init__(self, address, families, **options):
        self.held, self.newest = collections.defaultdict(dict), {}
        self.stale, self.markers_read, self.counted = {V4: set(), EVPN: set()}, 0, {V4: [0, 0], EVPN: [0, 0]}
        super().__init__(address, families, hold=60, refresh=True, buffer=32768, **options)

    def read_markers(self):
        for body in self.refreshes[self.markers_read :]:
            self.markers_read += 1
            family = V4 if body[1] == 1 else EVPN
            for name, place in self.stale[family] if body[2] == 2 else ():
                del self.held[name][place]
                faults["routes that EoRR took away"] += not self.held[name]
            names = [name for name in self.held if body[2] == 1 and (len(name) == 4) == (family == V4)]
            self.stale[family] = {(name, place) for name in names for place in self.held[name]}

    def _change(self, family, data, found):
        if not data:
            return
        self.read_markers()
        lead, stale, newest = 4 * self.add_path, self.stale[family], self.newest
        if family == V4:
            routes = [(data[at : at + 4], data[at - lead : at]) for at in range(lead, len(data), lead + 4)]
        else:
            routes = [(data[at + 29 : at + 31], data[at + 9]) for at in range(lead, len(data), lead + 35)]
        self.counted[family][not found] += len(routes)
        path = found and (*struct.unpack("!4xII", found[32]), int.from_bytes(found[4], "big"))
        for name, place in routes:
            paths = self.held[name]
            if stale and (name, place) in stale:
                stale.remove((name, place))
            elif path and paths.get(place) == path:
                faults["repeats"] += 1
            if path:
                if path[1] < newest.get((name, path[0]), 0):
                    faults["steps back"] += 1
                paths[place], newest[name, path[0]] = path, path[1]
            elif not paths.pop(place, None):
                faults["needless withdrawals"] += 1
            elif not paths:
                faults[f"gaps in {family} at {self.address}"] += 1


class Sources:
    """The first flaps above the second, which never withdraws a prefix. Each tenant's MACs are at one of them."""

    def __init__(self):
        self.pes = {n: connect(f"198.19.0.{n}", [V4, EVPN], hold=60) for n in (1, 2)}
        for it in self.pes.values():
            it._take = lambda body: None
        self.version, self.sent_at, self.prefixes, self.tenants = 0, {}, [{} for _ in PREFIXES], [None] * TENANTS
        self.pes[2].send(b"".join(self.announce(2, it) for it in range(BLOCKS)))
        self.pes[1].send(b"".join(self.announce_macs(1, it) for it in range(TENANTS)))

    def tag(self, pe):
        self.version += 1
        return attribute(0xC0, 32, struct.pack("!III", OUR_AS, pe, self.version)) + PADDING

    def announce(self, pe, block):
        path = [63000] * pe + [100 + self.version % ORIGINS]
        attributes = Peer.attributes(self.pes[pe], attribute(0x40, 5, struct.pack("!I", 100)) + self.tag(pe), path)
        self.prefixes[block][pe], self.sent_at[block, pe] = self.version, time.time()
        return update(attributes, b"".join(PREFIXES[block]))

    def announce_macs(self, pe, tenant):
        sent = reach(self.pes[pe], EVPN, macs(pe, tenant), attribute(0xC0, 16, target(1000 * pe + tenant)) + self.tag(pe))
        self.tenants[tenant] = pe, self.version
        return sent

    def churn(self, draw):
        batches = {1: [], 2: []}
        for _ in range(BLOCKS_PER_TICK):
            block, pe = draw.randrange(50 if draw.random() < 0.6 else BLOCKS), draw.choice([1, 1, 2])
            is_withdrawn = pe == 1 and draw.random() < 0.3 and self.prefixes[block].pop(1, None)
            batches[pe].append(update(withdrawn=b"".join(PREFIXES[block])) if is_withdrawn else self.announce(pe, block))
        for tenant in draw.sample(range(TENANTS), BLOCKS_PER_TICK // 2):
            pe = self.tenants[tenant][0]
            batches[pe].append(self.announce_macs(pe, tenant))
        for pe, batch in batches.items():
            self.pes[pe].send(b"".join(batch))

    def move(self, tenant):
        old = self.tenants[tenant][0]
        self.pes[3 - old].send(self.announce_macs(3 - old, tenant))
        assert wait_for(self.pes[3 - old].acknowledged, 30)
        self.pes[old].send(unreach(EVPN, macs(old, tenant)))

    def are_held_by(self, client, med):
        client.read_markers()
        has = lambda name, due: sorted(client.held[name].values()) == [(*it, med) for it in due]
        best = lambda paths: sorted(paths.items())[: 1 + client.add_path]
        return all(has(it, best(paths)) for block, paths in zip(PREFIXES, self.prefixes) for it in block) and all(
            has(bytes([tenant, n]), [due]) for tenant, due in enumerate(self.tenants) for n in range(EACH)
        )


def miscounted(lab, client):
    sent = lab.ask("show", "peer", client.address)["session"]["counters"]["sent"]
    ours = {it["family"]: [it["announcements"], it["withdrawals"]] for it in sent["families"]}
    theirs = {"ipv4": client.counted[V4], "evpn": client.counted[EVPN]}
    is_right = (ours, sent["updates"], sent["route_refreshes"]) == (theirs, client.updates, len(client.refreshes))
    return [f"{client.address} got {theirs} in {client.updates} UPDATEs, but we count {sent}"] * (not is_right)


def misreported(lab, sources, clients):
    """The metrics, the order by churn, and some paths' ages. A path may be dated later than it was sent, as input waits through a fault."""
    metrics = "".join(lab.on(node, "curl", "-s", "127.0.0.1:7180/metrics").stdout for node in range(lab.nodes))
    sample = 'stratus_peer_announcements_total{{peer="{}",direction="sent",family="ipv4"}} {}\n'
    found = [f"the metrics miscount {it.address}" for it in clients if metrics.count(sample.format(it.address, it.counted[V4][0])) != 1]
    ranked = re.findall(r"(?m)^198\.19\S+", lab.on(0, STRATUS, "show", "summary", "--sort", "churn").stdout)
    found += [f"{ranked[:2]} are called the noisiest"] * (ranked[:2] != [it.address for it in sources.pes.values()])
    for block in range(0, BLOCKS, 50):
        since_s = lab.ask("show", "route", socket.inet_ntoa(PREFIXES[block][0][1:] + b"\0") + "/24", node=block % lab.nodes)["since_s"]
        late_s = since_s - sources.sent_at[block, min(sources.prefixes[block])]
        found += [f"a path is dated {late_s:.0f} s after it was sent"] * (not -2 < late_s < 8)
    return found


def check(lab):
    begin_far_apart(lab, DELAY)
    assert settle(lab)
    draw, sources, meds = random.Random(SEED), Sources(), [0]
    clients = [connect(f"198.19.{1 + (n % 3 == 0)}.{n + 1}", [V4, EVPN], Client, add_path=int(n % 3 == 0)) for n in range(CLIENTS)]
    assert until(lambda: time.sleep(1) or all(sum(it.counted[V4]) >= BLOCKS * EACH for it in clients), 60)
    for n, it in enumerate(clients):
        it.rate = RATES[n % len(RATES)]
    tail = lab.ask("config", "show")["text"].split(render(0))[1]
    one_at_a_time, end, finished = threading.Lock(), time.monotonic() + SECONDS, []

    def stall(draw):
        client = draw.choice(clients)
        client.reads = False
        threading.Timer(draw.choice([0.5, 2, 9]), lambda: setattr(client, "reads", True)).start()

    def configure(link_mbit=None):
        with one_at_a_time:
            with open(f"{lab.files}/next.toml", "w") as file:
                file.write(render(meds[-1]) + tail.replace("[[node]]\n", "[[node]]\n" + f"link_mbit = {link_mbit}\n" * bool(link_mbit)))
            apply(lab, file.name)

    def change_policy(draw):
        meds.append(len(meds))
        configure()

    def kill(draw):
        with one_at_a_time:
            lab.fault("kill", node := draw.randrange(lab.nodes))
            time.sleep(1)
            lab.fault("restart", node)
            time.sleep(1)
            assert settle(lab)

    def hand_over_and_back(draw):
        with one_at_a_time:
            lab.fault("upgrade")
            time.sleep(5)
            lab.fault("upgrade")

    events = {
        "stalls": (1, stall),
        "refreshes": (3, lambda draw: draw.choice(clients).refresh(draw.choice([V4, EVPN]))),
        "policies": (15, change_policy),
        "rates": (5, lambda draw: configure(draw.choice([1, 1, 10, 400_000]))),
        "kills": (6, kill),
        "upgrades": (10, hand_over_and_back),
    }

    def repeat(name):
        (seconds, event), draw = events[name], random.Random(f"{SEED} {name}")
        while time.sleep(draw.uniform(0.5, 1.5) * seconds) or time.monotonic() < end:
            event(draw)
            if seconds > 3:
                say(name)
        finished.append(name)

    threads, began, loaded = [background(repeat, name) for name in ["stalls", *DO]], time.monotonic(), sources.version
    while time.monotonic() < end or one_at_a_time.locked():
        sources.churn(draw)
        for tenant in draw.sample(range(TENANTS), 10 * (draw.random() < TICK_S / 6)):
            sources.move(tenant)
        time.sleep(TICK_S)
    say(f"{(sources.version - loaded) * EACH / (time.monotonic() - began):.0f} announcements a second")
    for it in clients:
        it.rate = 0
    until(lambda: len(finished) == len(threads), 30)
    assert len(finished) == len(threads), "an event could not be carried out"
    if "rates" in DO:
        configure()
    waiting, deadline = clients, time.monotonic() + 30
    while waiting and time.monotonic() < deadline:
        time.sleep(0.5)
        waiting = [it for it in waiting if not sources.are_held_by(it, meds[-1])]
    say("peak MiB:", lab.memory_mib("VmHWM"), "routes judged:", sum(sum(n) for it in clients for n in it.counted.values()))
    faults["wrong tables"] = len(waiting)
    ended = [f"{it.address}: {it.ended}" for it in [*clients, *sources.pes.values()] if it.ended]
    if ENV("STRATUS_SECOND_BIN", STRATUS) == STRATUS and not ended:
        until(lambda: not any(miscounted(lab, it) for it in clients), 15)
        ended += [wrong for it in clients for wrong in miscounted(lab, it)][:2]
        ended += misreported(lab, sources, clients)[:3]
    return [f"{count} {name}" for name, count in faults.items() if count] + ended + lab.log("panic")[:1]


if "upgrades" in DO:
    os.environ.setdefault("STRATUS_SECOND_BIN", STRATUS)
run_lab(check, render(0), flags=["--zones", 3] * bool(DELAY), seconds=200)
