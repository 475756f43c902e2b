#!/usr/bin/env python3
"""placed_peers_at_random.py SEED: peers that are placed by update group are added, removed, regrouped and rolled back. Its number names no bug.

Each edit runs beside a fault or a hand-over. The peers have both IP versions, graceful restart, BFD and a key chain, and each has a route of its own.
After each round, no session but a removed one has ended, every table is right, and the commands find each peer.

RACKS=3: `routed` steering. ROUNDS=N, FAULTS="upgrade kill".
STRATUS_SECOND_BIN=PROGRAM: the other side of the hand-overs. With an earlier release on either side there is no chain.
"""

import contextlib
import os
import pathlib
import random
import re
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from common import ROUTER, SERVICE, STRATUS, wait_for
from operating import cli, fetch, said
from restarts import UP, Bfd, capabilities, keys
from speakers import SERVICE6, V4, Load, Speaker, run_lab, say, sign

GROUPS, RACKS = 20, int(os.environ.get("RACKS", "0"))
IS_ONE_RELEASE = os.environ.setdefault("STRATUS_SECOND_BIN", STRATUS or "") == STRATUS
FAULTS = os.environ.get("FAULTS", "kill kill pause partition drain upgrade upgrade").split()
ADDRESSES = [f"2001:db8:1::2:{n + 1:x}" if n % 3 == 0 else f"198.19.2.{n + 1}" for n in range(80)]
FIRST = {it: n % GROUPS for n, it in enumerate(ADDRESSES[:40])}
draw = random.Random(int(sys.argv[1]) if sys.argv[1:] else 0)


def text():
    signing = 'key_chain = "all"' if IS_ONE_RELEASE else 'password = "hunter1"'
    groups = (
        f'[group.g{n}]\nrole = "client"\nhold_time = 30\nexport = "p{n}"\ngraceful_restart = true\nbfd.enabled = true\n{signing}\n'
        f'[policy.p{n}]\ndefault = "accept"\nterm = [{{ match.community = ["9:{n}"], then.action = "reject" }}]\n'
        for n in range(GROUPS)
    )
    chain = '[key_chain.all]\nkey.1.password = "hunter1"\nkey.2.password = "hunter2"\n' * IS_ONE_RELEASE
    source = '[group.outside]\nrole = "ebgp"\nhold_time = 30\nimport = "any"\n[[peer]]\naddress = "198.18.1.1"\ngroup = "outside"\n'
    return ROUTER + "".join(groups) + chain + source + "".join(map(entry, FIRST.items()))


def entry(peer):
    return '\n[[peer]]\naddress = "{}"\ngroup = "g{}"\n'.format(*peer)


def own_route(address):
    return keys(1, 5000 + ADDRESSES.index(address))[0]


