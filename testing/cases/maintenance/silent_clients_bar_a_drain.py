#!/usr/bin/env python3
"""Routes take under half of their share. 240 clients with export policies of their own connect, and each stops acknowledging in mid-table.
Eight seconds later the operator drains a node.

The drain must be accepted, as the routes fit on the other two. CONTROL=1: the clients stop reading too, but their TCP still answers."""

from shares import *

HOLD, SILENT = 90, [f"198.19.2.{n + 1}" for n in range(240)]
GROUPS = "".join(
    f'[policy.out{n}]\ndefault = "accept"\nterm = [{{ then = {{ med = {n} }} }}]\n'
    f'[group.own{n}]\nrole = "client"\nhold_time = {HOLD}\nexport = "out{n}"\n[[peer]]\naddress = "{address}"\ngroup = "own{n}"\n'
    for n, address in enumerate(SILENT)
)


def deafen(peer):
    """Gives its socket a filter that drops every packet."""
    drop = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    peer.socket.setsockopt(socket.SOL_SOCKET, 26, struct.pack("HL", 1, ctypes.addressof(drop)))


def check(lab):
    feed = Speaker("198.18.1.1", [V4], hold=HOLD)
    communities = lambda n: attribute(0xC0, 8, b"".join(struct.pack("!HH", n, it) for it in range(200)))
    feed.send(b"".join(feed.announcement(keys(n * 37, 1), communities(n)) for n in range(19_500)))
    say("loaded:", rest(lab))
    Speaker._take = lambda self, body: None
    for address in SILENT:
        it = Speaker(address, [V4], hold=HOLD, buffer=65536)
        time.sleep(0.04)
        setattr(it, "reads", False) if CONTROL else deafen(it)
    time.sleep(8)
    say("with the clients:", rest(lab))
    done = lab.on(0, STRATUS, "node", "drain", "n1")
    return [f"the drain was refused: {done.stderr.strip()}"] * bool(done.returncode)


run_lab(check, config(rest=GROUPS + SMALL).replace("hold_time = 9\n", f"hold_time = {HOLD}\n"), seconds=90)
