#!/usr/bin/env python3
"""sleepers.py [SEED [NODES [SECONDS]]]: clients stop reading for up to a minute and a half, crawl, refresh and reconnect, while
nodes fail, export policy changes, and a feed withdraws so many prefixes that the least budget cannot remember them all.

Each client holds only some 10,000 routes, so none may be closed (P1, P6), and each must end with the right table (P3).
A client calls again only if it was reset before any of its OPEN had been acknowledged, while a node left or returned (P1).
WITHOUT=faults,policy,refresh,rejoin,crawl leaves those out."""

from speakers import *

SEED, NODES, SECONDS = (int(it) for it in sys.argv[1:] + ["1", "3", "150"][len(sys.argv) - 1 :])
WITHOUT = os.environ.get("WITHOUT", "").split(",")
BLOCK, BLOCKS_PER_S, LIVE, PATIENCE = 300, 40, 30, 15
GROUP = 'export = "out"\nadd_path.send = 2'
POLICY = '[memory]\nbudget_mib = 256\n[policy.out]\ndefault = "accept"\n[[policy.out.term]]\nthen = { med = 0 }\n'


def block(n):
    return [(V4, b"\x20" + struct.pack("!I", (16 << 24) + (n * BLOCK + it) * 4099 % (1 << 30))) for it in range(BLOCK)]


def check(lab):
    feeds, held, found = [Speaker(f"198.18.1.{it}", [V4]) for it in (1, 2)], [{}, {}], []
    join = lambda n, patience=PATIENCE: Speaker(f"198.19.{n}.1", [V4], buffer=16384, refresh=True, add_path=n % 3 == 0, patience=patience)
    clients, end, med = [join(n) for n in range(12)], time.monotonic() + SECONDS, [0]
    is_on = lambda: time.monotonic() < end and not found
    calm_since = [0]

    def rejoin(n):
        due = time.monotonic() + PATIENCE
        while True:
            began = time.monotonic()
            try:
                return join(n, due - began)
            except (ResetBeforeOpen, ConnectionResetError) as error:
                if calm_since[0] < began or time.monotonic() >= due:
                    raise
                say(clients[n].address, "calls again after:", error)

    def churn(draw):
        """The first feed has ever new prefixes. The second brings back some of any age, and keeps them for a while."""
        began, n = time.monotonic(), 0
        while is_on():
            n += 1
            tag = attribute(0xC0, 32, struct.pack("!III", 65000, 0, n))
            changes = [(0, n, True)] + [(0, n - LIVE, False)] * (n > LIVE)
            if n % 8 == 0:
                changes += [(1, max(0, n - int(draw.random() ** 2 * n)), True), (1, draw.choice([*held[1], n]), draw.random() < 0.5)]
                changes += [(1, draw.choice(list(held[1])), False)] if len(held[1]) > 12 else []
            for index, number, is_announced in changes:
                feed = feeds[index]
                feed.send(feed.announcement(block(number), tag, index) if is_announced else feed.withdrawal(block(number)))
                held[index].update({number: tag[3:]}) if is_announced else held[index].pop(number, None)
            time.sleep(max(0, began + n / BLOCKS_PER_S - time.monotonic()))

    def nap(seconds):
        wait_for(lambda: time.sleep(0.1) or not is_on(), seconds)

    def behave(n, draw):
        nap(draw.random() * 10)
        while is_on():
            kind = draw.choice([it for it in ("sleep", "sleep", "refresh", "rejoin", "crawl") if it not in WITHOUT])
            say(clients[n].address, kind)
            if kind == "rejoin" and not clients[n].ended:
                clients[n].hang_up(True)
                # The reset leaves only when its reader closes the socket.
                assert wait_for(lambda: clients[n].socket.fileno() < 0, PATIENCE)
                time.sleep(0.2)
                clients[n] = rejoin(n)
            if kind == "refresh":
                clients[n].refresh(V4)
            clients[n].reads, clients[n].rate = kind == "crawl", draw.choice([2000, 20_000])
            nap(draw.uniform(20, 90))
            clients[n].reads, clients[n].rate = True, draw.choice([0, 50_000])
            nap(draw.random() * 3)
        clients[n].rate = 0

    def upset(draw):
        while nap(draw.uniform(3, 12)) or is_on():
            kind, node = draw.choice(["kill", "kill", "pause", "drain", "partition", "policy", "policy"]), draw.randrange(NODES)
            if (kind if kind == "policy" else "faults") in WITHOUT:
                continue
            say(kind, node, lab.memory_mib())
            if kind == "policy":
                med[0] += 1
                with open(f"{lab.files}/next.toml", "w") as file:
                    file.write(open(f"{lab.files}/stratus.toml").read().replace("med = 0", f"med = {med[0]}"))
                done = lab.on(node, STRATUS, "--socket", f"{lab.files}/n{node}.sock", "config", "apply", "--force", file.name)
                found.extend([f"a change was refused: {done.stderr}"] * bool(done.returncode))
            else:
                calm_since[0] = float("inf")
                lab.fault(kind, node)
                time.sleep(draw.random() * 4)
                lab.fault(*{"kill": ("restart", node), "pause": ("resume", node), "drain": ("undrain", node), "partition": ("heal",)}[kind])
            found.extend(["the cluster does not settle"] * (not settle(lab)))
            calm_since[0] = min(calm_since[0], time.monotonic())

    def wrong(client):
        due = {}
        for index in (0, 1):
            for number, tag in list(held[index].items()):
                for key in block(number):
                    due.setdefault(key, []).append((tag, struct.pack("!I", med[0])))
        got = {key: sorted((it[32], it.get(4)) for it in list(paths.values())) for key, paths in list(client.table.items())}
        return [key for key in {*due, *got} if sorted(due.get(key, [])[: 1 + client.add_path]) != got.get(key, [])]

    draws = (random.Random(SEED * 100 + it) for it in range(100))
    threads = [background(churn, next(draws)), background(upset, next(draws))] + [background(behave, n, next(draws)) for n in range(1, 12)]
    for it in threads:
        it.join()
    alive = lambda: [it for it in clients if not it.ended]
    if not wait_for(lambda: time.sleep(1) or not any(map(wrong, alive())), 30):
        found += [f"P3: {it.address} has {len(bad)} wrong, such as {bad[0]}: {it.table.get(bad[0])}" for it in alive() if (bad := wrong(it))]
    print(*lab.log("session ended|held down|giv|panicked")[:40], sep="\n")
    return found + [f"P1: {it.address} ended: {it.ended}" for it in feeds + clients if it.ended]


run_lab(check, config(GROUP, rest=POLICY), nodes=NODES)
