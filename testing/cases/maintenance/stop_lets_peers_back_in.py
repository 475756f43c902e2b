#!/usr/bin/env python3
"""Forty peers read promptly, and call again 0.3 to 1.3 s after a session ends. `cluster stop --force` is given to a sound cluster.
"Every peer is sent a Cease" (docs/deployment.md), so each session that was ever established must end with one.

With `lone`, the node of a cluster of one gets SIGTERM instead, which "ends each with a Cease" (docs/guarantees.md, P7).
With `dialled`, the peers never call, and only answer the calls of Stratus. CONTROL=1: the peers do not call, or answer, again."""

from collections import Counter

from machines import *

LONE, DIALLED, CONTROL = "lone" in sys.argv, "dialled" in sys.argv, os.environ.get("CONTROL")
PEERS, NODES = 40, [0] if LONE else [0, 1, 2]


def check(site):
    sessions, addresses = [], [f"198.19.1.{n}" for n in range(1, PEERS + 1)]
    listeners = [socket.create_server((it, 179)) for it in addresses * DIALLED]
    site.found(NODES, "".join(f'[[peer]]\naddress = "{it}"\ngroup = "clients"\n' for it in addresses * DIALLED))

    def keep_calling(n):
        while any(map(site.is_running, NODES)):
            try:
                sessions.append(session := Speaker(addresses[n], patience=1, connected=DIALLED and listeners[n].accept()[0]))
            except OSError:
                continue
            while not session.ended:
                time.sleep(0.01)
            if CONTROL:
                return
            DIALLED or time.sleep(0.3 + n / PEERS)

    for n in range(PEERS):
        background(keep_calling, n)
    assert wait_for(lambda: len(sessions) == PEERS, 10)
    time.sleep(1)
    site.signal(signal.SIGTERM, 0) if LONE else site.tell(0, "cluster", "stop", "--force")
    assert wait_for(lambda: not any(map(site.is_running, NODES)), 20)
    wait_for(lambda: all(it.ended for it in sessions), HOLD_S + 2)
    say(ends := Counter(it.ended for it in sessions))
    del ends["NOTIFICATION 6/2"]
    return [f"sessions ended with no Cease: {dict(ends)}"] * bool(ends)


on_site(check)
