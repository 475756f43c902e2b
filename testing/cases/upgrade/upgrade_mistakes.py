#!/usr/bin/env python3
"""What an operator may get wrong in an upgrade. two_clusters.py has the arguments."""

import os
import pathlib
import re
import shutil
import signal
import struct
import time

from common import background, proc, wait_for
from speakers import V4, V6, route, say
from two_clusters import (
    CLIENTS,
    LAYOUT,
    PEERS,
    ROUNDS,
    SIZES,
    Pair,
    connect,
    draw,
    failed,
    run_row,
    varied_load,
)
from wiring import Net


def mistakes(net):
    """What an operator may get wrong. No peer may notice."""
    pair, found = Pair(net, LAYOUT, CLIENTS, PEERS, SIZES), []
    pair.old.start()
    pair.old.settle()
    load = varied_load(net)
    pair.wire()

    def told(*commands):
        for it in commands:
            say("  ", it.communicate()[0].splitlines()[-1:])
        return [it.returncode for it in commands]

    def creator_starts_last():
        pair.new.start(1, 2)
        told(pair.command())
        pair.start()

    def wrong_files():
        told(*(pair.command(sides=it) for it in ((pair.new, pair.old), (pair.old, pair.old), (pair.new, pair.new))))

    def old_data_folder():
        file = net.write("third.toml", re.sub(r'(?m)^id = .*', "", pathlib.Path(pair.new.file).read_text()))
        for _ in "running", "stopped":
            words = ["cluster", "create", "--shadow", "--config", file, "--node", "n1", "--data-dir", pair.old.folder(1)]
            say("  ", *(answer := net.stratus(pair.new.hosts[1], *words)))
            found.extend(failed(a_used_folder_is_overwritten=answer[0]))
            pair.old.kill(1)
        pair.start()

    def wrong_vlan():
        for hosts in (pair.new.hosts, pair.new.hosts[:1]) * (LAYOUT == "apart"):
            net.sh(None, ";".join(f"ip link set {it}-eth1 nomaster" for it in hosts))
            time.sleep(5)
            pair.hand_over()
            found.extend(load.verdict())
            load.start()
            net.sh(None, ";".join(f"ip link set {it}-eth1 master seg" for it in hosts))

    def no_time_to_pause():
        told(pair.command("run", "--max-pause", "1ms"))

    def two_at_once():
        for _ in range(int(ROUNDS)):
            first = pair.command()
            time.sleep(draw.choice([0, 0.05, 0.15, 0.3]) * draw.random())
            told(first, pair.command(draw.choice(["run", "check"]), sides=draw.choice([None, None, (pair.new, pair.old)])))
            time.sleep(0.5)
            if pair.new.speaks():
                pair.swap()
            assert pair.old.speaks() and not pair.new.speaks()

    def change_in_the_pause():
        for number, side in enumerate([pair.old, pair.new]):

            def strike(command, side=side, number=number):
                command.send_signal(signal.SIGSTOP)
                say("  ", side.do("peer", "disable", f"198.19.8.{number}", seconds=1))
                command.send_signal(signal.SIGCONT)

            pair.hand_over("sealed", strike)

    def orders_to_the_silent_cluster():
        found.extend(pair.hand_over())
        for words in ["peer", "clear", "198.19.1.1"], ["peer", "disable", "198.19.1.2"]:
            say("  ", words, *pair.new.do(*words))
        found.extend(pair.hand_over())

    def old_node_misses_the_commit():
        pair.old.kill(2)
        time.sleep(2)
        found.extend(pair.hand_over())
        pair.new.kill()
        shutil.rmtree(pair.new.folder(0))
        pair.new.start(0, 2)
        time.sleep(12)
        say("  ", *pair.new.do("show", "cluster"))
        pair.start()

    def silent_cluster_is_recovered():
        pair.new.kill()
        words = ["cluster", "recover", "--with", "n0", "--without", "n1,n2", "--force", *pair.new.place(0)]
        say("  ", *net.stratus(pair.new.hosts[0], *words))
        pair.new.start(0)
        time.sleep(5)

    for it in (creator_starts_last, wrong_files, old_data_folder, wrong_vlan, no_time_to_pause, two_at_once, change_in_the_pause, orders_to_the_silent_cluster,
               old_node_misses_the_commit, silent_cluster_is_recovered):
        say(it.__name__)
        load.start()
        it()
        complaints = failed(not_just_one_speaks=pair.old.speaks() and not pair.new.speaks()) + load.verdict() + pair.wire()
        found += [f"{it.__name__}: {text}" for text in complaints]
        if complaints:
            break
    return found


