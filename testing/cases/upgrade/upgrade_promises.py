#!/usr/bin/env python3
"""The manual's page on upgrades, against the wire. The argument names a row: one of the functions in ROWS."""

import json
import os
import socket
import struct
import subprocess
import sys
import time

from common import LAB, STRATUS, background, config, update, wait_for
from operating import cli, many, said
from speakers import V4, Speaker, route, run_lab, say, settle

CLIENT, SLOW = "198.19.0.1", "198.19.0.2"
NEW = 3


def failed(**claims):
    return [name.replace("_", " ") for name, holds in claims.items() if not holds]


def feed(number, keys, **options):
    peer = Speaker(f"198.18.1.{number}", [V4], **options)
    peer.send(peer.announcement(keys) + update())
    return peer


def command(lab, verb, *words, back=False):
    sides = [("stratus.toml", "n0"), ("second.toml", f"n{NEW}")]
    (old, old_node), (new, node) = reversed(sides) if back else sides
    files = ["--from", f"{lab.files}/{old}", "--to", f"{lab.files}/{new}"]
    done = lab.on(0, STRATUS, "upgrade", verb, *files, "--from-node", old_node, "--node", node, *words)
    say(said(done))
    return done


def connects(number):
    try:
        peer = Speaker(f"198.18.1.{number}", [V4], patience=1)
    except OSError:
        return False
    return not wait_for(lambda: peer.ended, 0.5)


def duty(lab, node):
    return json.loads(cli(lab, "--json", "show", "cluster", node=node).stdout or "{}").get("cluster", {}).get("duty")


def stale(lab):
    """Stale routes keep their deadlines, and End-of-RIB or EoRR ends just those that were not sent again."""
    gone, keys = {}, many(9)
    client = Speaker(CLIENT, [V4], seen=lambda _, key, __, found: found or gone.setdefault(key, time.monotonic()))
    long_lived = struct.pack("!BBHBB", 71, 7, *V4, 0x80) + (13).to_bytes(3, "big")
    keeper = Speaker(SLOW, [V4], restart=60, more=long_lived)
    dead, late, back = feed(1, keys[:1], restart=14), feed(2, keys[1:3], restart=60), feed(3, keys[3:5], restart=60)
    refreshing, lasting = feed(4, keys[5:8], refresh=True), feed(5, keys[8:], restart=1, more=long_lived)
    assert wait_for(lambda: len(client.table) == 9, 10)
    since = time.monotonic()
    for peer in dead, late, back, lasting:
        peer.hang_up(True)
    back = Speaker("198.18.1.3", [V4], restart=60, restarted=True)
    back.send(back.announcement(keys[3:4]))
    refreshing.refresh(V4, 1)
    refreshing.send(refreshing.announcement(keys[5:6]))
    assert wait_for(lambda: keys[8] in gone, 5)
    time.sleep(0.5)
    had = client.updates, keeper.updates
    # Like a takeover, each may lengthen a wait by up to a second.
    for _ in range(3):
        lab.fault("upgrade")
    assert time.monotonic() - since < 13, "the upgrades took too long to show anything"
    is_quiet = had == (client.updates, keeper.updates) and keys[8] in keeper.table
    late = feed(2, keys[1:2], restart=60, restarted=True)
    back.send(update())
    refreshing.send(refreshing.announcement(keys[6:7]))
    refreshing.refresh(V4, 2)
    wait_for(lambda: keys[8] not in keeper.table, 20)
    long_lived_s = time.monotonic() - since
    wait_for(lambda: keys[0] in gone, 5)
    say("gone after", {key: round(at - since, 1) for key, at in gone.items()}, "and long-lived after", long_lived_s)
    return failed(
        clients_were_sent_updates=is_quiet,
        the_wrong_routes_are_left=set(client.table) == set(keeper.table) == {keys[n] for n in (1, 3, 5, 6)},
        the_restart_time_has_moved=14 <= gone.get(keys[0], 0) - since < 17,
        the_long_lived_time_has_moved=14 <= long_lived_s < 17,
        a_session_has_ended=not any(it.ended for it in (client, keeper, late, back, refreshing)),
    )


