#!/usr/bin/env python3
"""MACs keep moving among three PEs, while slow clients of every kind are judged message by message: `moves_among_other_events.py SEED`.

No client may lack a MAC, or be sent a step back, a repeat or a needless withdrawal. EoRR must come while the moves go on,
and take no route away. So must a fourth PE's withdrawals. All tables must be right 30 s after the last move.

DO chooses among: memberships, refreshes, reconnections, policies (which reject ever more), kills and upgrades.
Memberships and policies together may leave gaps (bug 1910).
CROWD adds so many slow clients that only read, and BUDGET sets the memory budget in MiB."""

import collections

from caveats import *

SEED, CROWD = int(sys.argv[1]), int(ENV("CROWD", "0"))
DO = ENV("DO", "memberships,refreshes,reconnections,kills").split(",")
FAMILIES = 'families = ["evpn", "rt-constrain"]'
TENANTS, EACH, RATE, SECONDS = 80, 40, 60_000, 30
# Clients join and leave these tenants.
OPTIONAL, SHARED_TARGETS = range(8), range(9000, 9004)
faults = collections.Counter()


def macs(pe, tenant, numbers):
    rd = struct.pack("!HHI", 0, OUR_AS, pe)
    return b"".join(bytes([2, 33]) + rd + bytes(14) + bytes([48, 2, 0, 0, 0, tenant, n, 0, 0, 1, 1]) for n in numbers)


def own_target(pe, tenant):
    return 1000 + tenant + 500 * pe


def memberships(numbers):
    return b"".join(b"\x60" + struct.pack("!I", OUR_AS) + target(it) for it in numbers)


class Client(Speaker):
    def __init__(self, address, families, **options):
        self.routes, self.newest, self.stale, self.markers_read = collections.defaultdict(dict), {}, set(), 0
        self.asks, self.left, self.shared = MEMBERSHIPS in families, set(), set()
        super().__init__(address, families, hold=90, refresh=True, buffer=16384, **options)

    def read_markers(self):
        for body in self.refreshes[self.markers_read :]:
            self.markers_read += 1
            faults["routes that EoRR took away"] += len(self.stale) * (body[2] == 2)
            self.stale = {(mac, pe) for mac, held in self.routes.items() for pe in held} if body[2] == 1 else set()

    def _change(self, family, data, found):
        self.read_markers()
        lead = 4 * self.add_path
        for at in range(lead, len(data) * (family == EVPN), lead + 35):
            mac, pe = (data[at + 29], data[at + 30]), data[at + 9]
            held, was_stale = self.routes[mac], (mac, pe) in self.stale
            self.stale.discard((mac, pe))
            if found:
                faults["repeats"] += held.get(pe) == found[4] and not was_stale
                faults["steps back"] += found[4] < self.newest.get((mac, pe), b"")
                held[pe] = self.newest[mac, pe] = found[4]
            else:
                faults["needless withdrawals"] += held.pop(pe, None) is None
                faults[f"gaps at {self.address}"] += not held and pe != 4 and not (self.asks and mac[0] in OPTIONAL)

    def ask(self, numbers, is_wanted):
        for at in range(0, len(numbers), 200):
            field = memberships(numbers[at : at + 200])
            self.send(reach(self, MEMBERSHIPS, field) if is_wanted else unreach(MEMBERSHIPS, field))

    def toggle(self, draw):
        tenant, shared = draw.choice(OPTIONAL), draw.choice(SHARED_TARGETS)
        self.left ^= {tenant}
        self.shared ^= {shared}
        self.ask([own_target(pe, tenant) for pe in (1, 2, 3, 4)], tenant not in self.left)
        self.ask([shared], shared in self.shared)

    def has(self, due):
        wanted = lambda tenant: {due[tenant][0]: struct.pack("!I", due[tenant][1])} if tenant not in self.left else {}
        return all(self.routes.get((tenant, n), {}) == wanted(tenant) for tenant in range(TENANTS) for n in range(EACH))

    def keeps_fourth_pe(self):
        return any(self.routes.get((tenant, 255)) for tenant in range(TENANTS))


