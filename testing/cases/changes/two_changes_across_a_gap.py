#!/usr/bin/env python3
"""A feed always has 30,000 routes, and replaces 12,000 a second, so that the least budget cannot remember all that it has withdrawn.
A client stops reading in its first table. After 55 s the export policy changes, the client reads up to the first route
under the new one, and it changes again. Then the client reads on.

No node fails. The client must not be closed (P6), and must get the right table. Control: CHANGES=1."""

from speakers import *

CHANGES, LIVE = int(os.environ.get("CHANGES", 2)), 100
POLICY = '[memory]\nbudget_mib = 256\n[policy.out]\ndefault = "accept"\n[[policy.out.term]]\nthen = { med = 0 }\n'


def block(n):
    return [(V4, b"\x20" + struct.pack("!I", (16 << 24) + (n * 300 + it) * 4099 % (1 << 30))) for it in range(300)]


def check(lab):
    feed, count, is_over, awaited = Speaker("198.18.1.1", [V4]), [LIVE], threading.Event(), [0]
    # Attributes that differ make the table too long for any buffer.
    table = lambda n: b"".join(feed.announcement(block(n)[at : at + 10], attribute(0xC0, 8, struct.pack("!I", at) + bytes(800))) for at in range(0, 300, 10))
    feed.send(b"".join(map(table, range(LIVE))))
    time.sleep(2)

    def seen(peer, key, path_id, found):
        if found and int.from_bytes(found[4], "big") == awaited[0]:
            peer.reads = False

    def churn():
        began = time.monotonic()
        while not is_over.wait(began + (count[0] - LIVE) / 40 - time.monotonic()):
            feed.send(feed.announcement(block(count[0])) + feed.withdrawal(block(count[0] - LIVE)))
            count[0] += 1

    def change(med):
        with open(f"{lab.files}/next.toml", "w") as file:
            file.write(open(f"{lab.files}/stratus.toml").read().replace("med = 0", f"med = {med}"))
        assert not lab.on(0, STRATUS, "--socket", f"{lab.files}/n0.sock", "config", "apply", "--force", file.name).returncode
        time.sleep(1)

    client = Speaker("198.19.0.1", [V4], buffer=4096, seen=seen)
    assert wait_for(lambda: not client.reads, 5)
    churner = background(churn)
    time.sleep(55)
    is_over.set()
    churner.join()
    live = range(count[0] - LIVE, count[0])
    feed.send(b"".join(map(table, live)))
    change(1)
    awaited[0], client.reads = 1, True
    assert wait_for(lambda: not client.reads or client.ended, 30)
    if CHANGES == 2:
        change(2)
    awaited[0], client.reads = None, True
    due = {key for n in live for key in block(n)}
    is_right = lambda: client.table.keys() == due and all(it[0][4][3] == CHANGES for it in list(client.table.values()))
    is_wrong = not wait_for(lambda: time.sleep(0.5) or client.ended or is_right(), 30)
    print(*lab.log("session ended|for want of memory"), sep="\n")
    return [f"{it.address} lost its session: {it.ended}" for it in (feed, client) if it.ended] + ["the client has a wrong table"] * is_wrong


run_lab(check, config('export = "out"', rest=POLICY))