def stalled(lab):
    """A client that stops in its first table gets the rest, and one End-of-RIB. A message that is half sent goes on."""
    keys, client, source = many(20_001), Speaker(CLIENT, [V4]), Speaker("198.18.1.1", [V4], hold=0)
    for at in range(0, 20_000, 2):
        source.send(source.announcement(keys[at : at + 2], struct.pack("!BBB50I", 0xC0, 8, 200, *range(at, at + 50))))
    assert wait_for(lambda: len(client.table) == 20_000, 30)
    heard = []

    def stall(peer, key, *_):
        heard.append(key)
        peer.reads &= len(heard) != 100

    slow = Speaker(SLOW, [V4], buffer=4096, seen=stall)
    last = source.announcement(keys[-1:])
    source.send(source.withdrawal(keys[:500]) + last[:30])
    assert wait_for(lambda: len(client.table) == 19_500 and not slow.reads, 10)
    lab.fault("upgrade")
    was_behind = len(heard) < 10_000 and not slow.ends_of_rib
    source.send(last[30:])
    slow.reads = True
    has_all = wait_for(lambda: slow.ends_of_rib and slow.table == client.table and len(slow.table) == 19_501, 20)
    withdrawn = set(keys[:500])
    return failed(
        the_client_was_not_behind=was_behind,
        the_tables_differ=has_all,
        routes_came_twice=sum(key not in withdrawn for key in heard) == 19_501,
        not_just_one_end_of_rib=len(slow.ends_of_rib) == 1,
        a_session_has_ended=not (slow.ended or client.ended or source.ended),
    )


def operator(lab):
    """Hold-downs and the history move. The old cluster can be stopped and started, and stays silent."""
    keys, client = many(6), Speaker(CLIENT, [V4])
    greedy, modest = feed(1, keys[:5]), feed(2, keys[5:])
    assert wait_for(lambda: greedy.ended and set(client.table) == set(keys[5:]), 10)
    assert cli(lab, "peer", "disable", "198.18.1.9").returncode == 0
    lab.fault("upgrade")
    refused = not connects(1), not connects(9)
    misdirected = cli(lab, "peer", "disable", "198.18.1.2")
    say(said(cli(lab, "config", "history", node=NEW)))
    say(said(cli(lab, "config", "rollback", "1", "--force", node=NEW)), said(cli(lab, "peer", "clear", "198.18.1.1", node=NEW)))
    say(said(cli(lab, "cluster", "stop", "--force")))
    time.sleep(3)
    lab.fault("restart", "all")
    is_silent = wait_for(lambda: duty(lab, 0) == "released", 20) and duty(lab, NEW) == "speaking"
    lab.fault("upgrade")
    return failed(
        the_hold_down_is_lost=refused[0],
        the_configuration_is_lost=refused[1],
        the_old_cluster_speaks_again=is_silent,
        the_old_cluster_confirms_a_change="is silent" in misdirected.stderr,
        a_clear_is_lost_on_the_way_back=connects(1),
        a_rollback_is_lost_on_the_way_back=connects(9),
        a_session_has_ended=not (client.ended or modest.ended),
    )


