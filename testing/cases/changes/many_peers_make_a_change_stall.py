#!/usr/bin/env python3
"""The configuration lists 200,000 passive peers (9 MB). The operator disables and enables an address that has no session, three times in all,
while a peer announces a prefix every 20 ms. No node may be taken out of service, no session end, and no route wait for over a second.

CONTROL=1 gives no command."""

from speakers import *

PEERS, CONTROL = int(os.environ.get("PEERS", 200_000)), os.environ.get("CONTROL")
ENTRY = '\n[[peer]]\naddress="10.{}.{}.{}"\ngroup="clients"'


def check(lab):
    clients, feed, delays = [Speaker(f"198.19.1.{n + 1}", (V4,), hold=3) for n in range(6)], Speaker("198.18.1.1", (V4,)), []
    with open(f"{lab.files}/next.toml", "w") as file:
        file.write(lab.ask("config", "show")["text"] + "".join(ENTRY.format(*n.to_bytes(3, "big")) for n in range(PEERS)))
    assert lab.ask("config", "apply", "--force", file.name)["applied"]
    time.sleep(4)
    assert settle(lab) and not any(it.ended for it in clients)
    before = len(lab.depositions())

    def probe():
        for n in range(60_000):
            key, start = (V4, bytes([24, 16, n >> 8, n & 255])), time.monotonic()
            feed.send(feed.announcement([key]))
            wait_for(lambda: key in clients[0].table or clients[0].ended, 10)
            delays.append(time.monotonic() - start), time.sleep(0.02)

    background(probe)
    for word in "disable", "enable", "disable":
        status = time.sleep(5) if CONTROL else lab.on(0, STRATUS, "peer", word, "198.19.9.9").returncode
        time.sleep(3)
        say(f"peer {word}: {status}; longest delay so far: {max(delays):.2f} s")
        if len(lab.depositions()) > before:
            break
    print(*lab.log("in one step")[:6], sep="\n")
    complaints = lab.depositions()[before:] + [f"{it.address}: {it.ended}" for it in clients + [feed] if it.ended]
    return complaints + [f"a route waited for {max(delays):.1f} s"] * (max(delays) > 1)


run(check, config("passive = true"), seconds=150)
