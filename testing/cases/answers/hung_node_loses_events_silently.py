#!/usr/bin/env python3
"""A node's main thread hangs while its sessions go on, and the node stays `up`. Some of those sessions end, and 3 s later it is killed.

`events` on the other nodes lacks those ends for good, and says nothing of a gap. Their peers are gone from `show summary`, with their last errors.

Promise: A13, "a node's death loses at most its last 0.25 s of events". It is row 1.23 of the admitted faults.
Cause: only the main thread passes events on (stratus/src/api/events.rs), and a gap is told only while a silent node is still in service.
HOW=back: the peers reconnect before it is killed.
CONTROL=1: the thread does not hang."""

from disks import *


def check(net):
    plant = Plant(net)
    plant.found([0, 1, 2])
    peers = [plant.connect(f"198.19.0.{n}") for n in range(1, 13)]
    leaving = [it for it in peers if plant.json(0, "show", "peer", it.address)["owner"] == "n2"]
    assert leaving
    if not CONTROL:
        freeze(net.nodes[2].pid)
    for it in leaving:
        it.send(message(3, b"\6\2"))
    time.sleep(3)
    if os.environ.get("HOW") == "back":
        assert all(plant.connect(it.address) for it in leaving)
    net.nodes[2].kill()
    time.sleep(15)
    told = plant.do(0, "events")[1]
    print(told)
    missing = [it.address for it in leaving if not re.search(re.escape(it.address) + " .*session ended", told)]
    is_said = re.search("missing|lost|omitted|gap|not answer", told)
    return [f"`events` lacks the ends of {missing}, and does not say so"] * bool(missing and not is_said)


main(check)
