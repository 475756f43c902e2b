#!/usr/bin/env python3
"""With no fault, many clients that are slower than the churn are sent announcements twice.

A feed changes its prefixes in turn, each time to attributes that were never used before. The clients read more slowly than
that, so their End-of-RIB follows a closing pass. The churn stops when the first has it. No client may be sent a route
that it already holds (P1). Control: CLIENTS=6."""

from array import array

from common import *

BLOCKS, BLOCK, BLOCKS_PER_S, READ_BYTES_PER_S = 15_000, 20, 3000, 300_000
CLIENTS = int(os.environ.get("CLIENTS", 36))


class Client(Peer):
    has_table, is_slow, taken = False, True, 0

    def _take(self, body):
        self.has_table |= body == bytes(4)
        self.__dict__.setdefault("record", []).append(body)
        self.taken += len(body)
        if self.is_slow and self.taken > READ_BYTES_PER_S // 20:
            self.taken = 0
            time.sleep(0.05)

    def repeats(self):
        sent, count = {}, 0
        for body in self.record:
            end = 4 + int.from_bytes(body[2:4], "big")
            prefixes, earlier = array("I", body[end:]), sent.setdefault(body[4:end], set())
            count += len(earlier.intersection(prefixes))
            earlier.update(prefixes)
        return count


def check(lab):
    feed = Peer("198.18.1.1", keep=False)
    padding = attribute(0xC0, 8, bytes(range(48)))
    blocks = [b"".join(b"\x18" + (0x100000 + n * 32 + it).to_bytes(3, "big") for it in range(BLOCK)) for n in range(BLOCKS)]

    def change(numbers):
        unique = lambda n: feed.attributes(attribute(0x80, 4, struct.pack("!I", n)) + padding)
        feed.send(b"".join(update(unique(n), blocks[n * 7919 % BLOCKS]) for n in numbers))

    change(range(BLOCKS))
    time.sleep(3)
    clients = [Client(f"198.19.0.{it + 1}", ipv6=False, buffer=64 << 10) for it in range(CLIENTS)]
    began, done = time.monotonic(), BLOCKS
    while not any(it.has_table for it in clients):
        assert time.monotonic() < began + 90, "no End-of-RIB"
        due = BLOCKS + int((time.monotonic() - began) * BLOCKS_PER_S)
        change(range(done, due))
        done = due
        time.sleep(0.02)
    print(f"End-of-RIB after {time.monotonic() - began:.1f} s")
    for it in clients:
        it.is_slow = False
    time.sleep(10)
    ended = [it.ended for it in [feed, *clients] if it.ended]
    repeats = [count for it in clients if (count := it.repeats())]
    complaints = [f"{sum(repeats)} announcements were repeated, to {len(repeats)} of {CLIENTS} clients"] * bool(repeats)
    return complaints + [f"sessions ended: {ended}"] * bool(ended)


run(check, config())