def overtaken(net):
    """Bug 700: a command that another has overtaken must not say that the old cluster still speaks."""
    pair = Pair(net, LAYOUT)
    pair.start()
    first = pair.command()
    next(line for line in first.stdout if "Copying" in line)
    first.send_signal(signal.SIGSTOP)
    assert not pair.hand_over()
    first.send_signal(signal.SIGCONT)
    say(text := first.stdout.read())
    return failed(it_names_the_wrong_speaker="still speaks" not in text)


def sigterm(net):
    """Bug 701: the nodes of a released cluster have nothing to hand on, so SIGTERM ends each."""
    pair = Pair(net, LAYOUT)
    pair.start()
    client = connect(net, "198.19.1.1", [V4])
    assert not pair.hand_over()
    for node in pair.new.all:
        pair.new.signal(signal.SIGTERM, node)
        if not wait_for(lambda node=node: node not in pair.new.living(), 15):
            return [f"n{node} runs on: {net.log(f'a{node}.log')[-1]}"]
    return failed(the_session_has_ended=not client.ended)


def misdirected(net):
    """Bug 702: a change that is sent to the released cluster, which has the API's default port, is refused or kept."""
    pair = Pair(net, LAYOUT)
    pair.start()
    client = connect(net, "198.19.1.1", [V4])
    assert not pair.hand_over()
    status, text = net.stratus("n0", "peer", "disable", client.address)
    say(text)
    assert not pair.hand_over()
    return failed(a_confirmed_change_had_no_effect_and_is_lost=status or wait_for(lambda: client.ended, 2))


def empty(net):
    """A silent cluster that is started with empty data folders stays silent."""
    pair, found = Pair(net, LAYOUT, sizes=SIZES), []
    pair.start()
    client = connect(net, "198.19.1.1", [V4], hold=3)
    for name in "the shadow", "the released cluster":
        pair.new.kill()
        for node in pair.new.all:
            os.rename(pair.new.folder(node), pair.new.folder(node) + "-kept")
        pair.wire()
        pair.new.start()
        wait_for(lambda: client.ended, 8)
        say(pair.new.do("show", "cluster")[1], client.ended)
        found += [f"{name}: {it}" for it in pair.wire(0) + failed(it_speaks=not pair.new.speaks(), the_session_has_ended=not client.ended)]
        if found:
            break
        pair.new.kill()
        for node in pair.new.all:
            shutil.rmtree(pair.new.folder(node))
            os.rename(pair.new.folder(node) + "-kept", pair.new.folder(node))
        pair.start()
        assert not pair.hand_over()
    return found


def abandoned(net):
    """The operator thinks again, and stops the shadow before the pause has begun. No peer may notice."""
    pair = Pair(net, LAYOUT, CLIENTS, PEERS, SIZES)
    pair.start()
    load = varied_load(net)
    for _ in range(int(ROUNDS)):
        shadow = pair.new

        def strike(command, shadow=shadow):
            command.send_signal(signal.SIGSTOP)
            if len(shadow.hosts) == 1:
                shadow.signal(signal.SIGTERM)
            else:
                background(shadow.do, "cluster", "stop", "--force")
            time.sleep(draw.choice([0.2, 0.5]))
            command.send_signal(signal.SIGCONT)
            wait_for(lambda: not shadow.living(), 20)
            command.send_signal(signal.SIGTERM)

        load.start()
        pair.hand_over(draw.choice(["Copying", "Pausing"]), strike)
        if found := load.verdict():
            return found
        pair.start()
    return pair.hand_over() + load.verdict()


def interrupted(net):
    """The command is killed, and never repeated. Churn must not make either cluster grow."""
    pair = Pair(net, LAYOUT)
    pair.start()
    source, client, sizes = connect(net, "198.19.0.1", [V4]), net.peer("198.19.1.1", [V6]), []
    last = [route(V4, "20.0.0.0/8")]
    pair.hand_over("paused", lambda command: command.kill())
    for turn in range(6):
        for block in range(2000 * turn, 2000 * turn + 2000):
            keys = [(V4, struct.pack("!BHH", 32, 0x1400 + block, n)) for n in range(700)]
            source.send(source.announcement(keys) + source.withdrawal(last))
            last = keys
        time.sleep(2)
        status = [proc(it.pid, "status") for side in (pair.old, pair.new) for it in side.running.values()]
        sizes.append([int(re.search(r"VmRSS:\s+(\d+)", it)[1]) >> 10 for it in status])
        say("MiB:", sizes[-1])
    return failed(a_node_grows=max(sizes[-1]) < max(sizes[1]) + 50) + pair.hand_over() + failed(a_session_has_ended=not (source.ended or client.ended))


