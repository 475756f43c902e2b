#!/usr/bin/env python3
"""A `link_mbit` that is far too low or too high costs time, but no session and no node.

The rate is applied to a running cluster. Then a feed sends a table to CLIENTS readers, more join, and a node dies and returns.
Once the key is removed, all must have the table. RATES gives the nodes' values in turn, with 0 for none. Bad values are refused.
DELAY_MS delays all that the nodes send, and PAD is the length of a route (bug 2140)."""

from caveats import *

RATES, CLIENTS, HOLD = [int(it) for it in ENV("RATES", "1").split(",")], int(ENV("CLIENTS", "60")), int(ENV("HOLD", "3"))
# Long routes, as one Python process reads for all clients.
ROUTES, PADDING = int(ENV("ROUTES", "1500")), attribute(0xC0, 200, bytes(int(ENV("PAD", "3000"))))
EXTENDED = bytes([6, 0])


class Reader(Speaker):
    routes = 0

    def _take(self, body):
        self.routes += (len(body) - 4 - int.from_bytes(body[2:4], "big")) // 4


def declare(lab, text, rates):
    turns = iter(rates * lab.nodes)
    with open(f"{lab.files}/next.toml", "w") as file:
        file.write(re.sub(r"\[\[node\]\]\n", lambda head: head[0] + (f"link_mbit = {it}\n" if (it := next(turns)) else ""), text))
    done = lab.on(0, "timeout", "30", STRATUS, "config", "apply", "--force", file.name)
    say(rates, done.returncode, done.stderr.strip()[:300])
    return done


def check(lab):
    assert settle(lab)
    text, found = lab.ask("config", "show")["text"], []
    for bad in "0", "-1", "2.5", '"10G"', "4294967296":
        if not (done := declare(lab, text, [bad])).returncode or "link_mbit" not in done.stderr:
            found.append(f"link_mbit = {bad} got no error that names the key")

    def join(numbers):
        return [connect(f"198.19.{1 + n // 250}.{1 + n % 250}", [V4], Reader, hold=HOLD, more=EXTENDED) for n in numbers]

    if delay := ENV("DELAY_MS"):
        lab.fault("delay", delay, "all")
    feed, readers = connect("198.18.1.1", [V4], hold=HOLD, more=EXTENDED), join(range(CLIENTS))
    assert not declare(lab, text, RATES).returncode
    blocks = [b"\x18" + (0x100000 + n).to_bytes(3, "big") for n in range(ROUTES)]
    tagged = lambda n: Peer.attributes(feed, attribute(0xC0, 8, struct.pack("!I", n)) + PADDING)
    background(lambda: [feed.send(update(tagged(n), it)) for n, it in enumerate(blocks)] and feed.end_of_rib(V4))

    def report(what):
        silence = max(it.longest_silence for it in [feed, *readers])
        say(what, "routes:", sorted(it.routes for it in readers)[::13], f"longest silence: {silence:.1f} s", {it.ended for it in [feed, *readers]})

    time.sleep(6)
    readers += join(range(CLIENTS, CLIENTS + 6))
    report("loading")
    found += [f"a healthy node was taken out: {it}" for it in lab.depositions()[:1]]
    lab.fault("kill", 1)
    time.sleep(4)
    lab.fault("restart", 1)
    say("settled:", settle(lab, 15))
    report("after a death")
    found += ["the key could not be removed"] * bool(declare(lab, text, [0]).returncode)
    found += ["a table is not whole"] * (not until(lambda: all(it.routes >= ROUTES or it.ended for it in readers), 30))
    report("without the key")
    found += ["the cluster did not settle"] * (not settle(lab))
    found += [f"a healthy node was taken out: {it}" for it in lab.depositions() if 'node="n1"' not in it][:1]
    # A router's hold timer waits for a whole message, where a Speaker's is content with any byte.
    found += [f"a client got no whole message for {it.longest_silence:.1f} s" for it in readers if it.longest_silence > HOLD][:1]
    return found + [f"{it.address}: {it.ended}" for it in [feed, *readers] if it.ended][:3]


run_lab(check, config().replace(f"hold_time = {HOLD_S}", f"hold_time = {HOLD}"), seconds=180)