def disks(lab):
    """Full disks and a stranger's key move nothing. After a loss of power just one cluster speaks, and `force` wakes the other."""
    keys, client = many(1), Speaker(CLIENT, [V4])
    lab.fault("upgrade")
    with open(f"{lab.files}/second.toml") as file, open(f"{lab.files}/stranger.toml", "w") as stranger:
        stranger.write(file.read() + '[[node]]\nname = "n0"\naddress = "192.0.2.10:7379"\n')
    files = ["--from", stranger.name, "--to", f"{lab.files}/stratus.toml"]
    stolen = lab.on(0, STRATUS, "upgrade", "run", *files, "--node", "n0")
    full = [f"{lab.files}/n{node}/state.new" for node in (NEW, NEW + 1)]
    for path in full:
        os.symlink("/dev/full", path)
    unsaved = command(lab, "run", "--timeout", "1s", back=True)
    for path in filter(os.path.islink, full):
        os.remove(path)
    has_lasted = not client.ended
    say(said(cli(lab, "cluster", "stop", "--force", node=NEW)))
    lab.fault("restart", "all")
    is_silent = wait_for(lambda: duty(lab, 0) == "released", 20) and not connects(1)
    say(said(lab.on(0, STRATUS, "upgrade", "force", *files[2:], "--node", "n0", "--force")))
    client, _source = Speaker(SLOW, [V4]), feed(2, keys)
    return failed(
        any_key_of_the_authority_will_do="not that of one of this cluster's nodes" in stolen.stderr,
        full_disks_cost_sessions=unsaved.returncode == 1 and has_lasted,
        the_old_cluster_speaks_again=is_silent,
        force_does_not_work=wait_for(lambda: client.table, 10),
    )


def serve_roas(marker):
    """A cache that makes 10.1.0.0/16 invalid, but 10.2.0.0/16 instead for whoever connects once `marker` exists."""

    def serve(client, block):
        while query := client.recv(12):
            version, is_reset = query[0], query[1] == 2
            roa = struct.pack("!BBHIBBBx4BI", version, 4, 0, 20, 1, 16, 24, 10, block, 0, 0, 1)
            end = struct.pack("!BBHI4I", version, 7, 1, 24, 1, 30, 30, 7200)
            client.sendall(struct.pack("!BBHI", version, 3, 1, 8) + roa * is_reset + end)

    server = socket.create_server(("192.0.2.10", 3323))
    server.settimeout(120)
    while True:
        background(serve, server.accept()[0], 1 + os.path.exists(marker))


def differences(lab):
    """Clusters with different ROAs choose differently. That is shown and refused, and once allowed, peers get just that."""
    marker = f"{lab.files}/second-roas"
    cache = subprocess.Popen([LAB, "exec", "--node", "0", "--", sys.executable, __file__, "cache", marker])
    comes, goes, same = (route(V4, f"10.{block}.0.0/24") for block in (1, 2, 3))
    client, source = Speaker(CLIENT, [V4]), feed(1, [comes, goes, same])
    assert wait_for(lambda: set(client.table) == {goes, same}, 40)
    os.mkdir(marker)
    had = client.updates
    subprocess.run([LAB, "fault", "upgrade"], check=False)
    shown, refused = command(lab, "check"), command(lab, "run", "--allow-differences", "1")
    is_untouched = client.updates == had
    done = command(lab, "run", "--allow-differences", "2")
    time.sleep(2)
    cache.kill()
    return failed(
        check_does_not_show_them=all(it in shown.stdout for it in ("10.1.0.0/24: announced", "10.2.0.0/24: withdrawn")),
        too_many_are_allowed=refused.returncode == 1 and is_untouched,
        the_client_has_the_wrong_routes=done.returncode == 0 and set(client.table) == {comes, same},
        the_client_was_sent_more=client.updates == had + 2,
        a_session_has_ended=not (client.ended or source.ended),
    )


ROAS = """
[rpki]
caches = ["192.0.2.10:3323"]
[[policy.any.term]]
name = "invalid"
match.rpki = ["invalid"]
then.action = "reject"
"""
RESTART = "graceful_restart = true\nlong_lived_stale_time = 100"
ROWS = {
    stale: config(RESTART, RESTART),
    stalled: config(),
    disks: config(),
    operator: config(outside="max_prefixes = 3"),
    differences: config(rest=ROAS),
}

if sys.argv[1] == "cache":
    serve_roas(sys.argv[2])
os.environ.setdefault("STRATUS_SECOND_BIN", STRATUS)
row = next(it for it in ROWS if it.__name__ == sys.argv[1])
run_lab(lambda lab: row(lab) if settle(lab) else ["the cluster has not settled"], ROWS[row], seconds=120)
