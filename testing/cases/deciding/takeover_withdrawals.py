#!/usr/bin/env python3
"""A feed announces ever new routes. It soon withdraws half of them, and replaces the others by ones with NO_ADVERTISE, whose
withdrawals are deferred. Each node is killed and restarted in turn. No client may be sent the withdrawal of a route that it
does not hold (P1), and none may be left with a route."""

from common import *

BLOCK, BLOCKS_PER_S = int(os.environ.get("BLOCK", 20)), 200
NO_ADVERTISE = attribute(0xC0, 8, b"\xff\xff\xff\x02")


class Client(Peer):
    def _take(self, body):
        self.__dict__.setdefault("record", []).append(body)

    def outcome(self):
        """How many withdrawals were needless, and how many routes are left."""
        held, needless = set(), 0
        routes = lambda field: [field[at : at + 5] for at in range(0, len(field), 5)]
        for body in self.record:
            middle = 2 + int.from_bytes(body[:2], "big")
            for route in routes(body[2:middle]):
                needless += route not in held
                held.discard(route)
            held.update(routes(body[middle + 2 + int.from_bytes(body[middle : middle + 2], "big") :]))
        return needless, len(held)


def block(n):
    return b"".join(b"\x20" + struct.pack("!I", (16 << 24) + (n * BLOCK + it) * 4099 % (1 << 30)) for it in range(BLOCK))


def check(lab):
    feed, clients = Peer("198.18.1.1", keep=False), [Client(f"198.19.0.{it + 1}", ipv6=False) for it in range(9)]
    is_over = threading.Event()
    take_back = lambda n: update(feed.attributes(NO_ADVERTISE), block(2 * n), block(2 * n + 1))

    def churn():
        n = 0
        while not is_over.wait(1 / BLOCKS_PER_S):
            feed.send(update(feed.attributes(), block(2 * n) + block(2 * n + 1)) + (take_back(n - 50) if n >= 50 else b""))
            n += 1
        feed.send(b"".join(map(take_back, range(n - 50, n))))

    churner = background(churn)
    for node in range(3):
        time.sleep(2)
        lab.fault("kill", node)
        time.sleep(1)
        lab.fault("restart", node)
        assert wait_for(lambda: time.sleep(0.2) or lab.ask("show", "cluster", node=(node + 1) % 3)["cluster"]["settled"], 30)
    is_over.set()
    churner.join()
    time.sleep(3)
    needless, left = map(sum, zip(*(it.outcome() for it in clients)))
    ended = [it.ended for it in [feed, *clients] if it.ended]
    complaints = [f"{needless} withdrawals were needless"] * bool(needless) + [f"{left} routes were left"] * bool(left)
    return complaints + [f"sessions ended: {ended}"] * bool(ended)


run(check, config())
