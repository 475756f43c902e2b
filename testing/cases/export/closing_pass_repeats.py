#!/usr/bin/env python3
"""A takeover just after a closing pass repeats announcements.

A feed changes its prefixes in turn, each time to attributes that were never used before. Two clients read more slowly than
that, so their End-of-RIB follows a closing pass. The churn stops when the first has it, and its owner crashes. No client
may be sent a route that it already holds (P1). Control: FAULT=none."""

from common import *

PREFIXES, CHANGES_PER_S, READ_BYTES_PER_S = 20_000, 2500, 1_000_000
FAULT = os.environ.get("FAULT", "crash")


class Client(Peer):
    has_table, repeats, is_slow = False, 0, True

    def _take(self, body):
        self.has_table |= body == bytes(4)
        end = 4 + int.from_bytes(body[2:4], "big")
        self.repeats += body[:2] == bytes(2) and self.routes.get(body[end:]) == body[4:end]
        super()._take(body)
        self.taken = getattr(self, "taken", 0) + len(body)
        if self.is_slow and self.taken > READ_BYTES_PER_S // 50:
            self.taken = 0
            time.sleep(0.02)


def check(lab):
    feed, latest = Peer("198.18.1.1", keep=False), {}
    padding = attribute(0xC0, 8, b"".join(struct.pack("!HH", 64001, it) for it in range(90)))

    def change(numbers):
        messages = []
        for number in numbers:
            prefix = b"\x18" + (0x100000 + number * 7919 % PREFIXES * 40).to_bytes(3, "big")
            latest[prefix] = attribute(0x80, 4, struct.pack("!I", number))
            messages.append(update(feed.attributes(latest[prefix] + padding), prefix))
        feed.send(b"".join(messages))

    change(range(PREFIXES))
    time.sleep(2)
    clients = [Client(f"198.19.0.{it + 1}", ipv6=False, buffer=64 << 10) for it in range(2)]
    began, done = time.monotonic(), PREFIXES
    while not clients[0].has_table:
        assert time.monotonic() < began + 90, "no End-of-RIB"
        due = PREFIXES + int((time.monotonic() - began) * CHANGES_PER_S)
        change(range(done, due))
        done = due
        time.sleep(0.02)
    print(f"End-of-RIB after {time.monotonic() - began:.1f} s")
    if FAULT != "none":
        lab.fault(FAULT, f"owner-of:{clients[0].address}")
    for it in clients:
        it.is_slow = False
    time.sleep(8)
    wrong = sum(med not in it.routes.get(prefix, b"") for it in clients for prefix, med in latest.items())
    repeats, ended = sum(it.repeats for it in clients), [it.ended for it in [feed, *clients] if it.ended]
    complaints = [f"{repeats} announcements were repeated"] * bool(repeats)
    return complaints + [f"{wrong} routes are wrong"] * bool(wrong) + [f"sessions ended: {ended}"] * bool(ended)


run(check, config())
