#!/usr/bin/env python3
"""A hundred clients slowly read first tables of 90 KB. What they have not read takes about a third of what is allowed, and none is closed.
Then 130 other clients connect, ten a second, and each stops acknowledging in mid-table, with more unread than any of the hundred.

The hundred must keep their sessions (P6: "whatever a peer fails to read costs no other peer its session"). The 130 may be closed.
CONTROL=1: the 130 stop reading too, but their TCP still answers."""

from shares import *

HOLD, PART = 90, "16.0.0.0/12"
READERS, SILENT = [f"198.19.1.{n + 1}" for n in range(100)], [f"198.19.2.{n + 1}" for n in range(130)]
GROUPS = "".join(
    f'[policy.out{n}]\nterm = [{{ match = {{ prefix = ["{PART if address in READERS else "0.0.0.0/0"} le 24"] }}, then = {{ med = {n}, action = "accept" }} }}]\n'
    f'[group.own{n}]\nrole = "client"\nhold_time = {HOLD}\nexport = "out{n}"\n[[peer]]\naddress = "{address}"\ngroup = "own{n}"\n'
    for n, address in enumerate(READERS + SILENT)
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
    Speaker._take, readers = lambda self, body: None, []
    buffers = lambda: f"sessions' buffers take {stats(lab)[0]['memory']['session_buffers_bytes'] >> 10} KiB, shares are {percents(lab)}% full"
    for address in READERS:
        readers.append(Speaker(address, [V4], hold=HOLD, buffer=4096))
        readers[-1].rate = 1_500
    time.sleep(5)
    say("with the readers alone,", buffers())
    assert not lab.log("session ended"), "the readers do not fit"
    for address in SILENT:
        it = Speaker(address, [V4], hold=HOLD, buffer=65536)
        time.sleep(0.04)
        setattr(it, "reads", False) if CONTROL else deafen(it)
        time.sleep(0.06)
    time.sleep(8)
    say("with the others,", buffers())
    closed = lambda block: lab.log(rf"session ended.*peer=198\.19\.{block}\.")
    print(*closed(1)[:2], f"closed: {len(closed(1))} of the 100 readers, and {len(closed(2))} of the 130 others", sep="\n")
    for it in readers:
        it.rate = 0
    time.sleep(1)
    lost = [it.ended for it in readers if it.ended]
    return [f"{len(lost)} of 100 readers lost their sessions: {set(lost)}"] * bool(lost)


run_lab(check, config(rest=GROUPS + SMALL).replace("hold_time = 9\n", f"hold_time = {HOLD}\n"), seconds=120)
