#!/usr/bin/env python3
"""imported_filters_at_random.py [SEED [bird|frr]]: real BIRD and FRR run random filters beside the imported ones.

Each of 24 senders has a random import filter, and each of 24 receivers a random export filter. Half are eBGP peers. A filter is
drawn again until `import` lists no line for it. The old reflector and Stratus get the same IPv4, IPv6 and VPNv4 routes,
and every receiver must hold the same from both. A complaint shows the route and the filter. SEED decides all of it.

Promises: I2, I3.
PATIENCE is how many quiet seconds the tables have to agree, 30 by default.
Two listed lines do not count, as they concern only AS 65535 and AS_SETs under path masks, which no route here has.
To see it fail, set STRATUS_BIN to release 0.2.0 (bugs 1041 and up)."""

from migration import *

SEED = int(sys.argv[1]) if sys.argv[1:] else 1
KINDS = sys.argv[2:] or ["bird", "frr"]
FILTERS, ROUTES, FAMILIES = 24, 80, (V4, V6, VPN)
ASNS = [7, 17, 174, 3356, 64600, 65534, 200000, 4200000000]
STANDARD, LARGE, TARGETS = ["1:1", "1:2", "11:1", "2:1", "2:12", "65000:80"], ["1:1:1", "1:2:3", "2:1:3", "65000:1:7"], ["1:1", "1:2", "65000:7"]
WELL_KNOWN = {"no-export": "65535:65281", "no-advertise": "65535:65282", "local-AS": "65535:65283", "blackhole": "65535:666", "graceful-shutdown": "65535:0"}
HOPS = ["192.0.2.1", "192.0.2.2", "192.0.2.3"]
draw = random.Random()


def pick(*choices):
    """One of them, called if it is a function."""
    it = draw.choice(choices)
    return it() if callable(it) else it


def translated(text):
    new, notes = imported(text, without="(AS 65535|an AS_SET can stand)")
    return new, [it for it in notes if not (new and ("AS 65535" in it or "an AS_SET can stand" in it))]


def some(make, most=3):
    return list(dict.fromkeys(make() if callable(make) else draw.choice(make) for _ in range(draw.randint(1, most))))


def address(n):
    """Peers with odd numbers are eBGP. The first FILTERS send routes, and the next FILTERS receive them."""
    return f"198.18.1.{n + 1}" if n % 2 else f"198.19.1.{n + 1}"


def asn(n):
    return 64001 + n if n % 2 else OUR_AS


def prefix(n, six, lengths=(14, 15, 16, 17, 20, 24, 25, 32)):
    """Each sender has a /8 or a /24 of its own."""
    length = draw.choice(lengths)
    bits = (16 + (n if n < FILTERS else draw.randrange(FILTERS)) << 24 | draw.randrange(4) << 16 | draw.randrange(4) << 14 | draw.randrange(4) << 7) >> 32 - length << 32 - length
    return ipaddress.IPv6Network(((0x2A00 << 112 | bits << 80) * bool(length), length and length + 16)) if six else ipaddress.IPv4Network((bits, length))


def bounds(it, least):
    return sorted(draw.choice([k for k in (0, 8, 14, 15, 16, 17, 20, 24, 25, 30, 32, 33, 36, 40, 48, 128) if least <= k <= it.max_prefixlen]) for _ in "ab")


