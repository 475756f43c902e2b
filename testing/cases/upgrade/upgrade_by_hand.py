#!/usr/bin/env python3
"""Follows docs/upgrade.md by hand, and judges what peers get. two_clusters.py has the arguments."""

import itertools
import re
import signal
import socket
import struct
import time

from common import SERVICE, attribute, background, message, update, wait_for
from speakers import V4, V6, VPN, route, say
from two_clusters import (
    CLIENTS,
    FAMILIES,
    LAYOUT,
    PEERS,
    ROUNDS,
    SIZES,
    STEPS,
    Pair,
    connect,
    draw,
    failed,
    run_row,
    varied_load,
)
from wiring import LIBC

RTC = 1, 132
SERVICES = """
[[bmp]]
address = "198.19.9.1:1790"
[rpki]
caches = ["10.1.0.10:3323"]
[policy.validated]
default = "accept"
term = [{ match.rpki = ["invalid"], then.action = "reject" }]
"""
BIRD = f"""router id 198.19.4.1;
log stderr all;
protocol device {{}}
protocol bfd {{ multihop {{ interval 100 ms; multiplier 3; }}; debug {{ events }}; }}
protocol static {{ ipv4; route 30.1.0.0/16 blackhole; }}
protocol bgp reflector {{
    local 198.19.4.1 as 65000; neighbor {SERVICE} as 65000; strict bind; bfd on; hold time 3; connect delay time 1;
    debug {{ states, events }}; ipv4 {{ import all; export where source = RTS_STATIC; add paths rx; }};
}}
"""
FRR = f"""router bgp 65000
 bgp router-id 198.19.2.9
 bgp log-neighbor-changes
 no bgp network import-check
 neighbor {SERVICE} remote-as 65000
 neighbor {SERVICE} update-source 198.19.2.9
 neighbor {SERVICE} password secret
 neighbor {SERVICE} timers 3 9
 neighbor {SERVICE} timers connect 1
 address-family ipv4 vpn
  neighbor {SERVICE} activate
"""


def target(number):
    return struct.pack("!HHI", 2, 65000, number)


def membership(peer, number, wanted=True):
    field = b"\x60" + struct.pack("!I", 65000) + target(number)
    if not wanted:
        return update(attribute(0x80, 15, struct.pack("!HB", *RTC) + field))
    common = attribute(0x40, 1, b"\0") + attribute(0x40, 2, b"") + attribute(0x40, 5, struct.pack("!I", 100))
    return update(attribute(0x80, 14, struct.pack("!HBB", *RTC, 4) + peer.id + b"\0" + field) + common)


def vpns(net):
    """A source of four VPNs, and the routes of each."""
    source, keys = net.peer("198.19.5.1", [VPN]), [[route(VPN, f"11.{n}.{i}.0/24") for i in range(50)] for n in range(4)]
    source.send(b"".join(source.announcement(it, attribute(0xC0, 16, target(n))) for n, it in enumerate(keys)))
    return source, keys


def held(peer, family):
    return {key for key in list(peer.table) if key[0] == family}


def serve(host, address, action):
    with open(f"/run/netns/{host}") as there:
        LIBC.setns(there.fileno(), 0)
    server = socket.create_server(address)
    while True:
        background(action, server.accept()[0])


def answer_with_roas(client, roas=((bytes([8, 40]), 1),)):
    """By default 40.0.0.0/8 belongs to AS 1."""
    pdus = [struct.pack("!BHIBBBx4sI", 4, 0, 20, 1, bits[0], 24, bits[1:], origin) for bits, origin in roas]
    try:
        while query := client.recv(12):
            roa = b"".join(query[:1] + it for it in pdus) * (query[1] == 2)
            end = struct.pack("!BBHI4I", query[0], 7, 1, 24, 1, 30, 30, 7200)
            client.sendall(struct.pack("!BBHI", query[0], 3, 1, 8) + roa + end)
    except OSError:
        pass


