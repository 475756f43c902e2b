#!/usr/bin/env python3
"""Four nodes with 256 MiB, whose routes take under half of their share. 260 clients with export policies of their own connect, and stop reading
in mid-table, as a busy router does; their TCP answers, and they send KEEPALIVEs. Nobody is closed. The operator drains a node, without force.
That must be refused, or end no session (P7). CONTROL=1 drains nothing. TERM_IT=1 sends SIGTERM instead."""

from shares import *

HOLD, CLIENTS = 90, [f"198.19.{2 + n // 250}.{n % 250 + 1}" for n in range(int(os.environ.get("COUNT", 260)))]
GROUPS = "".join(
    f'[policy.out{n}]\ndefault = "accept"\nterm = [{{ then = {{ med = {n} }} }}]\n'
    f'[group.own{n}]\nrole = "client"\nhold_time = {HOLD}\nexport = "out{n}"\n[[peer]]\naddress = "{address}"\ngroup = "own{n}"\n'
    for n, address in enumerate(CLIENTS)
)


def check(lab):
    feed = Speaker("198.18.1.1", [V4], hold=HOLD)
    communities = lambda n: attribute(0xC0, 8, b"".join(struct.pack("!HH", n, it) for it in range(200)))
    feed.send(b"".join(feed.announcement(keys(n * 37, 1), communities(n)) for n in range(19_500)))
    say("loaded:", rest(lab))
    Speaker._take = lambda self, body: setattr(self, "reads", False)
    clients = []
    for address in CLIENTS:
        clients.append(Speaker(address, [V4], hold=HOLD, buffer=65536))
        time.sleep(0.02)
    time.sleep(8)
    say("with the clients:", rest(lab))
    assert not lab.log("session ended"), f"{len(lab.log('session ended'))} sessions ended before the command"
    if os.environ.get("TERM_IT"):
        os.kill(int(lab.pids()[1]), 15)
    elif not CONTROL:
        done = lab.on(0, STRATUS, "node", "drain", "n1")
        say(f"[exit {done.returncode}]", done.stdout + done.stderr)
    time.sleep(10)
    say(rest(lab))
    print(*lab.log("session ended")[:3], sep="\n")
    held = [it for it in lab.ask("show", "summary")["peers"] if it["state"] != "established"]
    return [f"{len(held)} of {len(clients)} clients lost their sessions: {held[0]['state']}, {held[0]['last_error']}"] if held else []


run_lab(check, config(rest=GROUPS + SMALL).replace("hold_time = 9\n", f"hold_time = {HOLD}\n"), nodes=4, flags=("--threads", 1), seconds=120)