class Bird:
    """The definitions of one peer's filter, and its protocol."""

    def __init__(self, n):
        self.n, self.names, self.text, self.numbers = n, 0, "", []
        self.filter = pick(*[lambda: "filter " + self.define("filter {} {}\n", self.body())] * 4, lambda: "filter " + self.body(), lambda: "where " + self.condition())

    def define(self, form, *parts):
        self.names += 1
        self.text += form.format(name := f"x{self.n}_{self.names}", *parts)
        return name

    def named(self, value):
        return pick(value, value, lambda: self.define("define {} = {};\n", value))

    def number(self, *values):
        return pick(*self.numbers) if self.numbers and draw.random() < 0.5 else self.named(str(pick(*values)))

    def set_of(self, make):
        return self.named("[" + ", ".join(some(make)) + "]")

    def pattern(self, six):
        it = prefix(self.n, six, (0, 5, 8, 8, 15, 16, 16, 17, 20))
        return str(it) + pick("", "+", "+", "-", "{{{},{}}}".format(*bounds(it, 0)))

    def communities(self):
        """An attribute, a community of its kind, and a set of them."""
        name, values, patterns = pick(
            ("bgp_community", STANDARD * 2 + ["65535:65281", "65535:65282"], ["1:*", "*:1", "1..2:2..80", "65535:*", "*:*"]),
            ("bgp_large_community", LARGE, ["1:*:*", "1:1..2:*", "1..2:*:*", "1:2:1..5", "*:*:*"]),
            ("bgp_ext_community", [f"rt:{it}" for it in TARGETS] + ["ro:1:1", "rt:200000:1", "rt:192.0.2.1:1"], ["rt:1:*", "rt:1:2..9", "ro:1:*"]),
        )
        one = lambda items: "(" + draw.choice(items).replace(":", ", ") + ")"
        return name, lambda: self.named(one(values)), lambda: self.set_of(lambda: one([it for it in values + patterns if ".0." not in it]))

    def function(self, body):
        """A call of a new function."""
        outer, self.numbers = self.numbers, [f"p{self.n}"] * draw.randrange(2)
        name = self.define("function {}({}) {{ {} }}\n", "".join(f"int {it}" for it in self.numbers), body())
        has_parameter, self.numbers = self.numbers, outer
        return f"{name}({self.number(5, 7, 174) if has_parameter else ''})"

    def condition(self, depth=0):
        inner, sign = lambda: self.condition(depth + 1), pick("=", "!=", "<", "<=", ">", ">=")
        is_, has, six = pick("=", "=", "!="), pick("~", "~", "!~"), draw.random() < 0.3
        name, one, many = self.communities()
        asns = lambda: self.set_of(lambda: str(pick(*ASNS, "64512..65534", "1..200", 0, 0)))
        mask = lambda: " ".join(pick("*", "*", "*", "?", lambda: self.number(*ASNS), lambda: f"{pick(*ASNS)}+") for _ in range(draw.randrange(5)))
        cases = lambda: "".join(pick("if {} then return {}; ", "if {} then {{ return {}; }} ").format(inner(), pick("true", "false", inner)) for _ in range(draw.randrange(3)))
        if depth < 2 and draw.random() < 0.4:
            return pick(
                lambda: f"{inner()} {pick('&&', '||')} {inner()}",
                lambda: f"{inner()} {pick('&&', '||')} ({inner()})",
                lambda: f"!({inner()})",
                lambda: self.function(lambda: cases() + pick(*[lambda: f"return {pick('true', 'false', inner)};"] * 3, "")),
            )
        return pick(
            lambda: f"net {has} {self.set_of(lambda: self.pattern(six))}",
            lambda: f"net {has} {self.set_of(lambda: self.pattern(six))}",
            lambda: f"net {pick(is_, has)} {self.named(str(prefix(self.n, six, (5, 8, 15, 16))))}",
            lambda: f"net.len {sign} {self.number(16, 20, 24, 32)}",
            lambda: f"net.type {is_} {pick('NET_IP4', 'NET_IP6', 'NET_VPN4')}",
            lambda: f"bgp_path.len {sign} {self.number(0, 1, 2, 3)}",
            lambda: f"bgp_path.{pick('first', 'last')} {is_} {self.number(*ASNS, OUR_AS)}",
            lambda: f"bgp_path{pick('', '.first', '.last')} {has} {asns()}",
            lambda: f"{self.number(*ASNS)} {has} bgp_path",
            lambda: f"bgp_path {has} [= * {self.number(*ASNS)} * =]",
            lambda: f"(net.type != NET_IP6 && bgp_path {has} [= {mask()} =])",
            lambda: f"bgp_med {sign} {self.number(0, 5, 50)}",
            lambda: f"bgp_local_pref {sign} {self.number(5, 100, 200)}",
            lambda: f"bgp_origin {is_} ORIGIN_{pick('IGP', 'EGP', 'INCOMPLETE')}",
            lambda: f"bgp_next_hop {is_} {pick(*HOPS)}",
            lambda: f"from {is_} {address(draw.randrange(FILTERS))}",
            lambda: f"source {is_} {pick('RTS_BGP', 'RTS_STATIC')}",
            lambda: f"{name}.len {sign} {self.number(0, 1, 2)}",
            lambda: f"{one()} {has} {name}",
            lambda: f"{one()} {has} {name}",
            lambda: f"{name} {has} {many()}",
        )

    def statement(self, depth=0):
        block = lambda: "{ " + " ".join(self.statement(depth + 1) for _ in range(draw.randint(1, 3))) + pick("", "", " accept;", " reject;") + " }"
        branch = lambda: pick(block, block, lambda: self.statement(depth + 1), "accept;", "reject;")
        if draw.random() < 0.7 - 0.25 * depth:
            return pick(*[lambda: f"if {self.condition()} then {branch()}" + pick("", lambda: f" else {branch()}")] * 5, lambda: self.function(lambda: block()[2:-2]) + ";")
        name, one, many = self.communities()
        return pick(
            lambda: f"bgp_local_pref = {pick('', 'bgp_local_pref + ')}{self.number(5, 100, 200)};",
            lambda: f"bgp_med = {pick('', '', 'bgp_med + ')}{self.number(0, 5, 50)};",
            lambda: f"bgp_origin = ORIGIN_{pick('IGP', 'EGP', 'INCOMPLETE')};",
            lambda: f"{pick('', 'if net.type = NET_IP4 then ')}bgp_next_hop = {pick(*HOPS)};",
            f"bgp_path.prepend({OUR_AS});",
            lambda: f"{name}.add({one()});",
            lambda: f"{name} = {pick('add', 'delete')}({name}, {one()});",
            lambda: f"{name}.{pick(lambda: f'delete({one()})', lambda: f'delete({many()})', lambda: f'delete({many()})', 'empty')};",
        )

    def body(self):
        return "{\n" + "".join(f"  {self.statement()}\n" for _ in range(draw.randint(1, 4))) + pick(*["  accept;\n"] * 7, "  reject;\n") + "}"

    @staticmethod
    def file(filters):
        def protocol(name, peer, its_as, policy, for_vpn=True):
            role = "rr client" if its_as == OUR_AS else "multihop"
            channels = "".join(f"  {it} {{ {policy} next hop keep; }};\n" for it in ("ipv4", "ipv6"))
            channels += f"  vpn4 mpls {{ {policy if for_vpn else 'import all; export none;'} next hop keep; }};\n"
            return f"protocol bgp {name} {{\n  local {OLD} as {OUR_AS}; neighbor {peer} as {its_as}; strict bind; passive; {role};\n{channels}}}\n"

        text = f"router id {OLD};\nvpn4 table vpns;\nprotocol device {{}}\n" + protocol("watcher", WATCHER, OUR_AS, "import all; export all;")
        for it in filters:
            policy = f"import {it.filter}; export none;" if it.n < FILTERS else f"import none; export {it.filter};"
            text += it.text + protocol(f"peer{it.n}", address(it.n), asn(it.n), policy, not re.search(r"bgp_next_hop = [\d.]+;", str(it)))
        return text

    def __str__(self):
        return f"{self.text}{self.filter}"


