#!/usr/bin/env python3
"""Nodes have 256 MiB, and routes take about two thirds of their share, with some churn. 240 clients with export policies of their own connect,
twenty a second, and each stops acknowledging in mid-table. Then 240 more do the same, a hundred a second (RATE).

No node may take more than its budget (P6, and `budget_mib`: "the most that a node takes").
CONTROL=1: the first 240 stop reading too, but their TCP still answers. FIRST_RATE is how many of those connect in a second."""

from shares import *

ENV, HOLD, BUDGET = os.environ.get, 90, 256
FIRST, SECOND = ([f"198.19.{block}.{n + 1}" for n in range(240)] for block in (1, 2))
GROUPS = "".join(
    f'[policy.out{n}]\ndefault = "accept"\nterm = [{{ then = {{ med = {n} }} }}]\n'
    f'[group.own{n}]\nrole = "client"\nhold_time = {HOLD}\nexport = "out{n}"\n[[peer]]\naddress = "{address}"\ngroup = "own{n}"\n'
    for n, address in enumerate(FIRST + SECOND)
)


def deafen(peer):
    """Gives its socket a filter that drops every packet."""
    drop = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    peer.socket.setsockopt(socket.SOL_SOCKET, 26, struct.pack("HL", 1, ctypes.addressof(drop)))


def check(lab):
    feeds = long, plain, churning = [Speaker(f"198.18.1.{n}", [V4], hold=HOLD) for n in (1, 2, 3)]
    communities = lambda n, m=0: attribute(0xC0, 8, b"".join(struct.pack("!HH", n, m + it) for it in range(200)))
    long.send(b"".join(long.announcement(keys(n * 37, 1), communities(n)) for n in range(19_500)))
    plain.send(table(plain, 2_000_000, 100_000))
    say("loaded:", rest(lab))
    rounds = [b"".join(churning.announcement(keys(3_000_000 + n % 5 * 100 + it, 1), communities(n, it)) for it in range(100)) for n in range(201)]

    def churn():
        for it in 50 * rounds:
            churning.send(it)
            time.sleep(0.03)

    def connect(addresses, rate, stop):
        def one(address):
            try:
                it = Speaker(address, [V4], hold=HOLD, buffer=65536)
                time.sleep(0.04)
                stop(it)
            except OSError:
                pass

        for address in addresses:
            background(one, address)
            time.sleep(1 / rate)

    def show(when):
        held = sum(it["held_down_peers"] for it in stats(lab))
        say(f"{when}: shares are {percents(lab)}% full, {held} peers are held down, peak MiB {lab.memory_mib('VmHWM')}")

    background(churn)
    time.sleep(8)
    show("before")
    Speaker._take = lambda self, body: None
    connect(FIRST, float(ENV("FIRST_RATE", 20)), (lambda it: setattr(it, "reads", False)) if CONTROL else deafen)
    background(show, "after the first 240")
    connect(SECOND, float(ENV("RATE", 100)), deafen)
    for _ in range(3):
        time.sleep(2)
        show("after the rest")
    peak = lab.memory_mib("VmHWM")
    lost = [f"{it.address} lost its session: {it.ended}" for it in feeds if it.ended]
    return lost + [f"the nodes took {peak} MiB, with a budget of {BUDGET}"] * (max(peak) > BUDGET)


run_lab(check, config(rest=GROUPS + SMALL).replace("hold_time = 9\n", f"hold_time = {HOLD}\n"), seconds=120)
