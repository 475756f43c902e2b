#!/usr/bin/env python3
"""Bug 1882. The router forwards everything, but answers only RATE ARP requests a second (default: none) for 10 s.

No node may be faulted, no session may move or end, and each node must ask only about once a second.
HOW=acks: the router does not route probes back onto the segment either, but the peers acknowledge a stream of routes.
"""

from wiring import *

RATE, HAS_ONLY_ACKS, SECONDS = int(os.environ.get("RATE", 0)), os.environ.get("HOW") == "acks", 10


def nft(net, *commands):
    return net.sh("r", "; ".join(f"nft '{it}'" for it in commands))


def stream(source, until):
    number = 0
    while time.monotonic() < until:
        number += 1
        source.send(source.announcement([route(V4, f"10.{number >> 8}.{number & 255}.0/24")]))
        time.sleep(0.02)


def check(net):
    text = segment(net, 3, 'gateways = ["198.18.0.254", "2001:db8::fe"]')
    if HAS_ONLY_ACKS:
        nft(net, "add table ip t", "add chain ip t out { type filter hook forward priority 0; }", "add rule ip t out udp dport 3785 drop")
    net.boot(text, ["n0", "n1", "n2"])
    peers = [net.peer(it, (V4,), hold=9) for it in FAR[:24]]
    began = time.monotonic()
    if HAS_ONLY_ACKS:
        background(stream, peers[0], began + SECONDS + 3)
    time.sleep(1)
    excess = f"limit rate over {RATE}/second burst 5 packets" if RATE else ""
    requests = "add rule arp t in arp operation request arp daddr ip 198.18.0.254"
    nft(net, "add table arp t", "add chain arp t in { type filter hook input priority 0; }", f"{requests} counter", f"{requests} {excess} drop")
    faults, end = set(), time.monotonic() + SECONDS
    while time.monotonic() < end:
        faults |= {f"{it['name']}: {it['fault']}" for it in net.cluster()["nodes"] if it["fault"]}
        time.sleep(0.2)
    asked = int(re.search(r"counter packets (\d+)", nft(net, "list chain arp t in"))[1])
    moves = net.ask("events").count("moved here")
    say(f"faults: {sorted(faults)}; nodes asked {asked} times in {SECONDS} s, and sessions moved {moves} times")
    claims = {
        f"healthy nodes were faulted: {sorted(faults)}": not faults,
        f"sessions moved {moves} times": not moves,
        f"three nodes asked {asked} times in {SECONDS} s": asked <= 3 * SECONDS * 2 + RATE * SECONDS,
    }
    return [failure for failure, holds in claims.items() if not holds] + ended(peers, began)


if not shutil.which("nft"):
    sys.exit(2)
main(check)