def manual(net):
    """The five steps and the way back, with quiet input and every kind of peer: none may notice."""
    pair, collected = Pair(net, LAYOUT, CLIENTS + 'import = "validated"', PEERS + SERVICES, SIZES), []

    def collect(connection):
        stream, kinds = connection.makefile("rb"), []
        collected.append(kinds)
        try:
            while len(head := stream.read(6)) == 6:
                kinds.append(head[5])
                stream.read(int.from_bytes(head[1:5], "big") - 6)
        except OSError:
            pass
        kinds.append("closed")

    background(serve, "p", ("198.19.9.1", 1790), collect)
    background(serve, "n0", ("10.1.0.10", 3323), answer_with_roas)
    pair.old.start()
    pair.old.settle()
    load, (source, keys) = varied_load(net), vpns(net)
    net.sh("p", "ip address add 198.19.4.1/32 dev lo; ip address add 198.19.2.9/32 dev lo")
    router = net.spawn("p", "bird", "bird", "-f", "-c", net.write("bird.conf", BIRD), "-s", f"{net.files}/bird.ctl")
    words = ["-f", net.write("frr.conf", FRR), "-i", f"{net.files}/frr.pid", f"--vty_socket={net.files}", "--vty_port=0"]
    net.spawn("p", "frr", "/usr/lib/frr/bgpd", "--skip_runas", "-Z", "-l", "198.19.2.9", "--log=stdout", *words)
    edge, late, origin = net.peer("198.19.5.2", [VPN, RTC]), net.peer("198.19.5.3", [VPN, RTC], restart=60), net.peer("198.19.5.4", [V4])
    edge.send(membership(edge, 0))
    edge.end_of_rib(RTC)
    late.send(membership(late, 1))
    invalid, default, last = (route(V4, it) for it in ("40.1.0.0/16", "0.0.0.0/0", "41.0.0.0/8"))
    half = origin.announcement([last])
    origin.send(origin.announcement([invalid, default], length=1))
    halting = net.peer("198.19.5.5", [V4], hold=0)
    halting.send(half[:25])
    client, everyone = load.listeners[0], [*load.listeners, *load.sources, source, edge, late, origin, halting]
    assert wait_for(lambda: time.sleep(0.2) or net.log(r"to Up.*bird.log") and net.log(r" Up.*frr.log"), 20), net.log("bird.log")
    load.start()
    time.sleep(2)
    found = load.verdict() + pair.wire(resets=True)
    time.sleep(1)

    def record():
        bird = net.sh("p", f"birdc -s {net.files}/bird.ctl show protocols all reflector")
        frr = net.sh("p", f"vtysh --vty_socket {net.files} -d bgpd -c 'show bgp neighbors'")
        counts = re.findall(r"Import (?:updates|withdraws): +\d+|Updates: +\d+ +\d+|dropped \d+", bird + frr)
        assert len(counts) == 4, bird + frr
        return {it.address: (it.updates, it.ended) for it in everyone} | {"counts": counts, "bird": net.log("bird.log")[-2:]}

    def step(name, complaints, changes):
        nonlocal before
        time.sleep(1.5)
        before, was = record(), before
        complaints += [f"{key}: {was[key]} became {it}" for key, it in before.items() if was[key] != it] + pair.wire(changes)
        say(name, complaints)
        found.extend(f"{name}: {it}" for it in complaints)

    before = record()
    pair.start()
    step("the shadow starts", [], 0)
    check = pair.command("check")
    say(check.communicate()[0])
    step("check", failed(it_fails=check.returncode == 0), 0)
    step("run", pair.hand_over(), 1)
    say(pair.new.do("cluster", "stop", "--force"))
    step("stop", failed(nodes_run_on=wait_for(lambda: not pair.new.living(), 20)), 0)
    pair.start()
    step("the old cluster starts", failed(it_speaks=not pair.new.speaks()), 0)
    step("back", pair.hand_over(), 1)
    step("again", pair.hand_over(), 1)
    for at in "Copying", "paused", "drained", "sealed", "adopted", "released":
        pair.hand_over(at, lambda command: command.kill())
        step(f"the command dies at {at}", [], 1)
        if pair.new.speaks():
            pair.swap()
    pair.new.kill()
    if len(pair.old.hosts) > 2:
        pair.old.kill(1)
        step("a death", [], 0)
    waits = VPN not in late.ends_of_rib
    late.end_of_rib(RTC)
    edge.send(membership(edge, 2) + membership(edge, 0, False))
    halting.send(half[25:])
    origin.send(origin.withdrawal([default]))
    router.send_signal(signal.SIGSTOP)
    load.start()
    time.sleep(3)
    say("collectors:", [(len(it), it.count(3), it[-1:]) for it in collected])
    return found + load.verdict() + failed(
        end_of_rib_did_not_wait_or_come=waits and late.ends_of_rib.count(VPN) == 1,
        memberships_are_not_followed=held(edge, VPN) == set(keys[2]) and held(late, VPN) == set(keys[1]),
        bfd_misses_a_dead_peer=net.log("session ended.*BFD"),
        the_half_message_is_lost=last in client.table,
        an_invalid_route_was_sent=invalid not in client.table,
        default_routes_are_wrong=all((default in it.table) == it.address.startswith("198.19.3.") for it in load.listeners),
        old_bmp_connections_stay=all(it[-1:] == ["closed"] for it in collected[:-1]),
        the_collector_lacks_peers=collected[-1].count(3) >= len(everyone) + 2 and "closed" not in collected[-1],
    )