class Frr:
    """One peer's lists and route map, and the lines that apply them."""

    def __init__(self, n):
        self.n, self.names, self.text, way = n, 0, "", "in" if n < FILTERS else "out"
        entries = "".join(self.entry(10 * k) for k in range(1, draw.randint(2, 5))) + f"route-map M{n} permit 99\nexit\n" * (draw.random() < 0.7)
        self.text += entries
        self.lines = [f"route-map M{n} {way}"]
        if draw.random() < 0.2:
            self.lines.append(pick(lambda: f"prefix-list {self.prefixes('ip', 'ipv6')} {way}", lambda: f"filter-list {self.paths()} {way}"))
        if way == "out" and n % 2 and draw.random() < 0.4:
            self.lines.append("remove-private-AS" + pick("", " all", " all replace-AS"))

    def list_of(self, heads, make, denies=0.25):
        self.names += 1
        name = f"L{self.n}_{self.names}"
        for head in heads if draw.random() < 0.97 else ():
            for k, it in enumerate(some(lambda head=head: make(head))):
                self.text += f"{head} {name} seq {5 * k + 5} {'deny' if draw.random() < denies else 'permit'} {it}\n"
        return name

    def prefixes(self, *kinds):
        def entry(head):
            it = prefix(self.n, "v6" in head, (0, 5, 8, 8, 15, 16, 16, 17, 20))
            low, high = bounds(it, it.prefixlen + 1)
            return pick(str(it), f"{it} le {high}", f"{it} ge {low}", f"{it} ge {low} le {high}")

        return self.list_of([f"{it} prefix-list" for it in kinds], entry)

    def paths(self):
        forms = ["^$", ".*", "_A_", "^A_", "_A$", "A", "^A$", "_(A|B)_", "_A_B_", "_A_.*_B_", "^[0-9]+$", "^[0-9]+_[0-9]+_", "^(A_)+$", "^A(_A)*$", "_6[45][0-9][0-9][0-9]_"]
        forms += ["_[0-9]{6}_", "^[0-9]+ A", "_1.*7_", "^[^7]", "_A_?$", "[{]", "A,", "^.+_A_", "_[1-9]_", "_[1-2]7_", "^([0-9]+_){2,}", "_[64512-65534]_", "_[100-200]$"]
        return self.list_of(["bgp as-path access-list"], lambda _: pick(*forms).replace("A", str(pick(*ASNS))).replace("B", str(pick(*ASNS))))

    def communities(self, kind, denies=0.25):
        plain, expressions = {
            "community": (STANDARD * 2 + list(WELL_KNOWN), ["_1:1_", "_1:.*", "_2:[0-9]+_", "_1:.*_", "_65000:.+", "[0-9]+:12_", ".*:80_", "_11:[0-9]*", "^1:1$"]),
            "large-community": (LARGE, ["_1:2:3_", "_1:.*", "_1:[0-9]+:[0-9]+_", ".*:1:.*", "_1:2:.*", "_2:.*:.*", ".*:.*:.*"]),
            "extcommunity": ([f"rt {it}" for it in TARGETS] + ["soo 1:1"], []),
        }[kind]
        if expressions and draw.random() < 0.4:
            return self.list_of([f"bgp {kind}-list expanded"], lambda _: pick(*expressions), denies)
        return self.list_of([f"bgp {kind}-list standard"], lambda _: " ".join(sorted(some(plain, pick(1, 1, 2) if expressions else 1))), denies)

    def entry(self, sequence):
        kind = pick("ip", "ip", "ipv6")
        matches = [
            lambda: f"{kind} address prefix-list {self.prefixes(kind)}",
            lambda: f"as-path {self.paths()}",
            *[lambda it=it: f"{it} {self.communities(it)}" for it in ("community", "large-community", "extcommunity")],
            lambda: f"metric {pick(5, 50)}",
            lambda: f"local-preference {pick(5, 100, 200)}",
            lambda: f"origin {pick('igp', 'egp', 'incomplete')}",
            lambda: pick(f"peer {address(self.n)}", f"ip next-hop address {pick(*HOPS)}", "ipv6 next-hop address 2a00::c000:201"),
        ]
        changes = [
            lambda: f"local-preference {pick(5, 100, 200, '+10', '-10')}",
            lambda: f"metric {pick(0, 5, 50, '+10', '-10')}",
            lambda: f"origin {pick('igp', 'egp', 'incomplete')}",
            lambda: "as-path prepend" + f" {OUR_AS}" * draw.randint(1, 2),
            lambda: "community " + pick("none", *[" ".join(some(STANDARD * 3 + list(WELL_KNOWN), 2)) + it for it in ("", " additive", " additive")]),
            lambda: "large-community " + pick("none", *[" ".join(some(LARGE, 2)) + it for it in ("", " additive")]),
            lambda: f"extcommunity {pick('rt', 'soo')} {pick(*TARGETS, '200000:1', '192.0.2.1:1')}",
            lambda: f"comm-list {self.communities('community', 0)} delete",
            lambda: f"large-comm-list {self.communities('large-community', 0)} delete",
            lambda: pick(f"ip next-hop {pick(*HOPS)}", "ipv6 next-hop global 2a00::c000:202"),
        ]
        lines = [f"match {it()}" for it in draw.sample(matches, pick(0, 1, 1, 1, 1, 2))]
        permits = not lines or draw.random() < 0.75
        lines += [f"set {it()}" for it in draw.sample(changes, pick(0, 1, 2, 3) * permits)]
        lines += [pick("on-match next", f"on-match goto {sequence + 10}", f"continue {sequence + 5}")] * (permits and draw.random() < 0.4)
        return f"route-map M{self.n} {'permit' if permits else 'deny'} {sequence}\n" + "".join(f" {it}\n" for it in lines) + "exit\n"

    @staticmethod
    def file(filters):
        peers = [(WATCHER, OUR_AS, [])] + [(address(it.n), asn(it.n), it.lines) for it in filters]
        text = "".join(it.text for it in filters) + "route-map NOTHING deny 10\nexit\n" * any(it.n < FILTERS for it in filters)
        text += f"router bgp {OUR_AS}\n bgp router-id {OLD}\n no bgp ebgp-requires-policy\n coalesce-time 0\n" + " bgp route-reflector allow-outbound-policy\n" * (SEED % 2)
        for peer, its_as, _ in peers:
            text += "".join(f" neighbor {peer} {it}\n" for it in [f"remote-as {its_as}", "passive"] + ["ebgp-multihop 5"] * (its_as != OUR_AS))
        for family in ("ipv4 unicast", "ipv6 unicast", "ipv4 vpn"):
            text += f" address-family {family}\n"
            for peer, its_as, lines in peers:
                more = ["route-reflector-client" if its_as == OUR_AS else "attribute-unchanged next-hop"] + ["route-map NOTHING out"] * any(it.endswith(" in") for it in lines)
                is_left_out = lambda it, family=family: "vpn" in family and any(f"route-map M{f.n} " in it and re.search("set ip(v6)? next-hop", f.text) for f in filters)
                text += "".join(f"  neighbor {peer} {it}\n" for it in ["activate", *more, *lines] if not is_left_out(it))
            text += " exit-address-family\n"
        return text + "exit\n"

    def __str__(self):
        return self.text + "\n".join(self.lines)