def join(number, rate=RATE):
    client = connect(f"198.19.1.{number}", [EVPN] + [MEMBERSHIPS] * (number % 2), Client, add_path=number // 2 % 2)
    client.rate = rate
    if client.asks:
        client.ask([own_target(pe, tenant) for pe in (1, 2, 3, 4) for tenant in range(TENANTS)], True)
        client.end_of_rib(MEMBERSHIPS)
    return client


def check(lab):
    assert settle(lab)
    draw, due = random.Random(SEED), [(1, 0)] * TENANTS
    pes = {n: connect(f"198.19.0.{n}", [EVPN], hold=90) for n in (1, 2, 3, 4)}
    crowd = [connect(f"198.19.{2 + n // 250}.{1 + n % 250}", [EVPN], hold=90, buffer=4096) for n in range(CROWD)]
    for it in [*pes.values(), *crowd]:
        it._take = lambda body: None

    def announce(pe, tenant, version, numbers=range(EACH)):
        shared = b"" if tenant in OPTIONAL else target(SHARED_TARGETS[tenant % 4])
        more = attribute(0x80, 4, struct.pack("!I", version)) + attribute(0xC0, 16, target(own_target(pe, tenant)) + shared)
        pes[pe].send(reach(pes[pe], EVPN, macs(pe, tenant, numbers), more))
        while not pes[pe].acknowledged():
            time.sleep(0.0002)

    for tenant in range(TENANTS):
        announce(1, tenant, 0)
        announce(4, tenant, 0, [255])
    clients = {n: join(n, RATE * (n <= 6)) for n in range(1, 9)}
    assert until(lambda: all(it.has(due) for it in clients.values()), 20)
    for it in crowd:
        it.rate = draw.randrange(4000, 20000)
    with open(f"{lab.files}/stratus.toml") as file:
        text = file.read().replace(FAMILIES, f'{FAMILIES}\nexport = "narrow"')

    def reconnect(draw):
        number = draw.choice([5, 6])
        clients[number].hang_up(True)
        clients[number] = join(number)

    def narrow_policy(draw):
        with open(f"{lab.files}/next.toml", "w") as file:
            term = f'{{ match.community = ["1:{draw.randrange(60000)}"], then.action = "reject" }}'
            file.write(f'{text}\n[policy.narrow]\ndefault = "accept"\nterm = [{term}]\n')
        with one_at_a_time:
            apply(lab, file.name)

    def kill(draw):
        with one_at_a_time:
            lab.fault("kill", node := draw.randrange(lab.nodes))
            time.sleep(1)
            lab.fault("restart", node)
            assert settle(lab)

    def upgrade(draw):
        with one_at_a_time:
            lab.fault("upgrade")

    events = {
        "memberships": (1, lambda draw: clients[draw.choice([1, 3, 7])].toggle(draw)),
        "refreshes": (3, lambda draw: clients[draw.choice([1, 2, 4, 8])].refresh(EVPN)),
        "reconnections": (5, reconnect),
        "policies": (4, narrow_policy),
        "kills": (3, kill),
        "upgrades": (8, upgrade),
    }
    one_at_a_time, end, finished = threading.Lock(), time.monotonic() + SECONDS, []

    def repeat(name):
        (seconds, event), draw = events[name], random.Random(f"{SEED} {name}")
        while time.sleep(draw.uniform(0.5, 1.5) * seconds) or time.monotonic() < end:
            event(draw)
        finished.append(name)

    clients[1].refresh(EVPN), clients[2].refresh(EVPN)
    pes[4].send(b"".join(unreach(EVPN, macs(4, tenant, [255])) for tenant in range(TENANTS)))
    threads, version = [background(repeat, name) for name in DO], 0
    while time.monotonic() < end or any(it.is_alive() for it in threads):
        tenant, version = draw.randrange(TENANTS), version + 1
        old = due[tenant][0]
        due[tenant] = (draw.choice([it for it in (1, 2, 3) if it != old]), version)
        announce(due[tenant][0], tenant, version)
        pes[old].send(unreach(EVPN, macs(old, tenant, range(EACH))))
        time.sleep(0.008)
    assert len(finished) == len(DO), "an event could not be carried out"
    faults["clients that kept withdrawn routes all along"] = sum(it.keeps_fourth_pe() for it in clients.values())
    faults["clients without EoRR while MACs moved"] = sum(len(clients[n].refreshes) < 2 for n in (1, 2))
    stopped = time.monotonic()
    is_right = lambda it: it.has(due) and EVPN in it.ends_of_rib and len(it.refreshes) % 2 == 0
    until(lambda: time.sleep(0.3) or all(map(is_right, clients.values())), 30)
    say(f"{version * EACH} moves; waited {time.monotonic() - stopped:.1f} s after the last; EoRRs:", [len(it.refreshes) // 2 for it in clients.values()])
    faults["wrong or unfinished tables"] = sum(not is_right(it) for it in clients.values())
    for it in clients.values():
        it.read_markers()
    ended = [it.ended for it in [*clients.values(), *pes.values(), *crowd] if it.ended]
    return [f"{count} {name}" for name, count in faults.items() if count] + ended


if "upgrades" in DO:
    os.environ.setdefault("STRATUS_SECOND_BIN", STRATUS)
MEMORY = f"[memory]\nbudget_mib = {ENV('BUDGET')}\n" if ENV("BUDGET") else ""
run_lab(check, both_versions(f"{FAMILIES}\nadd_path.send = 2", rest=MEMORY, hold=90), seconds=180)
