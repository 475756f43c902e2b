#!/usr/bin/env python3
"""meetings.py [SEED [NODES [ROUNDS]]]: in each round, something that a peer does, a command and a fault of a node meet
within half a second, under churn and with tables large enough for a sweep or a new import to take a while.

The peers' record is held against P1 to P4 and against what each command answered. Group `shy` must never be sent a route of
the first feed: import marks those, export rejects the mark, and changes rename it. ONLY=word,word,word fixes the draw."""

from speakers import *

SEED, NODES, ROUNDS = (int(it) for it in sys.argv[1:] + ["1", "3", "15"][len(sys.argv) - 1 :])
BLOCKS, FAMILIES = int(os.environ.get("BLOCKS", 600)), (V4, V6, VPN)
SOURCES = ["198.18.1.1", "2001:db8:1:1::2", "198.19.0.3", "198.19.0.4"]
GROUPS = {"plain": 1, "several": 2, "shy": 3, "placed": 4}
FIRST = dict(mark=1, prefer=False, refuse=False, paths=2, east=False, swap=False, med=False, hide=False, renumber=False, trade=False)
draw = random.Random(SEED)


def keys_of(block):
    family = FAMILIES[(0, 0, 1, 2)[block // 2 % 4]]
    name = {V4: lambda n: f"{16 + n % 97}.{n // 97 % 256}.{n // 24832}.0/24", V6: lambda n: f"2400:{n % 997:x}:{n // 997:x}::/48"}
    return [route(family, name.get(family, name[V4])(n), n % 7) for n in range(block * 50, block * 50 + 50)]


KEYS = [keys_of(it) for it in range(BLOCKS)]
# The last source has these blocks throughout, and the others never.
ANCHORED = {key for block in KEYS[::2] for key in block}


def traded(group, trade):
    return {"plain": "placed", "placed": "plain"}.get(group, group) if trade else group


def rules(mark, prefer, refuse, paths, east, swap, med, hide, renumber, trade):
    near, far = (10, 20) if not swap else (20, 10)
    costs = lambda a, b: f'default_cost = 0\ncosts = {{ "198.19.0.3" = {a}, "198.19.0.4" = {b}, "2001:db8:2::c613:3" = {a}, "2001:db8:2::c613:4" = {b} }}\n'
    common = 'hold_time = 9\nfamilies = ["ipv4", "ipv6", "vpnv4"]\n'
    more = {"plain": 'export = "out"', "several": f'export = "out"\nadd_path.send = {paths}', "shy": 'export = "shy"', "placed": 'location = "east"' * east}
    text = f"""# {json.dumps([mark, prefer, refuse, paths, east, swap, med, hide, renumber, trade])}
{ROUTER.replace("[router]", f'[router]{chr(10)}cluster_id = "10.0.0.{1 + renumber}"')}
[igp]
{costs(near, far)}{("[igp.location.east]" + chr(10) + costs(far, near)) * east}
[policy.in]
default = "accept"
[[policy.in.term]]
match = {{ peer = ["{SOURCES[0]}"] }}
then = {{ {'action = "reject"' if refuse else f'add_community = ["65000:{mark}"]'} }}
[[policy.in.term]]
match = {{ peer = ["{SOURCES[1]}"] }}
then = {{ local_pref = {200 if prefer else 100} }}
[policy.out]
default = "accept"
[[policy.out.term]]
match = {{ family = ["ipv6"] }}
then = {{ action = "{"reject" if hide else "accept"}" }}
[[policy.out.term]]
then = {{ med = {1 + med} }}
[policy.shy]
default = "accept"
[[policy.shy.term]]
match = {{ community = ["65000:{mark}"] }}
then = {{ action = "reject" }}
[group.feeds]
role = "ebgp"
import = "in"
graceful_restart = true
passive = true
{common}[group.inside]
role = "client"
export = "none"
passive = true
{common}[policy.none]
"""
    text += "".join(f'[[peer]]\naddress = "{it}"\ngroup = "{"feeds" if n < 2 else "inside"}"\n' for n, it in enumerate(SOURCES))
    for name, n in GROUPS.items():
        text += f'[group.{name}]\nrole = "client"\n{common}{more.get(name, "")}\n[[peer]]\naddress = "198.19.{n}.0/24"\ngroup = "{traded(name, trade)}"\n'
    return text + "# end\n"


def call(address, **options):
    """A router tries again."""
    for _ in range(60):
        try:
            return Speaker(address, FAMILIES, refresh=True, patience=3, **options)
        except OSError as error:
            last = error
            time.sleep(0.25)
    raise last


class Source:
    def __init__(self, index):
        self.index, self.version, self.lock, self.session, self.may_end = index, 0, threading.RLock(), None, False
        self.blocks = range(0, BLOCKS, 2 if index == 3 else 1)
        self.connect()

    def connect(self, restarted=False):
        with self.lock:
            self.session = call(SOURCES[self.index], restart=60 if self.index == 1 else None, restarted=restarted)
            self.held, self.may_end = {}, False
            self.send_table()
            for family in FAMILIES:
                self.session.end_of_rib(family)

    def send_table(self):
        self.session.send(b"".join(self.change(it, True) for it in self.blocks if self.index == 3 or random.random() < 0.7))

    def change(self, block, announce):
        if not announce:
            self.held.pop(block, None)
            return self.session.withdrawal(KEYS[block])
        self.version = self.held[block] = self.version + 1
        tag = attribute(0xC0, 32, struct.pack("!III", 65000, self.index, self.version))
        return self.session.announcement(KEYS[block], tag, (0, 1, 3, 3)[self.index])

    def churn(self):
        if self.lock.acquire(timeout=0.01):
            self.session.send(self.change(random.choice(self.blocks), self.index == 3 or random.random() < 0.6))
            self.lock.release()


class World:
    def __init__(self, lab):
        self.lab, self.rules, self.found, self.floor, self.busy = lab, dict(FIRST), [], {}, False
        self.listeners = {f"198.19.{n}.{host}": name for name, n in GROUPS.items() for host in (1, 2)}
        self.sessions = {it: self.listen(it) for it in self.listeners}
        self.sources = [Source(it) for it in range(4)]

    def listen(self, address):
        return call(address, seen=self.seen, add_path=int(self.listeners[address] == "several"), buffer=65536)

    def seen(self, peer, key, path_id, found):
        is_shy = self.listeners[peer.address] == "shy"
        if not found:
            if not is_shy and key[0] != V6 and key in ANCHORED and list(peer.table.get(key, ())) == [path_id]:
                self.found.append(f"P2: {peer.address} lost its last path to {key}")
            return
        tag = found[32]
        if is_shy and tag[7] == 0:
            self.found.append(f"{peer.address} was leaked {key}")
        if tag < self.floor.get(place := (peer.address, key, tag[7]), b""):
            self.found.append(f"P4: {peer.address} stepped back on {key}, from {self.floor[place].hex()} to {tag.hex()}")
        self.floor[place] = tag

    def wrong(self, address):
        group, it = traded(self.listeners[address], self.rules["trade"]), self.rules
        is_filtered = group in ("plain", "several")
        order = [1, 0] if it["prefer"] else [0, 1]
        order += [3, 2] if it["swap"] != (it["east"] and group == "placed") else [2, 3]
        order = [self.sources[n] for n in order if n or not it["refuse"]]
        table, wrong = self.sessions[address].table, []
        for block, keys in enumerate(KEYS):
            due = [struct.pack("!III", 65000, s.index, s.held[block]) for s in order if block in s.held]
            due = sorted(tag for tag in due[: it["paths"] if group == "several" else 1] if group != "shy" or tag[7])
            med = struct.pack("!I", 1 + it["med"]) if is_filtered and keys[0][0] != V6 else None
            due = [(tag, med, bytes([10, 0, 0, 1 + it["renumber"]]) if tag[7] > 1 else None) for tag in due]
            due *= not (is_filtered and it["hide"] and keys[0][0] == V6)
            for key in keys:
                if (got := sorted([(path[32], path.get(4), path.get(10)) for path in list(table.get(key, {}).values())], key=lambda it: it[0])) != due:
                    wrong.append((key, got, due))
        return wrong

    def churn(self):
        while self.busy:
            random.choice(self.sources).churn()
            time.sleep(0.02)

    def verdict(self):
        for it in self.sources:
            if it.session.ended and it.may_end:
                it.connect()
        everyone = [*self.sessions.values(), *(it.session for it in self.sources)]
        is_right = lambda: any(it.ended for it in everyone) or not any(map(self.wrong, self.listeners))
        if not wait_for(lambda: time.sleep(0.3) or is_right(), 30):
            self.found += [f"P3: {it} has {len(bad)} wrong, such as {bad[0]}" for it in self.listeners if (bad := self.wrong(it))]
        address = random.choice(list(self.listeners))
        listed = self.command(0, "--json", "show", "route", "--to", address).stdout.count("\n")
        if not self.found and listed != (held := sum(map(len, self.sessions[address].table.values()))):
            self.found.append(f"`show route --to {address}` lists {listed} paths, and it holds {held}")
        self.found += [f"P1: {it.address} ended: {it.ended}" for it in everyone if it.ended]
        return self.found[:6] + self.lab.log("panicked|contained a bug")[:2]

    def command(self, node, *words):
        done = self.lab.on(node, "timeout", "40", STRATUS, "--socket", f"{self.lab.files}/n{node}.sock", *words)
        if done.returncode:
            say(f"  n{node}", *words[:2], "->", done.returncode, done.stderr.strip()[:200].replace("\n", " "))
        return done

    def apply(self, node, changes, *flags):
        with open(f"{self.lab.files}/next.toml", "w") as file:
            file.write(re.sub(r"(?s)# \[.*# end\n", lambda _: rules(**{**self.rules, **changes}), self.text))
        return self.command(node, "config", "apply", "--force", *flags, file.name)


def peer_event(world, kind, pause):
    feed, restarter, client, _ = world.sources
    address = draw.choice(list(world.listeners))
    if kind in ("hang-up", "reset", "notify", "restart", "restart-twice"):
        it = feed if kind in ("hang-up", "reset") else restarter
        with it.lock:
            for _ in range(1 + (kind == "restart-twice")):
                if kind == "notify":
                    it.session.send(message(3, bytes([6, 4])))
                it.session.hang_up(reset=kind != "hang-up" and kind != "notify")
                time.sleep(pause)
                it.connect(restarted=kind.startswith("restart"))
    elif kind in ("flap", "flood"):
        with feed.lock:
            for _ in range(1 if kind == "flap" else 4):
                feed.session.send(b"".join(feed.change(it, False) for it in list(feed.held)))
                feed.send_table()
    elif kind == "resend":
        with client.lock:
            for family in FAMILIES:
                client.session.refresh(family, 1)
            client.held = {}
            client.send_table()
            time.sleep(pause)
            for family in FAMILIES:
                client.session.refresh(family, 2)
    elif kind == "rejoin":
        world.sessions[address].hang_up(True)
        time.sleep(0.1)
        world.sessions[address] = world.listen(address)
    elif kind == "refresh":
        for family in FAMILIES:
            world.sessions[address].refresh(family)
    elif kind == "crawl":
        for it in world.sessions.values():
            it.rate = 100_000
        peer_event(world, draw.choice(["rejoin", "refresh", "flap", "reset"]), pause)
        time.sleep(3)
        for it in world.sessions.values():
            it.rate = 0
    elif kind == "stall":
        world.sessions[address].reads = False
        peer_event(world, "flap", pause)
        time.sleep(2)
        world.sessions[address].reads = True


def operate(world, kind, node):
    """Gives a command. Returns what is to be checked and undone once the cluster is whole."""
    old = world.rules
    if kind in ("clear", "disable"):
        it = world.sources[draw.randrange(3)]
        it.lock.acquire()
        session, it.may_end = it.session, True
        done = world.command(node, "peer", kind, SOURCES[it.index])
        if not wait_for(lambda: session.ended, 15 if done.returncode == 0 else 0) and done.returncode == 0:
            world.found.append(f"`peer {kind}` succeeded, and the session goes on")
        if kind == "disable":
            assert wait_for(lambda: any(not world.command(n, "peer", "enable", SOURCES[it.index]).returncode for n in range(NODES)), 20)
        it.lock.release()
        return lambda: None
    flips = {"paths": draw.choice([n for n in (1, 2, 3) if n != old["paths"]]), "mark": old["mark"] + 1}
    changes = {it: flips.get(it, not old[it]) for it in draw.sample(list(FIRST), draw.randint(1, 4))}
    changes["mark"] = old["mark"] + draw.randrange(2)
    # An apply that changes nothing makes no version, so a rollback would undo the change before it.
    changes["mark"] += kind == "rollback" and {**old, **changes} == old
    say("  to", changes)
    done = world.apply(node, changes, *["--confirm-within", "1s"] * (kind == "unconfirmed"))
    due, new = [old], {**old, **changes}
    if done.returncode == 0 and kind == "rollback":
        due = [old, new] if world.command(node, "config", "rollback").returncode else due
    elif done.returncode == 0 and kind == "twice":
        due = [old, new] if world.apply(node, {}).returncode else due
    elif kind != "unconfirmed":
        due = [new] if done.returncode == 0 else [old, new]

    def afterwards():
        def is_due():
            world.rules = dict(zip(FIRST, json.loads(re.search(r"# (\[.*)", world.command(0, "config", "show").stdout)[1])))
            return world.rules in due

        if not wait_for(is_due, 5):
            world.found.append(f"{world.rules} is in force, and not {due}")
        if done.returncode and world.rules != old:
            say("  it is in force all the same")

    return afterwards


def strike(world, kind, node, pause):
    lab = world.lab
    if kind in ("kill", "crash", "pause", "partition"):
        lab.fault(kind, node)
        time.sleep(pause * 2)
        lab.fault(*{"pause": ("resume", node), "partition": ("heal",)}.get(kind, ("restart", node)))
    elif kind == "drain":
        world.command((node + 1) % NODES, "node", "drain", f"n{node}")
        time.sleep(pause)
        assert wait_for(lambda: not world.command((node + 1) % NODES, "node", "undrain", f"n{node}").returncode, 10)
    elif kind == "again":
        for _ in range(3):
            lab.fault("restart", node)
            time.sleep(pause / 2)
    elif kind == "outage":
        lab.fault("lose", 100, "all", "port=nodes")
        time.sleep(pause * 2)
        lab.fault("heal")
    elif kind == "all":
        lab.fault("term-restart", "all")
    elif kind == "cut":
        lab.fault("cut", node, (node + 1) % NODES)
        time.sleep(pause * 2)
        lab.fault("heal")
    else:
        lab.fault(kind, node)


EVENTS = "hang-up reset notify restart restart-twice flap flood resend rejoin refresh stall crawl crawl crawl".split()
COMMANDS = "apply apply apply twice rollback unconfirmed clear disable".split()
FAULTS = "kill crash pause partition restart wipe-restart term-restart drain cut again outage all".split()


def check(lab):
    assert settle(lab)
    world = World(lab)
    world.text = open(f"{lab.files}/stratus.toml").read()
    for turn in range(ROUNDS):
        if found := world.verdict():
            break
        only = os.environ.get("ONLY", ",,").split(",")
        event, command, fault = (fixed or draw.choice(kinds) for fixed, kinds in zip(only, (EVENTS, COMMANDS, FAULTS)))
        victim, asked, delays = draw.randrange(NODES), draw.randrange(NODES), [draw.random() ** 2 / 2 for _ in range(3)]
        say(f"round {turn}: {event}, {command} on n{asked}, {fault} of n{victim}, after", *(f"{it:.2f}" for it in delays))
        actions = [(peer_event, event, draw.random() ** 2), (operate, command, asked), (strike, fault, victim, draw.random())]
        results, world.busy = {}, True

        def act(delay, action, *arguments):
            time.sleep(delay)
            results[action] = action(world, *arguments)

        churner = background(world.churn)
        for it in [background(act, delay, *action) for delay, action in zip(delays, actions)]:
            it.join()
        if len(results) < 3 or not settle(lab):
            return [f"a peer or a command did not get through, or the cluster does not settle: {cluster(lab) and cluster(lab)['settled']}"]
        results[operate]()
        world.busy = False
        churner.join()
    else:
        found = world.verdict() or lab.unfinished_change()
    return found


if __name__ == "__main__":
    run_lab(check, rules(**FIRST), nodes=NODES)
