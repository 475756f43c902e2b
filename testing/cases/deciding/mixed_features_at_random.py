#!/usr/bin/env python3
"""`mixed_features_at_random.py SEED [ROUNDS]`: features that are tested one by one elsewhere, mixed, against a model.

The seed draws about 15 peers in seven families, with accept-own, AIGP, long-lived stale routes, ROAs, configured and
learned IGP costs, locations, RT-constrain, default routes, ADD-PATH, attribute filters, and import and export policy.
A round mixes some of ACTIONS, one of which is a fault, and then previews and applies a change. These are checked:

  B1, G16, B4  no session ends, no message is a repeat or a needless withdrawal, and no source's version goes back
  B5           a node that is cut off sends no route from after the cut
  B3, G15      30 s after the input, each table equals the model's, and every End-of-RIB and refresh has come
  C7, G9       a prefix without input is only sent as the old or new configuration, ROAs and costs have it, with no gap;
               nor has one a gap that is handed from peer to peer
  A6, A10      `show route --all`, `show route --to` and `why` agree with the model and the wire
  C9           each peer gains, loses and sees changed as many prefixes as `config diff` has foretold
  R6           a second cluster that is given only the final inputs sends the same tables

How it has been seen to fail: SPOIL=input|gap|answer|diff|afresh falsifies one side of B3, G9, A6, C9 or R6.
Release 0.2.0 fails seed 1, by bug 1029.

DO and WITHOUT choose among ACTIONS, and FAULTS among those and `restart-all`, by SIGTERM.
NODES (3), SIZE (1, times 90 prefixes), PAD (600 bytes), PATH_IDS (2), MORE_PEERS (0),
CHANGES (1 a round), STRIKES (0.2 of them meet a fault) and WHY (3 questions a peer) make it heavier. With 7 nodes, all
three copies of a session die in each round. VERBOSE=NAME keeps a failure's configurations as NAME.old.toml and .new.toml.
"""

import collections
import copy
import ctypes
import heapq
import ipaddress
import itertools
import json
import os
import pathlib
import pickle
import random
import re
import socket
import struct
import sys
import tempfile
import threading
import time
import urllib.parse

import record
from asking import fetch, lines
from common import background, wait_for
from connectors import Producer, tlv
from record import (
    EVPN,
    LU,
    NAME,
    NO_ADVERTISE,
    NO_EXPORT,
    NO_LLGR,
    OWN,
    RTC,
    STALE,
    V4,
    V6,
    VPN,
    VPN6,
    A,
    add,
    brief,
    ip,
    now,
    rt,
    show,
)
from speakers import number, run_lab, say, settle

