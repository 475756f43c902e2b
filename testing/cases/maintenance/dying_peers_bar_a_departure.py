#!/usr/bin/env python3
"""Peers fail through no fault of the cluster's, while one node is drained or gets SIGTERM. That must succeed within 30 s, and cost no other session.

Arguments: `drain` or `term`, and then what the peers do.
  steady  One of 200 dies every four seconds.
  flap    One is deaf for four seconds in every six.
  six     The only IPv6 peer has just died. A node that was drained earlier must stay so.
  sound   None fails, though some are signed and some read nothing. The node must not be recalled, which takes 10 s.

Promise: docs/operating.md, "Draining a node" and "Restarting nodes"."""

from operating import *

COMMAND, PEERS = sys.argv[1:3]
SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27
SIGNED = '[group.signed]\nrole = "client"\nhold_time = 90\npassword = "secret"\n[[peer]]\naddress = "198.19.2.0/24"\ngroup = "signed"\n'


def deafen(peer):
    peer.speaks, drop = False, ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    peer.socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HL", 1, ctypes.addressof(drop)))


def die_in_turn(peers):
    for peer in peers:
        deafen(peer)
        time.sleep(4)


def flap(peer):
    while True:
        time.sleep(2)
        deafen(peer)
        time.sleep(4)
        peer.socket.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)


def depart(lab, node, limit_s):
    began = time.monotonic()
    if COMMAND == "drain":
        done = cli(lab, "node", "drain", f"n{node}", timeout=130)
        failure = done.returncode and said(done)
    else:
        lab.fault("term", node)
        failure = not wait_for(lambda: time.sleep(0.02) or node not in lab.pids(), 85) and "the node does not stop"
    took_s = time.monotonic() - began
    say(f"{COMMAND} took {took_s:.2f} s")
    return [failure] if failure else [f"it took {took_s:.0f} s"] * (took_s > limit_s)


def check(lab):
    assert settle(lab)
    failing = [Speaker(f"198.19.1.{n}", hold=90) for n in range(1, 41)]
    sound = [Speaker(f"198.19.0.{n}", hold=90, buffer=4096) for n in range(1, 141)]
    sound += [Speaker(f"198.19.2.{n}", hold=90, password="secret") for n in range(1, 21)]
    six, found = Speaker("2001:db8:1::1", hold=90), []
    if PEERS == "sound":
        for it in sound[1:20]:
            it.reads = False
        sound[0].send(b"".join(sound[0].announcement([key], tag(n)) for n, key in enumerate(many(500))))
    elif PEERS == "six":
        assert not cli(lab, "node", "drain", "n4").returncode
        deafen(six)
    else:
        background(*((die_in_turn, failing) if PEERS == "steady" else (flap, failing[0])))
    time.sleep(3)
    ingress = next(number(it["name"]) for it in cluster(lab)["nodes"] if it["doors"])
    found += depart(lab, ingress, 9 if PEERS == "sound" else 30)
    print(*lab.log("departing|doubts|moving the"), said(cli(lab, "show", "cluster", node=(ingress + 1) % 4)), sep="\n")
    found += ["a drained node works again"] * (PEERS == "six" and "Last resort" in cli(lab, "show", "cluster", node=4).stdout)
    return found + [f"{it.address}: {it.ended}" for it in sound if it.ended][:3]


run_lab(check, both_versions(rest=SIGNED, hold=90), nodes=5, seconds=170)
