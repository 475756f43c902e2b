#!/usr/bin/env python3
"""Many update groups that differ only in `client_to_client` and `local_as`, against a model: `mergers_at_random.py [SEED [ROUNDS]]`.

Routes churn while clients stop reading, the keys change, own routes come and go, and nodes die. Every announcement must be right
under the keys before the round or after it. Then every table must be the model's, and `why` must agree with it.
"""

import os
import pathlib
import random
import re
import struct
import sys
import time

from common import ROUTER, attribute, background, update, wait_for
from operating import cli, said
from speakers import V4, Speaker, route, run_lab, say, settle

SEED, ROUNDS = (int(it) for it in [*sys.argv[1:], *("1", "8")[len(sys.argv) - 1 :]])
OURS, OLD, OTHER, DEPTH, OWN = 65000, 64999, 4_200_000_000, 3, "own"
NAMES = [f"16.{n // 200}.{n % 200}.0/24" for n in range(int(os.environ.get("PREFIXES", "300")))]
KEYS = {route(V4, it): it for it in NAMES}
POLICIES = """
[policy.low]
default = "reject"
term = [{ match.prefix = ["16.0.0.0/16 le 24"], then.action = "accept" }]
[policy.longer]
default = "accept"
term = [{ then.prepend = 2 }]
"""


class Member:
    """A peer with a group of its own."""

    def __init__(self, number, role, policy, add_path, cluster=None, local_as=None):
        self.role, self.policy, self.add_path, self.cluster, self.local_as = role, policy, add_path, cluster, local_as
        self.is_outside = role == "ebgp"
        self.name, self.address = f"g{number}", f"198.18.1.{number}" if self.is_outside else f"198.19.0.{number}"
        self.asn = 64000 + number if self.is_outside else local_as or OURS
        self.switches = [("client_to_client", cluster)] * bool(cluster)
        self.switches += [("no_prepend", self.name), ("replace_as", self.name)] * bool(self.is_outside and local_as)

    def text(self):
        lines = [f"[group.{self.name}]", f'role = "{self.role}"', 'import = "any"', f'export = "{self.policy}"', "passive = true"]
        lines += [f"add_path.send = {DEPTH}"] * self.add_path + [f'cluster_id = "{self.cluster}"'] * bool(self.cluster)
        lines += [f"local_as = {self.local_as}"] * bool(self.local_as) + ["dual_as = true"] * (self.asn == OLD and self.add_path)
        lines += [f"{key} = {str(KEYS_AT_FIRST[key, of]).lower()} # {of}" for key, of in self.switches]
        return "\n".join([*lines, "[[peer]]", f'address = "{self.address}"', f'group = "{self.name}"', f"asn = {self.asn}" * self.is_outside, ""])


KINDS = [("client", policy, add_path, f"9.9.9.{cluster}", OLD if cluster == 2 else None)
         for cluster in (1, 2, 3) for policy in ("any", "low", "longer") for add_path in (False, True)]  # fmt: skip
KINDS += [("non-client", "any", add_path, None, OLD if add_path else None) for add_path in (False, True)]
KINDS += [("ebgp", policy, add_path, None, local_as)
          for local_as in (None, OLD, OLD, OTHER) for policy, add_path in (("any", False), ("longer", False), ("low", True))]  # fmt: skip
MEMBERS = [Member(n + 1, *it) for n, it in enumerate(KINDS)]
draw = random.Random(SEED)
KEYS_AT_FIRST = {it: draw.random() < 0.5 for member in MEMBERS for it in member.switches}
# The first is the best. Its paths are the shortest, also with `local_as` in front.
SOURCES = [MEMBERS[n] for n in (0, 3, 6, 13, 18, 20, 23, 29)]
draw.shuffle(SOURCES)


def imported(source, path, keys):
    """The path as it is stored, or None if it has looped."""
    local_as = source.local_as if source.is_outside else None
    return None if OURS in path or local_as in path else (local_as,) * bool(local_as and not keys["no_prepend", source.name]) + path


def exported(member, key, source, path, keys):
    if source is member or member.policy == "low" and key[1][2]:
        return None
    is_alike = source != OWN and source.role == member.role != "ebgp"
    if is_alike and (member.role == "non-client" or source.cluster == member.cluster and not keys["client_to_client", member.cluster]):
        return None
    local_as = member.local_as if member.is_outside else None
    inner = local_as if local_as and keys["replace_as", member.name] else OURS
    return (local_as,) * (local_as not in (None, inner)) + (inner,) * (member.is_outside + 2 * (member.policy == "longer")) + path


def path_of(found):
    return struct.unpack(f"!{len(found[2]) // 4}I", found[2][2:]) if found[2] else ()