ENV = os.environ.get
SEED, ROUNDS = int(sys.argv[1]), int((sys.argv[2:] or [2])[0])
dice = random.Random(SEED)
NODES, SIZE, PAD = int(ENV("NODES", "3")), int(ENV("SIZE", "1")), int(ENV("PAD", "600"))
PATH_IDS, MORE_PEERS = int(ENV("PATH_IDS", "2")), int(ENV("MORE_PEERS", "0"))
ACTIONS = ["routes", "members", "roas", "igp", "change", "leave", "refresh", "stall", "fault", "reset", "storm", "resend", "relay"]
DO = [it for it in ENV("DO", " ".join(ACTIONS)).split() if it not in ENV("WITHOUT", "").split()]
FAULTS = {"kill": "restart", "crash": "restart", "pause": "resume", "partition": "heal", "drain": "undrain", "term": "restart", "cut": "heal", "delay": "heal"}
SPOIL = ENV("SPOIL")
FAMILIES = [V4, V6, VPN, VPN6, LU, EVPN]
LONG_LIVED = [it for it in FAMILIES + [RTC] if dice.random() < 0.8] or [V4]
ROUTERS, TARGETS, ORIGINS = range(1, 7), range(1, 5), [7, 8, 64600]
HOPS = [f"10.255.0.{it}" for it in ROUTERS] + ["10.9.9.1", "10.9.9.2"]
KEYS = {
    V4: [record.key(V4, f"{16 + n % 4}.{n // 4 % 3}.{n // 12}.0/24") for n in range(24 * SIZE)] + [record.key(V4, it) for it in ("0.0.0.0/0", "16.0.0.0/8")],
    V6: [record.key(V6, f"2400:{n % 3}:{n}::/48") for n in range(8 * SIZE)] + [record.key(V6, "::/0")],
    VPN: [record.key(VPN, f"{16 + n % 4}.0.{n // 4}.0/24", 1 + n % 3) for n in range(16 * SIZE)] + [record.key(VPN, "0.0.0.0/0", 1)],
    VPN6: [record.key(VPN6, f"2400:{n % 3}:{n}::/48", 1) for n in range(4 * SIZE)],
    LU: [record.key(LU, f"{16 + n % 4}.0.{n // 4}.0/24") for n in range(12 * SIZE)] + [record.key(LU, "0.0.0.0/0")],
    EVPN: [record.mac_key(n // 2, 1 + n % 2) for n in range(8 * SIZE)],
}
GROUPS = {"a": "client", "b": "client", "c": "client", "n": "non-client", "e": "ebgp"}
POLICIES = {"import": ["i0", "i1", "i2"], "export": ["x0", "x1", "x2", "x3"]}
found, counts = [], collections.Counter()


def complain(promise, text, peer=None, key=None):
    counts["broken " + promise] += 1
    if counts["broken " + promise] <= 3:
        found.append(f"{promise}: {text}")
        say(found[-1])
        for at, _, path_id, a in [it for it in peer.log if it[1] == key][-6:] if peer else ():
            print(f"      {at - now():7.3f} id {path_id} {brief(a)}")


def chance(p):
    return dice.random() < p


def some(items, p):
    return [it for it in items if chance(p)]


# What is drawn.


def draw_match(side, depth=0):
    options = [
        {"community": [dice.choice(["1:1", "1:2", "1:3", "2:1", "2:2", "llgr-stale", "accept-own"])]},
        {"community": dice.sample(["1:1", "1:2", "1:3", "2:1"], 2)},
        {"family": [NAME[it] for it in dice.sample(FAMILIES + [RTC], 3)]},
        {"route_target": [f"65000:{dice.choice(TARGETS)}"]},
        {"origin_as": [dice.choice(ORIGINS)]},
        {"as_path": f"_{dice.choice([*ORIGINS, 100])}_"},
        {"peer": [it.address for it in dice.sample(peers, 4)]},
        {"next_hop": dice.sample(HOPS, 3)},
        {"attribute": [200]},
        {"med": "ge 1"},
        {"local_pref": "ge 101"},
        {"prefix": dice.sample(["16.0.0.0/8 le 24", "17.0.0.0/16 le 24", "18.0.0.0/7 ge 24", "0.0.0.0/0", "::/0", "2400:1::/32 le 48"], 2)},
    ]
    options += [{"rpki": [dice.choice(["valid", "invalid", "not-found"])]} for _ in range(5 * (side == "import"))]
    match = dice.choice(options)
    if depth < 2 and chance(0.25):
        other = draw_match(side, depth + 1)
        return dice.choice([{"not": other}, {"any": [match, other]}, match | other])
    return match


def draw_term(side):
    edits = [
        {"local_pref": dice.choice([100, 110, "+10", "-10"])},
        {"med": dice.choice([0, 1, "+1", "-1"])},
        {"next_hop": dice.choice([*HOPS, "2001:db8:ff::1"])},
        {"add_community": [dice.choice(["2:1", "2:2", "accept-own", "accept-own", "llgr-stale", "no-llgr", "no-export", "no-advertise"])]},
        {"add_community": [f"rt:65000:{dice.choice(TARGETS)}"]},
        {"remove_community": [dice.choice(["1:1", "2:1", "accept-own", "llgr-stale", "no-llgr", "no-export", f"rt:65000:{dice.choice(TARGETS)}"])]},
        {"remove_attribute": [dice.choice([4, 8, 16, 26, 200])]},
    ]
    then = dice.choice(edits) | dice.choice([{}, {}, dice.choice(edits), {"action": "accept"}])
    return {"match": draw_match(side), "then": {"action": "reject"} if chance(0.2) else then}


def draw_policy(side):
    if side == "export" and chance(0.3):
        terms = [draw_term(side) for _ in range(dice.randint(2, 3))]
        marks = [{"community": ["1:1", "2:1"]}, {"community": ["1:2"]}, {"community": ["llgr-stale"]}, {"prefix": ["16.0.0.0/14 le 24"]}, {"origin_as": [7]}]
        marks += [{"route_target": ["65000:1", "65000:2"]}]
        return {"default": "reject", "term": [{"match": dice.choice(marks), "then": (it["then"] if chance(0.4) else {}) | {"action": "accept"}} for it in terms]}
    return {"default": "accept", "term": [draw_term(side) for _ in range(dice.randint(0, 4))]}


def draw_costs(old, may_learn):
    costs = {"costs": {it: dice.choice([0, 10, 10, 20, 30]) for it in some([*HOPS, "2001:db8:ff::1"], 0.6)}}
    costs |= {"default_cost": dice.choice([0, 15])} if chance(0.5) else {}
    routers = old.get("routers") if old and chance(0.6) else chance(may_learn) and [HOPS[dice.randrange(3)]]
    return costs | ({"routers": routers} if routers else {})


def draw_setting(role, has_paths):
    hops = some([dice.choice(["10.255.0.1", peers[0].address]), "2001:db8:ff::2"], 0.8) or ["10.255.0.2"]
    options = [
        ("import", dice.choice([*POLICIES["import"], "any"])), ("import", dice.choice(POLICIES["import"])),
        ("export", dice.choice([*POLICIES["export"], "any"])), ("export", dice.choice(POLICIES["export"])),
        ("location", dice.choice(["p", "q", None])), ("location", dice.choice(["p", "q"])),
        ("default_originate", dice.choice([None, {"next_hops": hops}, {"next_hops": hops, "policy": "tag"}])),
        ("allowas_in", dice.randrange(2)), ("next_hop", dice.choice(["keep", "keep", "self"])),
        ("attributes", dice.choice([None, {"discard": [dice.choice([4, 8, 26, 200])]}, {"withdraw": [200]}])),
    ]
    if role == "ebgp":
        options += [("remove_private_as", dice.choice(["keep", "all", "replace"]))] * 2
    else:
        options += [("accept_own", chance(0.7)), ("accept_own", chance(0.5)), ("cluster_id", dice.choice([None, "9.9.9.1", "9.9.9.2"]))]
    options += [("add_path", {"send": dice.choice([1, 2, 3, "all"]), "receive": True, "families": list(NAME.values())})] * 2 * has_paths
    return dice.choice(options)


def edit(config):
    """One edit that resets no session."""
    kind = dice.choice(["group"] * 4 + ["peer", "peer", "policy", "policy", "policy", "term", "costs", "costs", "track", "move"])
    entry, side = dice.choice(config["peer"][:-1]), dice.choice(list(POLICIES))
    group, policy, igp = config["group"][entry["group"]], dice.choice(POLICIES[side]), config["igp"]
    if kind in ("group", "peer"):
        name, value = draw_setting(group["role"], "add_path" in group)
        # Tables would be merged.
        table = entry if kind == "peer" and name not in ("attributes", "default_originate") else group
        table[name] = value
        if value is None:
            del table[name]
    elif kind == "policy":
        config["policy"][policy] = draw_policy(side)
    elif kind == "term":
        config["policy"][policy]["term"].insert(0, draw_term(side))
    elif kind == "costs" and (place := dice.choice(["p", "q", None])):
        igp["location"][place] = draw_costs(igp["location"][place], 0.5 * ("routers" in igp))
    elif kind == "costs":
        igp.pop("default_cost", None)
        igp |= draw_costs(igp, "routers" in igp)
    elif kind == "track" and "routers" in igp:
        igp["track"] = dice.choice([[], ["10.255.0.0/16"], HOPS[:4]])
    elif kind == "move" and entry["group"] in "ac":
        entry["group"] = dice.choice("ac")


def places(config):
    return [config["igp"], *config["igp"]["location"].values()]


def draw_peers():
    for n, group in enumerate("aaabbbbcccnnnee" + "e" * (SEED % 2) + "abcne" * (MORE_PEERS // 5)):
        address = f"198.18.1.{n}" if group == "e" else f"2001:db8:1::{n + 1}" if chance(0.15) and n else f"198.19.0.{n + 1}"
        families = [V4, *some(FAMILIES[1:], 0.85), *[RTC] * chance(0.5)]
        restart = dice.choice([None, 1, 1, 1, 900])
        has_paths = group == "b" or group in "ne" and PATHS[group]
        peer = record.Router(
            address, 100 + n % 2 if group == "e" else 65000, families, some(families, 0.7 * has_paths), some(families, 0.8 * has_paths),
            restart, llgr=families if restart and chance(0.8) else (), hop6=chance(0.5), buffer=4096, complain=complain,
        )
        peer.group, peer.n, peer.losses = group, n, []
        yield peer


def draw_config():
    learns = chance(0.7)
    common = {"hold_time": 30, "families": list(NAME.values()), "graceful_restart": True, "import": "any", "export": "any"}
    common |= {"long_lived_stale_time_in": {NAME[it]: 3600 for it in LONG_LIVED}}
    config = {
        "router": {"asn": 65000, "router_id": "198.18.0.1", "addresses": ["198.18.0.1", "2001:db8::1"]},
        "rpki": {"caches": ["127.0.0.1:3323"]},
        "igp": draw_costs({}, learns) | {"location": {it: draw_costs({}, 0.5 * learns) for it in "pq"}},
        "policy": {"any": {"default": "accept"}, "tag": {"default": "accept", "term": [{"then": {"add_community": ["3:3"]}}]}} | {name: draw_policy(side) for side, names in POLICIES.items() for name in names},
        "group": {name: {"role": role} | common for name, role in GROUPS.items()} | {"feed": {"role": "client", "families": ["bgp-ls"]}},
        "peer": [{"address": it.address, "group": it.group, "asn": it.asn, "passive": True} for it in peers],
    }
    for entry in config["peer"]:
        entry |= {"rt_constrain": {"send": "memberships"}} if entry["group"] != "e" and chance(0.3) else {}
    config["peer"].append({"address": "198.19.8.1", "group": "feed", "passive": True})
    for name in ["b", *(it for it in "ne" if PATHS[it])]:
        config["group"][name]["add_path"] = {"send": 2, "receive": True, "families": list(NAME.values())}
    for _ in range(40 + 8 * MORE_PEERS):
        edit(config)
    return config


def draw_attributes(peer, family, path_id):
    counts["version"] += chance(0.7)
    hop = ip(dice.choice(HOPS))
    if family[0] == 2:
        hop = ip(f"2001:db8:ff::{dice.randint(1, 2)}") if chance(0.4) else bytes(10) + b"\xff\xff" + hop
    elif peer.hop6 and family != EVPN and family != RTC and chance(0.1):
        hop = ip("2001:db8:ff::1")
    is_internal = peer.asn == 65000
    first = dice.choice([100, 101]) if is_internal else peer.asn
    path = dice.choice([(first, dice.choice(ORIGINS))] * 12 + [(first, 65000, 7), (first, 64700, 8), () if is_internal else (first,)])
    comms = some([0x10001, 0x10002, 0x10003], 0.35) + some([OWN], 0.3) + some([STALE, NO_LLGR, NO_EXPORT], 0.07) + some([NO_ADVERTISE], 0.03)
    ext = [rt(it) for it in some(TARGETS, 0.35)] + [0x0600 << 48 | dice.randrange(3)] * (family == EVPN and chance(0.4))
    is_reflected = is_internal and chance(0.2)
    return A(
        int(chance(0.1)), path, hop, dice.choice([None, 0, 1, 2]), dice.choice([100] * 5 + [110, 90]) if is_internal else None,
        tuple(sorted(comms)), tuple(sorted(ext)), ((0x4D49584D, peer.n << 8 | path_id, counts["version"]),),
        ip(dice.choice(["1.1.1.1", "200.1.1.1"])) if is_reflected else None,
        tuple(map(ip, dice.sample(["8.8.8.1", "8.8.8.2", "8.8.8.3", "9.9.9.1"], dice.randint(1, 2)))) if is_reflected else (),
        None if family in (V4, V6, RTC) else dice.randint(16, 18), None, bytes(PAD) if chance(0.25) else None,
        dice.choice([None, 0, 10, 20, 2**40]) if family == LU else None,
    )


def draw_roas():
    nets = ["16.0.0.0/8", "17.0.0.0/16", "17.1.0.0/16", "18.0.0.0/7", "19.2.0.0/24", "2400::/32", "2400:1::/32"]
    return frozenset((ipaddress.ip_network(it), dice.choice([24, 24, 24] if "." in it else [40, 48]), asn) for it in nets for asn in some(ORIGINS, 0.25))


# The model.

Path = collections.namedtuple("Path", "peer id a originator clusters")
FIELDS = {4: {"med": None}, 8: {"comms": ()}, 16: {"ext": ()}, 26: {"aigp": None}, 200: {"other": None}}


def plain(hop):
    return hop[12:] if hop[:12] == bytes(10) + b"\xff\xff" else hop


def without(a, codes):
    return a._replace(**{name: value for it in codes for name, value in FIELDS[it].items()})


class Model(record.Model):
    """One box, from the manual. It shares only the matching of terms and ROAs with `record`."""

    def __init__(self, config, roas, topology, inputs):
        self.topology, self.trees = topology, {}
        super().__init__(config, [], roas)
        for peer, routes in zip(peers, inputs):
            for (key, path_id), a in routes.items():
                self.paths.setdefault(key, []).extend(filter(None, [self.admit(peer, key, path_id, a)]))
        self.tables = {it: self.sent_to(it) for it in peers if it.up}

    def matches(self, match, key, source, a):
        return super().matches(match, key, source, a._replace(hop=plain(a.hop)))

    def policy(self, name, key, source, a):
        policy, edits = self.config["policy"][name], set()
        for term in [*policy.get("term", ()), {"match": {}, "then": {"action": policy["default"]}}]:
            if not self.matches(term["match"], key, source, a):
                continue
            then = term["then"]
            a = without(a, then.get("remove_attribute", ()))
            for word, field, absent in ("local_pref", "lp", 100), ("med", "med", 0):
                if word in then:
                    old, value = getattr(a, field), then[word]
                    a = a._replace(**{field: value if type(value) is int else max(0, (absent if old is None else old) + int(value))})
                    edits.add(word)
            if "next_hop" in then and key[0] == (V6 if ":" in then["next_hop"] else V4):
                a = a._replace(hop=ip(then["next_hop"]))
                edits.add("next_hop")
            for field, value in map(record.community, then.get("remove_community", ())):
                a = a._replace(**{field: tuple(it for it in getattr(a, field) if it != value)})
            for it in then.get("add_community", ()):
                a = add(a, *record.community(it))
            if "action" in then:
                return a if then["action"] == "accept" else None, edits
        raise AssertionError(name)

    def learned(self, place, hop):
        """The cost in the IGP, or None."""
        links, loopbacks = self.topology
        if "routers" not in place or hop[:3] != b"\x0a\xff\0" or hop[3] not in loopbacks:
            return None
        if (root := ip(place["routers"][0])[3]) not in self.trees:
            tree, front = self.trees.setdefault(root, {}), [(0, root)]
            while front:
                cost, router = heapq.heappop(front)
                if router not in tree:
                    tree[router] = cost
                    for link in (it for it in links if router in it):
                        heapq.heappush(front, (cost + links[link], sum(link) - router))
        return self.trees[root][hop[3]]

    def cost(self, location, hop):
        place = self.config["igp"]["location"][location] if location else self.config["igp"]
        if (cost := self.learned(place, plain(hop))) is not None:
            return cost
        usual = place.get("default_cost", 2**32 - 1 if place["costs"] or "routers" in place else 0)
        return place["costs"].get(record.text_of(plain(hop)), usual)

    def is_gone(self, key, hop):
        igp, hop = self.config["igp"], plain(hop)
        is_tracked = any(ipaddress.ip_address(hop) in ipaddress.ip_network(it) for it in igp.get("track", ()))
        return key[0] != RTC and is_tracked and self.learned(igp, hop) is None

    def admit(self, peer, key, path_id, a):
        group = self.group[peer.address]
        is_external, filters = group["role"] == "ebgp", group.get("attributes", {})
        came_stale = key[0] in LONG_LIVED and STALE in a.comms
        if a.path.count(65000) > group.get("allowas_in", 0) or self.cluster_ids & set(a.clusters) or a.other and "withdraw" in filters:
            return None
        a = without(a, filters.get("discard", []) + [26] * is_external)
        a = self.policy(group["import"], key, peer.address, a)[0]
        if not a or came_stale and NO_LLGR in a.comms:
            return None
        a = (add(a, "comms", STALE) if came_stale else a)._replace(lp=100 if a.lp is None else a.lp)
        if key[0] == RTC:
            a = a._replace(lp=0 if group["role"] == "non-client" else max(a.lp, 1))
        originator, clusters = a.originator or peer.id, len(a.clusters)
        if not is_external:
            a = a._replace(originator=originator, clusters=(ip(group.get("cluster_id", "198.18.0.1")), *a.clusters))
        return Path(peer, path_id, a, originator, clusters)

    def merit(self, key, path):
        a = path.a
        moves = max([it & 0xFFFFFFFF for it in a.ext if it >> 48 == 0x0600], default=0) if key[0] == EVPN else 0
        is_own = key[0] in (VPN, VPN6) and self.group[path.peer.address].get("accept_own", False) and OWN in a.comms
        aigp = 2**70 if a.aigp is None else a.aigp + self.cost(None, a.hop)
        return self.is_gone(key, a.hop), key[0] in LONG_LIVED and STALE in a.comms, -moves, -a.lp, not is_own, aigp, len(a.path), a.origin

    def order(self, key, paths, location):
        def neighbour(path):
            return path.a.path[0] if path.a.path else path.peer.asn

        def ties(path):
            address = ip(path.peer.address)
            return path.peer.asn == 65000, self.cost(location, path.a.hop), path.originator, path.clusters, len(address), address, path.id

        left, order = [(self.merit(key, it), it) for it in paths], []
        while left:
            top = min(it[0] for it in left)
            equal = [path for merit, path in left if merit == top]
            equal = [it for it in equal if not any(neighbour(q) == neighbour(it) and (q.a.med or 0) < (it.a.med or 0) for q in equal)]
            order.append(min(equal, key=ties))
            left = [it for it in left if it[1] is not order[-1]]
        hops = [plain(it.a.hop) for it in order]
        return [order[n] for _, n in sorted((hop in hops[:n], n) for n, hop in enumerate(hops))]

    def rank(self, key, location=None):
        if (key, location) not in self.ranked:
            self.ranked[key, location] = self.order(key, self.paths[key], location)
        return self.ranked[key, location]

    def export(self, peer, key, path, takes_stale):
        """What the peer's group makes of a path, whoever sent it."""
        a, group = path.a, self.group[peer.address]
        is_external, is_stale = group["role"] == "ebgp", key[0] in LONG_LIVED and STALE in a.comms
        if group["role"] == self.group[path.peer.address]["role"] == "non-client" or NO_ADVERTISE in a.comms:
            return None
        if is_external and NO_EXPORT in a.comms or is_stale and not takes_stale:
            return None
        a, edits = self.policy(group["export"], key, path.peer.address, a)
        if not a:
            return None
        a = add(a, "comms", STALE) if is_stale else a
        if group.get("next_hop") == "self" and "next_hop" not in edits and key[0] in (V4, V6):
            a = a._replace(hop=ip("198.18.0.1" if key[0] == V4 else "2001:db8::1"))
        if key[0] == RTC and group["role"] == "client":
            a = a._replace(hop=ip("2001:db8::1" if ":" in peer.address else "198.18.0.1"), originator=ip("198.18.0.1"))
        if key[0] in (V4, VPN, LU) and len(a.hop) == 16 and not peer.hop6:
            return None
        if not is_external:
            return a._replace(lp=100 if a.lp is None else a.lp)
        rule = group.get("remove_private_as", "keep")
        hops = [65000 if rule == "replace" and it >= 64512 else it for it in a.path if rule != "all" or it < 64512]
        return a._replace(path=(65000, *hops), med=a.med if "med" in edits else None, lp=None, originator=None, clusters=(), aigp=None)

    def causes(self, peer, key):
        """What `why` may say of a prefix that a peer lacks."""
        group = self.group[peer.address]
        if key[0] not in peer.families:
            return {"family", "never-received", "refused-on-import"}
        hops = group.get("default_originate", {}).get("next_hops", ())
        if key == (V4, b"\0") and peer.address in hops:
            return {"own-route"}
        if not self.paths.get(key):
            return {"refused-on-import" if any(key in it.sent for it in peers) else "never-received"}
        best = self.rank(key, group.get("location"))[0]
        forbidding = {NO_ADVERTISE, group["role"] == "ebgp" and NO_EXPORT, key[0] in LONG_LIVED and not peer.llgr and STALE}
        exported = self.policy(group["export"], key, best.peer.address, best.a)[0]
        holds = {
            "own-route": best.peer is peer,
            "non-client": group["role"] == self.group[best.peer.address]["role"] == "non-client",
            "community": forbidding & set(best.a.comms),
            "not-asked-for": not self.is_wanted(peer, key, best.a),
            "refused-on-export": not exported,
            "next-hop": exported and len(exported.hop) == 16 and not peer.hop6,
        }
        return {cause for cause, it in holds.items() if it}

    def is_wanted(self, peer, key, a):
        if RTC not in peer.families or key[0] not in (VPN, VPN6, EVPN) or (RTC, b"\0") in peer.sent:
            return True
        return any(struct.pack("!Q", t).startswith(it[1][5:]) for t in a.ext if t >> 48 == 2 for it in peer.sent if it[0] == RTC)

    def sent_to(self, peer):
        group, table = self.group[peer.address], {}
        gets_members, location = "rt_constrain" in group, group.get("location")
        for key in (it for it in self.paths if it[0] in peer.families and (it[0] != RTC or gets_members)):
            count = group["add_path"]["send"] if key[0] in peer.ids_in else 1
            chosen = self.rank(key, location)[: 64 if count == "all" else count]
            if key[0] == RTC and chosen and not self.export(peer, key, chosen[0], True):
                chosen = self.order(key, [it for it in self.paths[key] if self.export(peer, key, it, True)], location)[:1]
            for path in chosen:
                if not (a := self.is_wanted(peer, key, path.a) and self.export(peer, key, path, bool(peer.llgr))):
                    continue
                may_return = key[0] == RTC or group.get("accept_own") and OWN in a.comms and key[0] in (VPN, VPN6, EVPN)
                if path.peer is not peer or may_return and group["role"] == "client":
                    table.setdefault(key, []).append(a)
        ours = {"path": (65000,)} if group["role"] == "ebgp" else {"lp": 100}
        for hop in group.get("default_originate", {}).get("next_hops", ()):
            if (family := V6 if ":" in hop else V4) in peer.families:
                table[family, b"\0"] = [A(hop=ip(hop), comms=(0x30003,) * ("policy" in group["default_originate"]), **ours)] * (hop != peer.address)
        if RTC in peer.families and not gets_members:
            table[RTC, b"\0"] = [A(hop=ip("2001:db8::1" if ":" in peer.address else "198.18.0.1"), **ours)]
        return {key: paths for key, paths in table.items() if paths}


# The cluster and its inputs.


def tables():
    return {it: {key: list(paths.values()) for key, paths in copy_of(it.table).items() if paths} for it in peers if it.up}


def routes_to(key=None):
    """Of each peer, as a reflector must hold them."""
    return [{(k, n): add(a, "comms", STALE) if (k, n) in it.long else a for k in ([key] if key else it.sent) for n, a in it.sent.get(k, {}).items()} for it in peers]


def copy_of(table):
    return {key: dict(paths) for key, paths in dict(table).items()}


def differences(held, due):
    return [(it, key) for it in due for key in {*held.get(it, ()), *due[it]} if collections.Counter(held.get(it, {}).get(key, ())) != collections.Counter(due[it].get(key, ()))]


def gist(a):
    """What both a listing and the wire say."""
    return record.text_of(a.hop), " ".join(map(str, a.path)), a.lp, a.med, len(a.comms + a.ext + a.large), len(a.clusters), a.other is not None, a.aigp is not None


def gist_of_listed(it):
    codes = [other["code"] for other in it["other_attributes"]]
    hop = record.text_of(ip(it["next_hop"]))
    return hop, it["as_path"], it["local_pref"], it["med"], len(it["communities"]), len(it["cluster_list"]), 200 in codes, 26 in codes


def name_of(key):
    return "vpnv6:" * (key[0] == VPN6) + show(key)


class World:
    def __init__(self, lab, config, roas, topology):
        self.lab, self.config, self.roas, self.topology = lab, config, roas, topology
        self.touched, self.victim, self.newest, self.last, self.cuts = set(), None, {}, {}, {}
        self.cache, self.producer = record.Cache(lab, roas), Producer(hold=30)
        for router in ROUTERS:
            self.producer.announce(self.producer.nlri(1, router), tlv(1024, b"\0"))
            self.loopback(router, router in topology[1])
        for link, metric in topology[0].items():
            self.producer.link(*link, metric)
        self.producer.end()
        for peer in peers:
            peer.watch = self.watch

    def watch(self, peer, key, a):
        for _, source, version in a.large if a else ():
            if version < self.newest.get((peer, key, source), 0):
                complain("B4", f"{peer.address} stepped back on {show(key)}", peer, key)
            self.newest[peer, key, source] = version
        if not peer.table.get(key):
            peer.losses.append((now(), key, self.last.get((peer, key), 0)))
        elif a:
            self.last[peer, key] = a.large[0][2] if a.large else 0

    def node(self):
        return random.choice([it for it in range(NODES) if it not in (self.victim or ())])

    def loopback(self, router, is_there):
        field = self.producer.prefix(router, f"10.255.0.{router}/32")
        self.producer.announce(field, tlv(1155, bytes(4))) if is_there else self.producer.withdraw(field)

    def change_igp(self):
        links, loopbacks = dict(self.topology[0]), set(self.topology[1])
        if chance(0.5):
            # Roots keep their loopbacks.
            loopbacks ^= {router := dice.choice([4, 5, 6])}
            self.loopback(router, router in loopbacks)
        else:
            link = dice.choice(list(links))
            links[link] = dice.choice([it for it in (5, 10, 20, 40) if it != links[link]])
            self.producer.link(*link, links[link])
        self.topology = links, loopbacks

    def change_roas(self):
        self.roas = draw_roas()
        self.cache.publish(self.roas)

    def change_routes(self, peer, family, keys, p_withdrawal):
        path_id = dice.randint(1, PATH_IDS) if family in peer.ids_out else 0
        self.touched.update(keys)
        if chance(p_withdrawal):
            peer.send(b"".join(peer.withdraw(it, path_id) for it in keys))
        else:
            peer.send(peer.announce(keys, draw_attributes(peer, family, path_id), path_id))

    def churn(self, peer, keys, p_withdrawal=0.55):
        family = dice.choice([it for it in peer.families if it != RTC])
        if choice := [it for it in KEYS[family] if it in keys]:
            self.change_routes(peer, family, dice.sample(choice, min(len(choice), dice.randint(1, 3 * SIZE), 30)), p_withdrawal)

    def change_membership(self, peer):
        if RTC in peer.families:
            self.touched.add(peer)
            held = [it for it in peer.sent if it[0] == RTC]
            key = dice.choice([record.membership(it) for it in TARGETS] * 4 + [record.membership(1, 88), (RTC, b"\0")])
            self.change_routes(peer, RTC, [dice.choice(held)], 1) if chance(len(held) / 5) else self.change_routes(peer, RTC, [key], 0)

    def hand_over(self, keys):
        """One peer announces, and once that is acknowledged another withdraws. `cuts` has the routes after each."""
        family = dice.choice(keys)[0]
        keys, able = [it for it in keys if it[0] == family], [it for it in peers if it.up and family in it.families]
        holders = [(it, n) for it in able for n in it.sent.get(keys[0], ())]
        taker = dice.choice(able)
        steps = [(taker, int(family in taker.ids_out))] + dice.sample(holders, max(0, len(holders) - dice.randrange(2)))
        for turn, (peer, path_id) in enumerate(steps):
            counts["version"] += 1
            if turn and (peer, path_id) == steps[0]:
                continue
            a = None if turn else draw_attributes(peer, family, path_id)
            data = peer.announce(keys, a, path_id) if a else b"".join(peer.withdraw(it, path_id) for it in keys)
            for key in keys:
                self.cuts[key].append((now(), counts["version"], routes_to(key)))
            peer.send(data)
            peer.acknowledged()
            if SPOIL == "gap" and len(steps) > 1 and not turn:
                # Behind the model's back, all paths go for a moment.
                for it, n in [*holders, steps[0]]:
                    old = it.sent[keys[0]][n]
                    it.send(it.withdraw(keys[0], n))
                    threading.Timer(0.2, it.send, [it.announce(keys[:1], old, n)]).start()
                time.sleep(0.4)

    def judge_relay(self, old):
        """A withdrawal needs a moment without a path, after the route's announcement and before it was read."""
        states, verdicts = list(itertools.product(*([a] if a == b else [a, b] for a, b in zip(old[:3], self.state())))), {}

        def lacks_path(peer, key, n):
            if (key, n) not in verdicts:
                verdicts[key, n] = [Model(*it, self.cuts[key][n][2]).tables for it in states]
            return any(key not in it[peer] for it in verdicts[key, n])

        for peer in (it for it in peers if it.up and it not in self.touched):
            for at, key, version in (it for it in peer.losses if it[1] in self.cuts):
                counts["withdrawals judged"] += 1
                moments = [n for n, it in enumerate(self.cuts[key]) if it[0] < at and it[1] >= version]
                if not any(lacks_path(peer, key, n) for n in reversed(moments)):
                    complain("G9", f"{peer.address} lost {show(key)} {at - now():.3f} s ago, though it had a saved path since version {version}", peer, key)

    def send_again(self, peer, family):
        """A refresh of the peer's own, which omits a few routes."""
        names = [it for it in peer.names() if it[0][0] == family]
        omitted = some(names, 0.15)
        self.touched.update([key for key, _ in omitted] + [peer] * (family == RTC))
        peer.forget(omitted)
        peer.refresh(family, 1)
        peer.send(b"".join(peer.announce([key], peer.sent[key][n], n) for key, n in names if (key, n) not in omitted))
        peer.refresh(family, 2)

    def leave(self, peer, how):
        self.touched.add(peer)
        peer.close(how)
        peer.left_at, is_kept = now(), peer.restart and how in ("reset", "fin")
        if not is_kept or not peer.llgr:
            # A second restart ends what is still stale, unless there is LLGR.
            peer.forget(peer.stale if is_kept else peer.names())
        peer.stale.update(peer.names())
        if peer.restart == 1:
            peer.forget(it for it in peer.names() if not peer.llgr or it[0][0] not in LONG_LIVED or NO_LLGR in peer.sent[it[0]][it[1]].comms)
            peer.long.update(peer.names())

    def come_back(self, peer):
        self.touched.update([peer, *peer.sent])
        peer.open(restarted=bool(peer.stale))
        for key, path_id in some(sorted(peer.stale), 0.6):
            peer.send(peer.announce([key], peer.sent[key][path_id], path_id))
        for _ in range(0 if peer.sent else 8):
            self.churn(peer, ALL_KEYS, 0)
        for _ in range(2 * (not any(it[0] == RTC for it in peer.sent))):
            self.change_membership(peer)
        peer.end_of_rib()

    def file(self, config):
        return record.file_with(self.lab, record.toml(config))

    def apply(self, config, *flags):
        file, end = self.file(config), now() + 40
        while (done := record.cli(self.lab, "config", "apply", "--force", "--allow-loss", *flags, file, node=self.node())).returncode:
            assert now() < end and "next.toml:" not in done.stderr, done.stderr
            time.sleep(0.2)
        self.config = config

    def apply_in_haste(self, configs):
        for it in configs:
            self.apply(it, *["--no-wait"] * (it is not configs[-1]))

    def next_config(self):
        config = copy.deepcopy(self.config)
        for _ in range(dice.choice([1, 2, 3, 6, 10])):
            edit(config)
        return config

    def end_a_session(self, config):
        """Adds an edit that resets a peer, or disables or enables it. Returns that peer."""
        entry, peer = dice.choice(list(zip(config["peer"], peers)))
        if config["router"].pop("disabled_peers", None):
            return None
        if peer.group == "e" or chance(0.4):
            config["router"]["disabled_peers"] = [peer.address]
        elif chance(0.5):
            entry["role"] = {"client": "non-client", "non-client": "client"}[entry.get("role", GROUPS[peer.group])]
        elif not entry.pop("rt_constrain", None):
            entry["rt_constrain"] = {"send": "memberships"}
        peer.may_end = True
        return peer

    def strike(self):
        """Returns a thread that ends when the fault has."""
        fault, nodes, delay = dice.choice(ENV("FAULTS", " ".join(FAULTS)).split()), dice.sample(range(NODES), 2), dice.random() * 0.9
        self.victim = nodes if fault == "cut" or NODES >= 5 and fault in ("kill", "crash", "pause") and chance(0.4) else nodes[:1]
        length = {"partition": 2.6, "delay": 1.5}.get(fault, dice.choice([0.05, 0.3, 1]))

        def run():
            time.sleep(delay)
            say(" ", fault, *self.victim, f"for {length} s")
            if fault == "restart-all":
                for it in [background(self.lab.fault, "term-restart", node) for node in range(NODES)]:
                    it.join()
                return
            self.lab.fault(fault, *([15, nodes[0], "port=nodes", f"with={nodes[1]}"] if fault == "delay" else self.victim))
            self.listen_to(nodes[0], length) if fault == "partition" else time.sleep(length)
            self.lab.fault(FAULTS[fault], *self.victim * (FAULTS[fault] != "heal"))
            counts["faults"] += 1

        return background(run)

    def listen_to(self, node, seconds):
        """Reads what a node that has just been cut off sends from the service address."""
        start, version = now(), counts["version"]
        with open(f"/proc/{self.lab.pids()[node]}/ns/net") as theirs, open("/proc/thread-self/ns/net") as ours:
            assert ctypes.CDLL(None).setns(theirs.fileno(), 0) == 0
            tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3))
            assert ctypes.CDLL(None).setns(ours.fileno(), 0) == 0
        tap.settimeout(0.05)
        while now() < start + seconds:
            try:
                packet, (_, _, way, *_) = tap.recvfrom(65536)
            except TimeoutError:
                continue
            if way == socket.PACKET_OUTGOING and (packet[9], packet[12:16]) == (6, ip("198.18.0.1")):
                counts["packets of a minority"] += 1
                if any(int.from_bytes(it, "big") > version for it in re.findall(rb"MIXM\0\0..(....)", packet, re.DOTALL)):
                    complain("B5", f"n{node} sent a route from after the cut")
        tap.close()

    def state(self):
        return self.config, self.roas, self.topology, routes_to()

    def begin(self):
        self.touched, self.victim = set(), None
        for peer in peers:
            peer.mark, peer.losses = len(peer.log), []
        return self.state()

    def wrong_answer(self, model, node):
        """About the paths that have been accepted."""
        listed = lines(self.lab, node, "/v1/routes?all=true")
        said = collections.Counter((it["prefix"], it["from"], gist_of_listed(it)) for it in listed or () if it["family"] not in ("bgp-ls", "rt-constrain"))
        due = collections.Counter((show(key), it.peer.address, gist(it.a)) for key, paths in model.paths.items() for it in paths if key[0] != RTC)
        return said != due and f"`show route --all` has {list(said - due)[:2]}, and lacks {list(due - said)[:2]}"

    def converge(self, due=None, promise="B3"):
        """Gives the tables 30 s."""
        model, end = Model(*self.state()), now() + 30
        due, self.victim = due or model.tables, None
        for peer in peers:
            peer.reads_from, peer.pace = 0, 0

        def trouble():
            before = [len(it.log) for it in peers]
            if wrong := differences(tables(), due):
                peer, key = wrong[0]
                held, paths = list(peer.table.get(key, {}).values()), [f"{it.peer.address} {brief(it.a)}" for it in model.rank(key)] if key in model.paths else []
                text = f"{len(wrong)} wrong; {peer.address} holds of {show(key)} {list(map(brief, held))}\n  and not {list(map(brief, due[peer].get(key, ())))}"
                return promise, "\n    ".join([text, *paths]), peer, key
            if lacking := [it.address for it in peers if it.up and (it.refreshing or it.asked or set(it.families) - set(it.ends))]:
                return "G15", f"{lacking} lack an End-of-RIB or the end of a refresh"
            if not all(it.acknowledged(0) for it in peers if it.up) or not settle(self.lab, 0):
                return "G36", "the cluster does not settle"
            if wrong := self.wrong_answer(model, self.node()):
                return "A6", wrong
            time.sleep(0.25)
            return before != [len(it.log) for it in peers] and ("B3", "UPDATEs keep coming")

        while (last := trouble()) and now() < end:
            time.sleep(0.05)
        if last:
            complain(*last)
        counts["tables"] += len(due)
        return model

    def judge_round(self, old, model, ended=None):
        """A prefix without input may only go between what the old and new configuration, ROAs and costs make of it."""
        states = [[a] if a == b else [a, b] for a, b in zip(old, self.state())]
        states = list(itertools.product(*states))
        models = [Model(*it) for it in states[: 1 if ended else -1]] + [model]
        for peer in (it for it in model.tables if it not in self.touched):
            for _, key, path_id, a in peer.log[peer.mark :]:
                if path_id is None or type(key[0]) is int or key in self.touched:
                    continue
                counts["messages judged"] += 1
                options = [it.tables[peer].get(key, []) for it in models]
                if isinstance(a, A) and not ended and not any(a in it for it in options):
                    complain("C7", f"{peer.address} got {show(key)} as no state has it: {[list(map(brief, it)) for it in options]}", peer, key)
                if a is None and any(key == it[1] for it in peer.losses) and all([options[0], options[-1]] if ended else options):
                    complain("G9", f"{peer.address} had a gap in {show(key)}", peer, key)

    def ask(self):
        """`show route --to` and `why`, against the wire."""
        model = Model(*self.state())
        for peer, table in tables().items():
            held = collections.Counter((show(key), gist(a)) for key, paths in table.items() for a in paths if key[0] != RTC)
            members = sum(len(paths) for key, paths in table.items() if key[0] == RTC)

            def wrong(peer=peer, held=held, members=members):
                listed = lines(self.lab, self.node(), f"/v1/routes?to={(peers[0] if SPOIL == 'answer' else peer).address}") or []
                said = collections.Counter((it["prefix"], gist_of_listed(it)) for it in listed if it["family"] != "rt-constrain")
                if said == held and len(listed) - said.total() != members:
                    return f"{len(listed) - said.total()} memberships, and not {members}"
                return said != held and f"{list(said - held)[:2]}, and lacks {list(held - said)[:2]}"

            if not wait_for(lambda: not wrong(), 5):
                complain("A6", f"`show route --to {peer.address}` has {wrong()}")
            for key in [(V4, b"\0"), *random.sample(ALL_KEYS, int(ENV("WHY", "3")))]:
                query, said = urllib.parse.urlencode({"prefix": name_of(key), "to": peer.address}), []

                causes = {"sent"} if key in table else model.causes(peer, key)

                def is_true(query=query, said=said, causes=causes):
                    said[:] = [(fetch(self.lab, self.node(), f"/v1/why?{query}") or {}).get("verdict") or {"cause": "unknown"}]
                    return said[0]["cause"] in causes

                counts["why"] += 1
                if not wait_for(is_true, 5):
                    complain("A10", f"{peer.address} and {show(key)}: `why` says {said}, and not {causes}", peer, key)

    def mixed_round(self, doing):
        old, helpers = self.begin(), [self.strike()] if "fault" in doing else []
        busy = set(some(ALL_KEYS, 0.4))
        relayed = dice.sample([it for it in ALL_KEYS if it not in busy], 12 * ("relay" in doing))
        self.cuts = {key: [(0, counts["version"], routes_to(key))] for key in relayed}
        once = [(dice.randrange(40), it) for it in ("roas", "igp", "change", "leave", "return", "return")]
        ended = set()
        may_return = [it for it in peers if not it.up and it.address not in self.config["router"].get("disabled_peers", ())]
        for step in range(40):
            time.sleep(0.015)
            present = [it for it in peers if it.up]
            peer = dice.choice(present)
            for action in (it for at, it in once if at == step and (it in doing or it == "return")):
                if action == "roas":
                    self.change_roas()
                elif action == "igp":
                    self.change_igp()
                elif action == "change":
                    # The last may be a way back.
                    configs = [self.next_config(), self.next_config(), dice.choice([self.config, self.next_config()])]
                    helpers.append(background(self.apply_in_haste, configs if "storm" in doing else configs[:1]))
                elif action == "return" and may_return:
                    self.come_back(may_return.pop(dice.randrange(len(may_return))))
                elif action == "leave" and peer.up and len(present) > 10:
                    ended.update(peer.sent)
                    # A Cease that meets a fault may be lost (bug 309).
                    self.leave(peer, dice.choice(["reset", "fin"] + [b"\6\2"] * ("fault" not in doing)))
            if not peer.up:
                continue
            for _ in range(3 * ("routes" in doing)):
                self.churn(peer, busy)
            if relayed:
                self.hand_over(relayed)
            if "storm" in doing and chance(0.4):
                dice.choice([self.change_roas, self.change_igp])()
            if "resend" in doing and chance(0.1):
                self.send_again(peer, dice.choice(peer.families))
            if "members" in doing and chance(0.3):
                self.change_membership(peer)
            if "refresh" in doing and chance(0.2) and (family := dice.choice(peer.families)) not in {*peer.asked, *peer.refreshing}:
                peer.refresh(family)
            if "stall" in doing and chance(0.2):
                peer.reads_from = now() + dice.choice([0.3, 3])
        for it in helpers:
            it.join()
        time.sleep(max([0] + [it.left_at + 1.2 - now() for it in peers if not it.up]))
        model = self.converge()
        if not found and "storm" not in doing:
            self.cuts = {key: it for key, it in self.cuts.items() if key not in self.touched | ended}
            self.judge_relay(old)
            self.touched.update(relayed)
            self.judge_round(old, model)

    def fatal_round(self):
        """All three copies of some sessions die, while the others' input goes on."""
        old, copies = self.begin(), {}
        for it in [self.producer.peer, *(it for it in peers if it.up or it.sent)]:
            shown = fetch(self.lab, 0, f"/v1/peers/{it.address}")
            copies[it] = {number(name) for name in [shown["owner"], *shown["standbys"]]}
        self.victim = sorted(dice.choice([it for it in copies.values() if it != copies[self.producer.peer]]))
        doomed = [it for it in peers if copies.get(it) == set(self.victim)]
        say("  kill", *self.victim, "with", *(it.address for it in doomed))
        for it in doomed:
            it.may_end = True
        self.touched.update(doomed)
        self.lab.fault("kill", *self.victim)
        busy = set(some(ALL_KEYS, 0.3))
        for it in some([self.change_roas, self.change_igp], 0.5):
            it()
        helper = background(self.apply, self.next_config() if chance(0.6) else self.config)
        for _ in range(12):
            for peer in (it for it in peers if it.up and it not in doomed):
                self.churn(peer, busy)
            time.sleep(1)
        for it in doomed:
            if it.up:
                it.ended = "given up"
                it.close("reset")
            it.forget(it.names())
            it.left_at = 0
        self.lab.fault("restart", *self.victim)
        helper.join()
        model = self.converge()
        # Several sessions end in no order.
        if not found and len(doomed) == 1:
            self.judge_round(old, model)

    def resume(self, peer):
        """After a change has ended its session."""
        self.touched.add(peer)
        if peer.up:
            if not wait_for(lambda: peer.ended, 30):
                complain("C3", f"the session of {peer.address} goes on")
            peer.close("reset")
            peer.left_at = 0
            if "disabled_peers" not in self.config["router"]:
                self.touched.update(peer.sent)
                peer.open()
                peer.send(b"".join(peer.announce([key], peer.sent[key][n], n) for key, n in peer.names()))
                return peer.end_of_rib()
        return peer.forget(peer.names())

    def foretold_round(self, with_fault):
        old, config = self.begin(), self.next_config()
        ended = "reset" in DO and chance(0.35) and self.end_a_session(config)
        done = record.cli(self.lab, "--json", "config", "diff", self.file(old[0] if SPOIL == "diff" else config), node=self.node())
        assert done.returncode == 0, done.stderr
        effects = json.loads(done.stdout).get("effects")

        def exact():
            return {it: {key: {(a, *it.order[key, n]) for n, a in paths.items()} for key, paths in copy_of(it.table).items()} for it in peers if it.up}

        before, helpers = exact(), [self.strike()] if with_fault else []
        self.apply(config)
        for it in helpers:
            it.join()
        if ended:
            self.resume(ended)
        model = self.converge()
        found or self.judge_round(old, model, ended)
        if found or any(a.get("routers") != b.get("routers") for a, b in zip(places(old[0]), places(config))):
            return
        foretold = {it["address"]: it for it in effects["peers"]} if effects else {}
        for peer, new in exact().items():
            was = before[peer]
            real = {"gained": new.keys() - was.keys(), "lost": was.keys() - new.keys(), "changed": {it for it in was.keys() & new.keys() if was[it] != new[it]}}
            said = foretold.get(peer.address, dict.fromkeys(real, 0))
            counts["foretold"] += sum(map(len, real.values()))
            if any(said[name] != len(keys) for name, keys in real.items()):
                complain("C9", f"`diff` said {said} of {peer.address}, which had {len(was)} and saw { {name: sorted(map(show, keys)) for name, keys in real.items()} }")


def report(world, old=None):
    if found and ENV("VERBOSE"):
        pathlib.Path(ENV("VERBOSE") + ".new.toml").write_text(record.toml(world.config))
        pathlib.Path(ENV("VERBOSE") + ".old.toml").write_text(record.toml(old or world.config))
        for it in peers:
            print(it.address, it.group, it.up, [NAME[f] for f in it.families], "in", it.ids_in, "restart", it.restart, bool(it.llgr), it.hop6)
    say(dict(counts))
    return found + [world.producer.peer.ended] * bool(world.producer.peer.ended) + world.lab.log("panic|ERROR")[:3]


def history(lab):
    assert settle(lab)
    links = {it: dice.choice([5, 10, 20]) for it in [(1, 2), (2, 3), (3, 4), (4, 5), (5, 6), (1, 6), (2, 5)]}
    world = World(lab, FIRST, draw_roas(), (links, {1, 2, 3, 4, 5}))
    for peer in peers:
        world.come_back(peer)
        for _ in range(12):
            world.churn(peer, ALL_KEYS, 0)
        for family in (it for it in peer.ids_out if it != RTC and PATH_IDS > 2):
            for _ in range(2 * PATH_IDS):
                world.change_routes(peer, family, KEYS[family][:1], 0)
    if SPOIL == "input":
        peers[0].announce(KEYS[V4], A(hop=ip(HOPS[0]), lp=500), int(V4 in peers[0].ids_out))
    world.converge()
    old = None
    for turn in range(ROUNDS):
        if found:
            break
        doing, old = [it for it in DO if chance(0.3 if it == "storm" else 0.55)], world.config
        say(turn, *doing)
        world.mixed_round(doing)
        if NODES >= 7 and not found:
            world.fatal_round()
        found or world.ask()
        for _ in range(int(ENV("CHANGES", "1")) * ("change" in DO)):
            if not found:
                old = world.config
                world.foretold_round("fault" in DO and chance(float(ENV("STRIKES", "0.2"))))
    found or world.ask()
    final = [(it.sent, it.stale, it.up, tables().get(it)) for it in peers]
    pathlib.Path(os.environ["FINAL"]).write_bytes(pickle.dumps((world.state(), final)))
    return report(world, old)


def afresh(lab):
    assert settle(lab)
    world = World(lab, *STATE[:3])
    for peer, (sent, *_) in zip(peers, FINAL):
        if peer.address in world.config["router"].get("disabled_peers", ()):
            continue
        peer.open()
        if SPOIL == "afresh" and peer.n < 3:
            sent.clear()
        peer.send(b"".join(peer.announce([key], a, path_id) for key, paths in sent.items() for path_id, a in paths.items()))
        peer.end_of_rib()
    for peer, (_, _, is_up, _) in zip(peers, FINAL):
        if peer.up and not is_up:
            world.leave(peer, "reset")
    world.converge({peer: it[3] for peer, it in zip(peers, FINAL) if peer.up}, "R6")
    return report(world)


ALL_KEYS = [it for keys in KEYS.values() for it in keys]
PATHS = {it: chance(0.5) for it in "ne"}
peers = list(draw_peers())
FIRST = draw_config()
if "ATTACK_FILES" not in os.environ:
    with tempfile.NamedTemporaryFile() as kept:
        os.environ["FINAL"] = kept.name
        try:
            run_lab(history, record.toml(FIRST), NODES, seconds=120 + 60 * ROUNDS * SIZE)
        except SystemExit as status:
            if status.code:
                raise
        os.environ["AFRESH"] = "1"
        run_lab(afresh, record.toml(pickle.loads(kept.read())[0][0]), NODES, seconds=90)
elif ENV("AFRESH"):
    STATE, FINAL = pickle.loads(pathlib.Path(os.environ["FINAL"]).read_bytes())
    run_lab(afresh, "", NODES)
else:
    run_lab(history, "", NODES)