def full(net):
    """A minority of either cluster's disks, or all of the new one's, fill in the pause. No peer may notice."""
    pair = Pair(net, LAYOUT, CLIENTS, PEERS, SIZES)
    for it in [side.folder(node) for side in (pair.old, pair.new) for node in side.all]:
        net.sh(None, f"mkdir -p {it}; cp -a {it} {it}-kept; mount -t tmpfs -o size=4m,mode=700 none {it}; cp -a {it}-kept/. {it}")
    pair.start()
    load, found = varied_load(net), []
    for is_old, nodes, at in [(1, [0], "paused"), (1, [1], "paused"), (0, [2], "paused"), (1, [0, 1, 2], "Copying"), (0, [0, 1, 2], "paused")]:
        side = pair.old if is_old else pair.new
        fillers = [f"{side.folder(it)}/filler" for it in nodes]

        def strike(command, fillers=fillers):
            command.send_signal(signal.SIGSTOP)
            for it in fillers:
                net.sh(None, f"head -c 5000000 /dev/zero >{it}", False)
            command.send_signal(signal.SIGCONT)

        load.start()
        pair.hand_over(at, strike)
        found += load.verdict()
        net.sh(None, "rm " + " ".join(fillers))
        if pair.new.speaks():
            pair.swap()
    return found + pair.hand_over() + load.verdict()


def old_ports(net: Net) -> list[str]:
    """Bugs 800 and 801: a backup and a version from before a hand-over have the old cluster's ports."""
    pair = Pair(net, LAYOUT)
    pair.start()
    for it in pair.old, pair.new:
        with open(it.file, "a") as file:
            file.write('[policy.added]\ndefault = "accept"\n')
    assert not pair.old.do("config", "apply", pair.old.file)[0]
    backup = shutil.copy(f"{pair.old.folder(0)}/state", f"{net.files}/backup")
    assert not pair.hand_over()
    pair.new.kill()
    side = pair.old

    def tell(*words: str) -> str:
        status, text = side.do(*words)
        say(*words, "->", text)
        assert not status
        return text

    def restore() -> None:
        side.kill()
        side.create("--from", backup, "--discard-newer")
        side.start()
        side.settle()

    def roll_back() -> None:
        tell("config", "rollback", "1", "--force")

    def undo_wrong_ports() -> None:
        tell("config", "apply", net.write("wrong.toml", pathlib.Path(side.file).read_text().replace(":7279", ":7379")), "--force")
        found.extend(failed(wrong_ports_are_not_reported="can take no more" in tell("show", "cluster")))
        tell("config", "rollback", "--force")

    text = tell("config", "diff", side.file)
    found = failed(an_equal_file_may_lack_versions="No setting changes" in text and "may lack" not in text)
    for step in roll_back, restore, roll_back, undo_wrong_ports:
        step()
        for node in side.all:
            side.kill(node)
            side.start(node)
            if side.do("wait", "--redundant", "--timeout", "20s", node=node)[0]:
                return found + [f"after {step.__name__}, n{node} does not rejoin: {side.do('show', 'cluster', node=node)[1]}"]
    return found


def silent_doctor(net: Net) -> list[str]:
    """Bug 802: `doctor` on a shadow, or on a released cluster, leaves the other's ingress address alone."""
    pair = Pair(net, LAYOUT)
    pair.start()

    def examine() -> list[str]:
        status, text = pair.new.do("doctor")
        say(text)
        return failed(
            a_silent_cluster_fails=not status,
            a_silent_cluster_claims_the_address="has moved" not in text and "it holds" not in text,
            it_does_not_say_what_it_left_out="does not speak" in text,
            the_speaking_cluster_is_not_tried="has moved" in pair.old.do("doctor")[1],
        )

    found = examine()
    assert not pair.hand_over()
    return found + examine()


run_row(mistakes, overtaken, sigterm, misdirected, empty, abandoned, interrupted, full, old_ports, silent_doctor)
