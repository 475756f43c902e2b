#!/usr/bin/env python3
"""`history` lacks the latest changes of many prefixes after one flap of a peer with a full table.

Two peers send the same ROUTES prefixes (1,000,000), under the default memory budget. The first one's session ends, so that every
prefix moves to the second. docs/operating.md says that `history` "lists each change of a route's best path" and that "the latest
changes are all kept". So seconds later, the history of each of 200 prefixes must end with that session end.

CONTROL=1: 10,000 prefixes."""

from user_lib import *

FIRST, SECOND = "198.19.0.1", "198.19.0.2"
ROUTES = 10_000 if CONTROL else int(os.environ.get("ROUTES", 1_000_000))


class Deaf(Speaker):
    def _take(self, body):
        pass


def table(speaker):
    """Six prefixes share a path, as on the Internet."""
    for start in range(0, ROUTES, 6):
        head = attribute(0x40, 1, b"\0") + attribute(0x40, 2, struct.pack("!BBIII", 2, 3, 64001, 3356, 200_000 + start))
        head += attribute(0x40, 3, speaker.id) + attribute(0x40, 5, struct.pack("!I", 100))
        yield update(head, b"".join(b"\x18" + (0x100000 + it).to_bytes(3, "big") for it in range(start, min(start + 6, ROUTES))))


def check(lab):
    has = lambda paths: time.sleep(0.3) or f" {paths} paths" in command(lab, "show", "summary", lines=0)[1]
    first, second = Deaf(FIRST, (V4,), hold=90), Deaf(SECOND, (V4,), hold=90)
    for count, it in enumerate((first, second), 1):
        it.send(b"".join(table(it)))
        assert wait_for(lambda count=count: has(count * ROUTES), 60)
    time.sleep(5)
    first.hang_up()
    assert wait_for(lambda: has(ROUTES), 60)
    time.sleep(5)
    prefixes = [f"{ipaddress.ip_address(0x100000 + it << 8)}/24" for it in random.Random(1).sample(range(ROUTES), 200)]
    lacking = [it for it in prefixes if "session end" not in command(lab, "history", it, lines=0)[1]]
    command(lab, "history", (lacking or prefixes)[0])
    command(lab, "show", "churn", lines=8)
    assert not lab.depositions()
    return [f"the history of {len(lacking)} of 200 prefixes lacks the session end of 5 s ago"] * bool(lacking)


run_lab(check, config().replace(f"hold_time = {HOLD_S}", "hold_time = 90"), seconds=170)