class Search:
    def __init__(self, lab):
        self.lab, self.side, self.pool = lab, 0, ThreadPoolExecutor(50)
        self.configured, self.peers, self.stale, self.bfd = dict(FIRST), {}, set(), {}
        self.load = Load(["198.18.1.1"], [], families=(V4,), prefixes=100, rate=20, hold=30)
        self.avoided, self.failures = None, []
        list(self.pool.map(self.connect, FIRST))
        self.bfd = {it: Bfd(it, interval=0.5, multiplier=20) for it in draw.sample(list(FIRST), 4)}

    def nodes(self):
        return range(self.side * self.lab.nodes, (self.side + 1) * self.lab.nodes)

    def run(self, *words, prepare=lambda: None):
        """A command that fails is repeated, as an operator would."""
        for _ in range(40):
            prepare()
            done = cli(self.lab, *words, node=draw.choice([it for it in self.nodes() if it != self.avoided]))
            if not done.returncode:
                return done.stdout
            say("   ", *words[:3], said(done)[:200])
            time.sleep(0.5)
        raise OSError(said(done))

    def connect(self, address):
        for _ in range(25):
            with contextlib.suppress(OSError):
                more = capabilities(restart=600, r_bit=address in self.stale)
                peer = Speaker(address, (V4,), hold=30, password="hunter1", seen=self.load._seen, more=more, patience=2)
                peer.send(peer.announcement([own_route(address)]))
                peer.end_of_rib(V4)
                self.peers[address] = peer
                return self.stale.discard(address)
            time.sleep(0.1)
        self.failures.append(f"{address} cannot connect")

    def configure(self, wanted):
        added = {it: group for it, group in wanted.items() if self.configured.get(it) != group}
        removed = [it for it in self.configured if it not in wanted]
        file = pathlib.Path(self.lab.files, "edit.toml")

        def edit_shown():
            shown = self.run("config", "show")
            kept = [entry(it) for it in self.configured.items() if it in wanted.items()]
            assert all(it in shown for it in kept), "an edit is lost"
            shown = re.sub(entry(("[^\"]+", r"\d+")).replace("[[peer]]", r"\[\[peer]]"), "", shown) + "".join(map(entry, wanted.items()))
            file.write_text(shown if IS_ONE_RELEASE else shown.replace("<hidden>", "hunter1"))

        if IS_ONE_RELEASE and draw.random() < 0.7:
            file.write_text("".join(map(entry, added.items())))
            self.run(*["peer", "add", "--from", file] if added else ["peer", "remove", *removed])
        else:
            self.run("config", "apply", "--force", file, prepare=edit_shown)
        self.configured = wanted

    def forget(self, addresses):
        for address in addresses:
            self.stale.discard(address)
            if (peer := self.peers.pop(address, None)) and not wait_for(lambda peer=peer: peer.ended, 25):
                self.failures.append(f"{address} was removed, and its session goes on")

    def some(self, addresses, most=4):
        addresses = [it for it in addresses if it not in self.bfd]
        return draw.sample(addresses, min(len(addresses), draw.randint(1, most)))

    def add(self):
        """The peers are already calling."""
        new = self.some([it for it in ADDRESSES if it not in self.configured], 6)
        calls = [self.pool.submit(self.connect, it) for it in new]
        time.sleep(draw.random())
        self.configure(self.configured | {it: draw.randrange(GROUPS) for it in new})
        [it.result() for it in calls]

    def remove(self):
        gone = self.some([*self.stale, *self.peers][: draw.choice([4, 80])])
        self.configure({it: group for it, group in self.configured.items() if it not in gone})
        self.forget(gone)
        return gone

    def remove_and_roll_back(self):
        before, version = self.configured, self.run("config", "history", "--json")
        gone = self.remove()
        self.run("config", "rollback", str(max(map(int, re.findall(r'"version": (\d+)', version)))))
        self.configured = before
        list(self.pool.map(self.connect, gone))

    def regroup(self):
        moved = self.some(self.configured, 20)
        self.configure(self.configured | {it: (self.configured[it] + draw.randrange(1, GROUPS)) % GROUPS for it in moved})

    def restart(self):
        """Those that are away return, and others go."""
        back, going = list(self.stale), self.some(self.peers)
        for address in going:
            self.peers.pop(address).hang_up()
        list(self.pool.map(self.connect, back))
        self.stale.update(going)

    def change_keys(self):
        for address, peer in self.peers.items() if IS_ONE_RELEASE else ():
            sign(peer.socket, SERVICE6 if ":" in address else SERVICE, draw.choice(["hunter1", "hunter2"]))

    def strike(self, kind, node, delay):
        time.sleep(delay)
        if kind == "upgrade":
            self.lab.fault("upgrade")
            self.side ^= 1
        elif kind != "none" and self.side:
            pid = int(self.lab.pids()[node])
            os.kill(pid, signal.SIGSTOP)
            time.sleep(1.5)
            os.kill(pid, signal.SIGCONT)
        elif kind != "none":
            self.lab.fault(kind, node)
            time.sleep(1.5)
            self.lab.fault(*{"kill": ("restart", node), "pause": ("resume", node), "partition": ("heal",), "drain": ("undrain", node)}[kind])

    def round(self):
        act = draw.choice([self.add, self.add, self.remove, self.remove_and_roll_back, self.regroup, self.restart, self.change_keys])
        kind = draw.choice(FAULTS)
        self.avoided = draw.choice(self.nodes())
        say(act.__name__, "beside", kind, self.avoided)
        self.load.start()
        if kind == "upgrade" and act == self.remove_and_roll_back:
            act = self.remove
        fault = self.pool.submit(self.strike, kind, self.avoided, draw.random() * 0.4)
        time.sleep(draw.random() * (1.5 if kind == "upgrade" else 0.5))
        act()
        fault.result()
        self.run("wait", "--redundant", "--timeout", "60s")
        self.avoided, self.load.listeners = None, list(self.peers.values())
        self.failures += self.load.verdict()
        self.check()

    def check(self):
        due = {own_route(it) for it in [*self.peers, *self.stale]}
        differs = lambda address, peer: (set(peer.table) - set(self.load.keys)) ^ (due - {own_route(address)})
        if not wait_for(lambda: time.sleep(0.1) or not any(differs(*it) for it in self.peers.items()), 30):
            self.failures.append(f"the clients' own routes are wrong: {[(it[0], differs(*it)) for it in self.peers.items() if differs(*it)][:3]}")
        node = draw.choice(self.nodes())
        listed = {it["address"]: it for it in fetch(self.lab, "/v1/peers", node)["peers"]}
        up = {address for address, it in listed.items() if (it.get("session") or {}).get("state") == "established"}
        if up != {*self.peers, "198.18.1.1"}:
            self.failures.append(f"the list of peers is wrong about {up ^ {*self.peers, '198.18.1.1'}}")
        for address in draw.sample(list(self.peers), 3) + list(self.stale)[:1]:
            if len(self.run("--json", "show", "route", "--from", address).splitlines()) != 1:
                self.failures.append(f"`show route --from {address}` is wrong")
            if address in self.peers and len(self.run("--json", "show", "route", "--to", address).splitlines()) != len(self.peers[address].table):
                self.failures.append(f"`show route --to {address}` is wrong")
            if fetch(self.lab, f"/v1/peers/{address}", node)["owner"] != listed[address]["owner"]:
                self.failures.append(f"{address} has two owners")
            self.run("why", "16.0.0.0/24", address)
        self.failures += [f"BFD with {it}: {bfd.state} {bfd.downs}" for it, bfd in self.bfd.items() if bfd.downs or not wait_for(lambda bfd=bfd: bfd.state == UP, 10)]
        self.failures += self.lab.log("panic|ERROR|hunter")[:3]


def check(lab):
    os.environ["XDG_STATE_HOME"] = f"{lab.files}/notes"
    search = Search(lab)
    for _ in range(int(os.environ.get("ROUNDS", "15"))):
        search.round()
        if search.failures:
            break
    return search.failures


run_lab(check, text(), nodes=4, flags=["--racks", RACKS] * bool(RACKS))