def faults(net):
    """Under load, one node of either cluster, the command, or both fail at some step. No peer may notice."""
    pair = Pair(net, LAYOUT, CLIENTS, PEERS, SIZES)
    pair.start()
    load, found = varied_load(net, rate=300), []
    pair.wire()
    for _ in range(int(ROUNDS)):
        at, side, node = draw.choice(STEPS), draw.choice([pair.old, pair.new]), draw.randrange(3)
        how, fate = draw.choice(["kill", "pause", "cut", "term", "none"]), draw.choice(["runs", "runs", "waits", "dies", "sleeps"])
        seconds, name = draw.choice([0.1, 0.5, 3]), f"at {at.strip()}, {how} {'old' if side is pair.old else 'new'} {node}, and the command {fate}"

        def strike(command, side=side, node=node, how=how, fate=fate, seconds=seconds):
            if fate != "runs":
                command.send_signal(signal.SIGKILL if fate == "dies" else signal.SIGSTOP)
            if how == "cut":
                pair.cut(side.hosts[node], True)
            elif how != "none":
                side.signal({"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "term": signal.SIGTERM}[how], node)
            if fate == "waits":
                command.send_signal(signal.SIGCONT)
            time.sleep(seconds)
            command.send_signal(signal.SIGCONT)
            side.signal(signal.SIGCONT)
            pair.cut(side.hosts[node], False)
            wait_for(lambda: how not in ("kill", "term") or node not in side.living(), 20)

        say(name, "for", seconds)
        load.start()
        speaker = pair.old
        complaints = pair.hand_over(at, strike) * (fate != "dies")
        time.sleep(2.5 * (fate == "dies"))
        pair.start()
        if speaker is pair.old and pair.new.speaks():
            pair.swap()
        complaints += failed(not_just_one_speaks=pair.old.speaks() and not pair.new.speaks()) + load.verdict()
        # The manual lets an old node that has missed the commit repeat itself.
        complaints += pair.wire(None if side is speaker and how in ("cut", "pause") else 1)
        say(f"longest wait {load.longest_pause:.2f} s", complaints)
        found += [f"{name}: {it}" for it in complaints]
        if any(it.ended for it in load.listeners + load.sources):
            break
    return found


def busy(net):
    """Hand-overs, some with a death, while a table floods in and out, readers crawl and stall, and peers join, restart, refresh and change memberships."""
    pair = Pair(net, LAYOUT, CLIENTS, PEERS, SIZES)
    pair.start()
    load, (source, keys), found, wanted = varied_load(net, rate=100), vpns(net), [], set()
    flooder, edge = net.peer("198.19.6.1", [V4]), net.peer("198.19.5.2", [VPN, RTC], buffer=4096)
    crawlers = [net.peer(f"198.19.{3 + 3 * (n % 2)}.{10 + n}", FAMILIES, 90, add_path=n // 2, buffer=4096, seen=load._seen) for n in range(4)]
    refresher = net.peer("198.19.3.3", FAMILIES, refresh=True, seen=load._seen)
    load.listeners += [*crawlers, refresher]
    edge.end_of_rib(RTC)
    table, own = [route(V4, f"{50 + n % 100}.{n // 100}.0.0/16") for n in range(8000)], [route(V4, f"42.{n}.0.0/16") for n in range(40)]
    flooded, kept, restarter, versions = set(), [], net.peer("198.19.6.2", [V4], restart=60), itertools.count()

    def flood():
        is_on, start = draw.random() < 0.7, draw.randrange(0, 6000, 20)
        for part in (table[at : at + 20] for at in range(start, start + 2000, 20)):
            tag = attribute(0xC0, 8, struct.pack("!I", next(versions)))
            flooder.send(flooder.announcement(part, tag) if is_on else flooder.withdrawal(part))
            (flooded.update if is_on else flooded.difference_update)(part)

    def crawl():
        it = draw.choice([*crawlers, edge])
        it.reads, it.rate = draw.random() < 0.6, draw.choice([2000, 40_000, 0])

    def restart():
        nonlocal restarter, kept
        restarter.hang_up(True)
        time.sleep(draw.random() / 2)
        restarter, kept = connect(net, restarter.address, [V4], restart=60, restarted=True), own[:10] + draw.sample(own[10:], 15)
        restarter.send(restarter.announcement(kept))
        time.sleep(draw.random() / 2)
        restarter.end_of_rib(V4)

    def join():
        it = connect(net, f"198.19.3.{100 + next(versions) % 100}", [V6], restart=60)
        has_end = wait_for(lambda: it.ends_of_rib or it.ended, 20)
        found.extend([f"a joiner has {len(it.table)} routes, and {it.ends_of_rib}: {it.ended}"] * (not has_end or len(it.table) != 101))
        it.hang_up()

    def refresh():
        refresher.refreshes.clear()
        refresher.refresh(draw.choice([V6, VPN]))
        wait_for(lambda: len(refresher.refreshes) > 1, 20)
        found.extend(failed(a_refresh_lacks_its_markers=[it[2] for it in refresher.refreshes] == [1, 2]))

    def retarget():
        wanted.symmetric_difference_update([number := draw.randrange(4)])
        edge.send(membership(edge, number, number in wanted))

    def strike(command):
        if (choice := draw.randrange(4)) == 0:
            command.send_signal(signal.SIGSTOP)
            time.sleep(2.3)
            command.send_signal(signal.SIGCONT)
        elif choice < 3:
            (pair.old, pair.new)[choice - 1].kill(draw.randrange(3))

    def repeat(action):
        while is_busy:
            action()
            time.sleep(draw.random())

    def judge(peer, key, path_id, value):
        load._seen(peer, key, path_id, value)
        if peer.table.get(key, {}).get(path_id) == value:
            found.append(f"{peer.address} got a needless {'announcement' if value else 'withdrawal'}")
        if not value and key in own[:10] and not peer.add_path:
            found.append(f"{peer.address} lost a stale route")

    for it in [*load.listeners[:-1], edge]:
        it.seen = judge
    pair.wire()
    load.start()
    is_busy = True
    threads = [background(repeat, it) for it in (flood, crawl, restart, join, refresh, retarget)]
    for _ in range(int(ROUNDS)):
        time.sleep(draw.random() * 2)
        found += pair.hand_over(draw.choice(STEPS[4:]), strike)
        pair.start()
    is_busy = False
    for it in threads:
        it.join()
    for it in [*crawlers, edge]:
        it.reads, it.rate = True, 0
    found += load.verdict()
    names = {*table, *own}
    are_right = wait_for(lambda: time.sleep(0.2) or all(held(it, V4) & names == flooded | set(kept) for it in load.listeners), 30)
    same = wait_for(lambda: time.sleep(0.2) or all(crawlers[1].table.get(it) == load.listeners[0].table.get(it) for it in table), 10)
    return [f"{found.count(it)} times: {it}" for it in sorted(set(found))] + pair.wire(int(ROUNDS), True) + failed(
        tables_are_wrong=are_right and same,
        memberships_are_not_followed=wait_for(lambda: held(edge, VPN) == {it for n in wanted for it in keys[n]}, 10),
        a_session_has_ended=not any(it.ended for it in (source, flooder, edge, restarter)),
    )


def disks(net):
    """All nodes of one cluster or of both are killed or stopped at some step. Started again, just one cluster speaks."""
    pair, found = Pair(net, LAYOUT, CLIENTS.replace("true\n", "false\n"), PEERS, SIZES), []
    pair.start()
    for _ in range(int(ROUNDS)):
        load = varied_load(net)
        load.start()
        at, how, fate = draw.choice(STEPS), draw.choice(["kill", "kill", "stop"]), draw.choice([signal.SIGKILL, signal.SIGCONT])
        sides, speaker = draw.choice([[pair.old], [pair.new], [pair.old, pair.new]]), pair.old
        name = f"at {at.strip()}, {how} {['old' if it is speaker else 'new' for it in sides]}, and the command gets {fate.name}"

        def strike(command, sides=sides, how=how, fate=fate, name=name):
            command.send_signal(signal.SIGSTOP)
            for side in sides:
                if how == "stop":
                    background(lambda side=side: say(side.do("cluster", "stop", "--force")))
                else:
                    side.signal(signal.SIGKILL)
            time.sleep(draw.choice([0, 0.02, 0.1]))
            command.send_signal(fate)
            if not wait_for(lambda: not any(it.living() for it in sides), 15):
                found.append(f"{name}: {[it.living() for it in sides]} run on")
            for side in sides:
                side.kill()
                side.start()

        say(name)
        pair.wire()
        pair.hand_over(at, strike)
        pair.start()
        time.sleep(3)
        if speaker is pair.old and pair.new.speaks():
            pair.swap()
        complaints = failed(not_just_one_speaks=pair.old.speaks() and not pair.new.speaks()) + pair.wire(1, True)
        complaints += load.verdict() if pair.old not in sides else []
        say("moved" if pair.old is not speaker else "stayed", {it.ended for it in load.listeners}, complaints)
        found.extend(f"{name}: {it}" for it in complaints)
        load.close()
        time.sleep(0.5)
    return found


def differences(net):
    """The clusters have different ROAs, while routes change and readers stall. Every table must be what a model says."""
    pair, found = Pair(net, LAYOUT, CLIENTS + 'import = "validated"', PEERS + SERVICES, SIZES), []
    keys = [route(V4, f"{20 + n % 100}.{n // 100}.0.0/16") for n in range(1500)]
    roas = {side: {key: draw.randrange(4) for key in keys} for side in "ab"}

    def answer(client):
        side = "b" if client.getpeername()[0].startswith("10.1.0.2") else "a"
        answer_with_roas(client, [(key[1], origin) for key, origin in roas[side].items() if origin])

    def judge(peer, key, path_id, value):
        if peer.table.get(key, {}).get(path_id) == value:
            found.append(f"{peer.address} got a needless {'announcement' if value else 'withdrawal'}")
        if value and 8 in value:
            if value[8] < newest.get((peer, key, value[3]), b""):
                found.append(f"{peer.address} stepped back")
            newest[peer, key, value[3]] = value[8]

    background(serve, "n0", ("10.1.0.10", 3323), answer)
    pair.start()
    addresses = [f"198.19.0.{n}" for n in range(1, 8)] + ["198.19.3.1", "198.19.3.2"]
    peers = [connect(net, it, [V4], hold=90, add_path=n % 2, seen=judge, buffer=4096) for n, it in enumerate(addresses)]
    paths, newest, versions = {key: {} for key in keys}, {}, itertools.count(1)

    def change(count):
        for _ in range(count):
            key, origin, tag = draw.choice(keys), draw.randint(1, 3), struct.pack("!I", next(versions))
            source = peers[origin - 1]
            if draw.random() < 0.2:
                paths[key].pop(origin, None)
                source.send(source.withdrawal([key]))
            else:
                paths[key][origin] = tag
                text = source.announcement([key], attribute(0xC0, 8, tag), 1)
                source.send(text.replace(struct.pack("!I", 63000), struct.pack("!I", origin), 1))

    def churn():
        while is_busy:
            change(10)
            time.sleep(0.01)

    def wrong(peer):
        def due(key):
            valid = [it for it in sorted(paths[key]) if roas[pair.old.name][key] in (0, it)]
            return sorted(paths[key][it] for it in valid[: 1 + peer.add_path] if peers[it - 1] is not peer)

        return sum(due(key) != sorted(it[8] for it in list(peer.table.get(key, {}).values())) for key in keys)

    change(5000)
    for _ in range(int(ROUNDS)):
        is_busy = draw.random() < 0.7
        churner = background(churn)
        for it in draw.sample(peers, 4):
            it.reads = False
        for _ in range(draw.randint(1, 2)):
            found += pair.hand_over(words=["--allow-differences", "2000"])
        pair.old.kill(draw.randrange(3))
        is_busy = False
        churner.join()
        for it in peers:
            it.reads = True
        if not wait_for(lambda: time.sleep(0.2) or not any(map(wrong, peers)), 30):
            return [f"tables are wrong: {[(it.address, wrong(it), it.ended) for it in peers]}"]
        pair.start()
    return [f"{found.count(it)} times: {it}" for it in sorted(set(found))] + pair.wire()


def lossy(net):
    """Peers are behind a link that loses 5%. One is cut off, one keeps being refused, and one is dialled."""
    pair, dials = Pair(net, LAYOUT, CLIENTS, PEERS + '[[peer]]\naddress = "198.19.8.1"\ngroup = "clients"\nttl_security = 3', SIZES), []
    net.sh("p", "echo 255 >/proc/sys/net/ipv4/ip_default_ttl")
    background(serve, "p", ("198.19.8.1", 179), dials.append)
    pair.start()
    load, found = varied_load(net, rate=300, padding=100), []
    assert wait_for(lambda: dials, 40)
    lost = net.peer("198.19.8.2", FAMILIES, 90, seen=load._seen)
    load.listeners += [lost, net.peer("198.19.8.1", FAMILIES, connected=dials[-1], seen=load._seen)]
    dials.clear()

    def knock():
        while True:
            try:
                net.peer("198.19.8.3", asn=64999, patience=1)
            except OSError:
                pass

    background(knock)
    net.sh("p", "ip rule add from 198.19.8.2 blackhole")
    net.sh("r", "nft 'table inet loss { chain f { type filter hook forward priority 0; numgen random mod 20 0 drop; }; }'")
    load.start()
    pair.wire()
    for _ in range(int(ROUNDS)):
        found += pair.hand_over()
        time.sleep(draw.random())
    net.sh("p", "ip rule del from 198.19.8.2 blackhole")
    return found + load.verdict() + pair.wire(int(ROUNDS), True) + failed(a_connected_peer_was_dialled=not dials)


def meanwhile(net):
    """Peers and the operator act in a pause that is drawn out. Each act takes effect, whether the pause commits or not."""
    pair, found = Pair(net, LAYOUT, CLIENTS + "max_prefixes = 20", PEERS, SIZES), []
    pair.start()
    client = connect(net, "198.19.1.1", [V4])
    acts = {
        "withdraws": lambda peer, key: peer.send(peer.withdrawal([key])),
        "ceases": lambda peer, _: peer.send(message(3, b"\6\2")),
        "closes": lambda peer, _: peer.hang_up(),
        "resets": lambda peer, _: peer.hang_up(True),
        "garbles": lambda peer, _: peer.send(bytes(19)),
        "falls silent": lambda peer, _: setattr(peer, "speaks", False),
        "overflows": lambda peer, _: peer.send(peer.announcement([route(V4, f"60.{n}.0.0/16") for n in range(30)])),
        "is cleared": lambda peer, _: pair.old.do("peer", "clear", peer.address)[0] and peer.hang_up(),
        "reconnects": lambda peer, _: peer.hang_up(True) or connect(net, peer.address, [V4]),
    }
    cases = itertools.product(acts, ["paused", "sealed"], [signal.SIGCONT, signal.SIGKILL])
    for number, (act, at, fate) in enumerate(cases):
        peer, key = connect(net, f"198.19.10.{number}", [V4], hold=3 if "silent" in act else 9), route(V4, f"61.{number}.0.0/16")
        peer.send(peer.announcement([key]))
        assert wait_for(lambda key=key: key in client.table, 10)

        def strike(command, act=act, peer=peer, key=key, fate=fate):
            command.send_signal(signal.SIGSTOP)
            background(acts[act], peer, key)
            time.sleep(0.3)
            command.send_signal(fate)

        found += pair.hand_over(at, strike) * (fate == signal.SIGCONT)
        since = time.monotonic()
        found += [f"a peer {act} at {at}, {fate.name}, and its route stays"] * (not wait_for(lambda key=key: key not in client.table, 8))
        say(f"ACT {act} at {at}, {fate.name}: {time.monotonic() - since:.1f} s, {peer.ended}")
        if pair.new.speaks():
            pair.swap()
    return found + pair.wire(resets=True) + failed(the_client_is_lost=not client.ended)


def flood(net):
    """Peers keep announcing or withdrawing 200,000 prefixes each. One peer keeps a path to all."""
    pair, found = Pair(net, LAYOUT, CLIENTS), set()
    pair.start()
    blocks = [[(V4, struct.pack("!BHB", 24, 0x1400 + block, n)) for n in range(250)] for block in range(800)]
    sources, tags, newest = [connect(net, f"198.19.0.{n}", [V4], hold=30) for n in (1, 2, 3)], {}, {}

    def judge(peer, key, _, value):
        if not value:
            found.add("a prefix was withdrawn")
        elif value[8] < newest.get((key, value[3]), b"") or peer.table.get(key) == {0: value}:
            found.add("a route stepped back, or came twice")
        else:
            newest[key, value[3]] = value[8]

    def table(number, turn):
        source, tags[number] = sources[number], struct.pack("!HH", number, turn)
        if number < 2 and draw.random() < 0.5:
            del tags[number]
            return b"".join(map(source.withdrawal, blocks))
        return b"".join(source.announcement(it, attribute(0xC0, 8, tags[number])) for it in blocks)

    client = net.peer("198.19.1.1", [V4], 30, seen=judge)
    sources[2].send(table(2, 0))
    assert wait_for(lambda: len(client.table) == 200_000, 30)

    def flap():
        while is_busy:
            number = draw.randrange(3)
            sources[number].send(table(number, next(turns)))
            time.sleep(draw.random() / 3)

    turns = itertools.count(1)
    for _ in range(int(ROUNDS)):
        is_busy = True
        flapper = background(flap)
        found.update(pair.hand_over())
        is_busy = False
        flapper.join()
        if not wait_for(lambda: time.sleep(0.3) or all(it[0][8] == tags[min(tags)] for it in list(client.table.values())), 30):
            found.add("the table is wrong")
    return [*found, *pair.wire(), *failed(a_session_has_ended=not any(it.ended for it in [client, *sources]))]


run_row(target, membership, vpns, held, serve, answer_with_roas, manual, faults, busy, disks, differences, lossy, meanwhile, flood)