def check(lab):
    for name in "STRATUS_NO_WAIT", "STRATUS_ALLOW_LOSS":
        del os.environ[name]
    os.environ["XDG_STATE_HOME"] = f"{lab.files}/notes"
    keys, failures, held, own, sent = dict(KEYS_AT_FIRST), [], {it: {} for it in SOURCES}, set(), []
    allowed, by_address = [dict(keys)], {it.address: it for it in MEMBERS}

    def seen(peer, key, _, found):
        if found and 32 in found:
            source, path = sent[struct.unpack("!III", found[32])[2]]
            stored = [(imported(source, path, it), it) for it in allowed]
            due = [exported(by_address[peer.address], key, source, path, it) for path, it in stored if path]
            if path_of(found) not in due:
                failures.append(f"{peer.address} was sent {KEYS[key]} of {source.address} with {path_of(found)}, and not {due}")

    def change(source):
        some = draw.sample(list(KEYS), draw.choice([1, 1, 5, 40]))
        if draw.random() < 0.6:
            for key in some:
                held[source].pop(key, None)
            return peers[source].send(peers[source].withdrawal(some))
        path = (source.asn if source.is_outside else 7,) + (8,) * 2 * SOURCES.index(source) + (draw.choice([9] * 8 + [OURS, OLD, OTHER]),)
        sent.append((source, path))
        held[source].update(dict.fromkeys(some, len(sent) - 1))
        common = attribute(0x40, 1, b"\0") + attribute(0x40, 2, struct.pack(f"!BB{len(path)}I", 2, len(path), *path))
        common += attribute(0x40, 3, peers[source].id) + attribute(0x40, 5, struct.pack("!I", 100)) * (not source.is_outside)
        common += attribute(0xC0, 32, struct.pack("!III", 1, 1, len(sent) - 1)) + attribute(0xC0, 200, bytes(draw.choice([0, 1500])))
        return peers[source].send(update(common, b"".join(it[1] for it in some)))

    def model():
        tables = {it: {} for it in MEMBERS}
        for key in KEYS:
            paths = [(it, imported(*sent[held[it][key]], keys), held[it][key]) for it in SOURCES if key in held[it]]
            paths = [(OWN, (), None)] * (key in own) + [it for it in paths if it[1]]
            for member, table in tables.items():
                taken = paths[: DEPTH if member.add_path else 1]
                due = {(exported(member, key, source, path, keys), version) for source, path, version in taken}
                table[key] = {it for it in due if it[0] is not None}
        return tables

    def differences(tables):
        for member, table in tables.items():
            for key, due in table.items():
                paths = list(peers[member].table.get(key, {}).values())
                has = [(path_of(it), struct.unpack("!III", it[32])[2] if 32 in it else None) for it in paths]
                if set(has) != due or len(has) != len(due):
                    yield f"{member.address} has {has} for {KEYS[key]}, and not {due}"

    def run(*words):
        done = cli(lab, *words)
        failures.extend([f"{words}: {said(done)}"] * bool(done.returncode))
        return done.stdout

    def flip(switches, victim):
        text = run("config", "show")
        for key, of in switches:
            keys[key, of] ^= True
            text = re.sub(rf"{key} = \w+ # {of}\n", f"{key} = {str(keys[key, of]).lower()} # {of}\n", text)
        allowed.append(dict(keys))
        (file := pathlib.Path(lab.files, "shown.toml")).write_text(text)
        preview = run("config", "diff", file)
        # A node that dies just then cannot count its routes, and the preview says so.
        warnings = [it for it in preview.splitlines() if it.startswith(("Resets", "May end", "No session now"))]
        say("the preview warns:", warnings[0]) if warnings else None
        failures.extend(it for it in warnings if not (victim and "could not be counted just now" in it))
        run("config", "apply", "--force", "--allow-loss", file)

    def churn():
        while is_churning:
            for _ in range(10):
                change(draw.choice(SOURCES))
            time.sleep(0.1)

    peers = {it: Speaker(it.address, [V4], 90, add_path=int(it.add_path), seen=seen, buffer=4096, asn=it.asn, patience=30) for it in MEMBERS}
    for it in peers.values():
        it.end_of_rib(V4)
    plan = random.Random(-SEED - 1)
    for number in range(ROUNDS):
        for it in plan.sample(MEMBERS, plan.choice([0, 4, 16])):
            peers[it].reads = False
        is_churning = True
        churner = background(churn)
        time.sleep(1)
        key = plan.choice(list(KEYS))
        run("route", "add", KEYS[key], "--next-hop", "192.0.2.1")
        own.add(key)
        if len(own) > 2:
            own.remove(key := plan.choice(sorted(own)))
            run("route", "remove", KEYS[key])
        victim = plan.choice([None, None, 1, 2])
        if victim:
            background(lambda node, delay: time.sleep(delay) or lab.fault("kill", node), victim, plan.random())
        flip([it for it in keys if plan.random() < 0.4], victim)
        time.sleep(1.5)
        is_churning = False
        for it in peers.values():
            it.reads = True
        churner.join()
        tables = model()
        wait_for(lambda tables=tables: time.sleep(0.3) or not any(differences(tables)), 60)
        failures += [*differences(tables), *(f"{it.address}: {it.ended}" for it in peers.values() if it.ended)]
        del allowed[:-1]
        for member, key in ((plan.choice(MEMBERS), plan.choice([*own, *plan.sample(list(KEYS), 8)])) for _ in range(20)):
            answer = run("why", KEYS[key], member.address)
            if (" is sent to " in answer) != bool(tables[member][key]):
                failures.append(f"{member.address} has {tables[member][key]}, but: {answer[:300]}")
        if victim:
            lab.fault("restart", victim)
            assert settle(lab)
        say(f"round {number}: {sum(it.updates for it in peers.values())} UPDATEs, {len(failures)} failures")
        if failures:
            break
    return failures[:8] + lab.log("ERROR|panic")[:3]


run_lab(check, ROUTER + POLICIES + "".join(it.text() for it in MEMBERS))
