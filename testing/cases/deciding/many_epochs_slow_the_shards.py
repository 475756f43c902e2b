#!/usr/bin/env python3
"""A client announces 80,000 prefixes with one attribute set, and before each sends a BoRR and an EoRR for another family. When all have arrived, a node is killed.
Another peer keeps changing 256 routes. None of its changes may take over 4 s (P6). CONTROL=1 leaves the markers out."""

from operating import *

COUNT = int(ENV("COUNT", 80_000))


def check(lab):
    got, took = {}, []
    source, other = Speaker("198.19.0.4", refresh=True, hold=30), Speaker("198.19.0.3", [V4], hold=30)
    listener = Speaker("198.19.0.2", hold=30, seen=lambda _, key, *__: got.update({key: time.monotonic()}))
    keys = [(V4, b"\x18" + (0x800000 + n * 4096).to_bytes(3, "big")) for n in range(256)]
    markers = b"".join(message(5, bytes([0, 2, subtype, 1])) for subtype in (1, 2)) * (not CONTROL)
    background(source.send, b"".join(markers + source.announcement([(V4, b"\x18" + (0x200000 + 7 * n).to_bytes(3, "big"))]) for n in range(COUNT)))
    assert wait_for(lambda: time.sleep(0.5) or len(listener.table) == COUNT, 170)
    say("all have arrived")
    for n in range(20):
        if n == 6:
            lab.fault("kill", 0)
        began = time.monotonic()
        other.send(other.announcement(keys, tag(n)))
        wait_for(lambda: all(got.get(key, 0) > began for key in keys), 30)
        took.append(round(time.monotonic() - began, 1))
    say(took, lab.depositions())
    return [f"another peer's change took {max(took)} s"] * (max(took) > 4) + [it.ended for it in (other, listener) if it.ended]


run_lab(check, both_versions(hold=30), seconds=260)