def unlisted(kind, n):
    """A filter for which `import` lists no line."""
    for attempt in range(100):
        draw.seed(f"{SEED} {n} {attempt}")
        it = kind(n)
        if not translated(kind.file([it]))[1]:
            return it
    sys.exit(f"FAIL: `import` lists a line for each of 100 filters, such as\n{it}")


def routes_of(n):
    draw.seed(f"{SEED} {n}")
    routes = {}
    for _ in range(ROUTES):
        family = pick(V4, V4, V6, VPN)
        few = lambda items: draw.sample(items, pick(0, 1, 2, 3))
        routes[family, str(prefix(n, family == V6))] = {
            "family": family, "path": draw.choices(ASNS, k=draw.randrange(4)), "as_set": sorted({7, *few(ASNS)}) if family == V6 and draw.random() < 0.5 else (),
            "communities": few(STANDARD) + [pick(*WELL_KNOWN.values())] * (draw.random() < 0.15), "large": few(LARGE), "targets": few(TARGETS),
            "med": pick(None, 0, 5, 50), "pref": pick(5, 100, 200), "hop": pick(*HOPS), "origin": draw.randrange(3),
        }
    return routes


def check(lab):
    with open(os.environ["DRAWN"]) as file:
        text, filters = json.load(file)
    receivers = [WATCHER] + [address(n) for n in range(FILTERS, 2 * FILTERS)]
    with old_reflector(lab, text):
        old, new = ({it: connect(it, FAMILIES, hold=60) for it in [*filters, WATCHER]} for connect in (to_old, to_new))
        everyone, sent = [*old.values(), *new.values()], {}
        for n in range(FILTERS):
            for (family, name), options in routes_of(n).items():
                sent["VPN " * (family == VPN) + name] = address(n), options
                for side in (old, new):
                    side[address(n)].send(announcement(side[address(n)], name, **options))
        for it in everyone:
            for family in FAMILIES:
                it.end_of_rib(family)

        def differences():
            """One for each filter. A route that was imported differently says nothing of the export filters."""
            tables, found, skipped = {it: (table(old[it]), table(new[it])) for it in receivers}, {}, set()
            for receiver, (theirs, ours) in tables.items():
                keys = sorted({key for key, _ in theirs.items() ^ ours.items()} - skipped)
                for key in keys:
                    sender, options = sent[key]
                    blamed = sender if receiver == WATCHER else receiver
                    what = f"{key} to {receiver}: the old reflector sends {theirs.get(key, 'nothing')}; Stratus sends {ours.get(key, 'nothing')}"
                    found.setdefault(blamed, f"`import` lists no line, but {what}\n{sender} announced {options}. The filter of {blamed}:\n{filters[blamed]}\n")
                skipped |= set(keys) if receiver == WATCHER else set()
            return list(found.values())

        assert wait_for(lambda: len(old[WATCHER].table) > len(sent) // 5, 30), "the old reflector sends too little"
        for _ in range(int(os.environ.get("PATIENCE", 30))):
            quiet(everyone, 1)
            if not (found := differences()):
                break
        assert not any(it.ended for it in old.values()), [it.ended for it in old.values()]
        print(f"{len(filters)} filters, {len(sent)} routes, {sum(len(old[it].table) for it in receivers)} advertisements")
        return found + [f"the session of {it.address} ends with {it.ended}" for it in new.values() if it.ended]


def try_on(name):
    kind = {"bird": Bird, "frr": Frr}[name]
    filters = [unlisted(kind, n) for n in range(2 * FILTERS)]
    new, notes = translated(text := kind.file(filters))
    assert not notes, notes
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump([text, {address(it.n): str(it) for it in filters}], file)
        file.flush()
        os.environ["DRAWN"] = file.name
        print(f"{name}, seed {SEED}:", flush=True)
        try:
            run(check, new, seconds=240)
        except SystemExit as end:
            return end.code


if "ATTACK_FILES" in os.environ:
    run(check, "")
if not os.path.exists(BIRD) or not os.path.exists(BGPD):
    sys.exit(2)
statuses = [try_on(it) for it in KINDS]
sys.exit(1 if 1 in statuses else max(statuses))
