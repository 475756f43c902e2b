#!/usr/bin/env python3
"""Needs STRATUS_BIN to be a build with the feature `planted`. Peer after peer sends a stage into a loop that keeps what it allocates.
No node may pass its budget of 256 MiB, and the other peers must keep their sessions and routes (P6).

SITE is the stage, as `guard::planted` numbers them: parsing by default. PAUSE is the seconds between two offenders.
With NODES=1 there is nobody to hand over to, so the node must not restart.
"""

from common import *

SITE, PAUSE, NODES = (int(os.environ.get(*it)) for it in [("SITE", 1), ("PAUSE", 3), ("NODES", 3)])
OFFENDERS = int(os.environ.get("OFFENDERS", 4 if NODES == 1 else 24))


def unexcused_depositions(lab):
    """A node that has handed over is taken out when its process ends, as after SIGTERM: once, and before it is ready again."""
    gone, complaints = set(), []
    for line in lab.log("starting again|ready: this node|taking a node out of service"):
        node = re.search(r'node="(\w+)"|\[(\w+)\.log\]', line)
        node = node[1] or node[2]
        if "out of service" in line and node not in gone:
            complaints.append(f"a node was taken out that had not handed over: {line}")
        (gone.add if "starting again" in line else gone.discard)(node)
    return complaints


def check(lab):
    assert lab.log("planted bugs")
    clients, feed = [Peer(f"198.19.0.{n}") for n in range(1, 13)], Peer("198.18.1.1")
    sent, peaks = [], [0]

    def announce():
        while len(sent) < 60_000 and not done.wait(0.02):
            sent.append(f"20.{len(sent) >> 8}.{len(sent) & 255}.0/24")
            feed.announce(sent[-1])
            peaks.extend(lab.memory_mib("VmHWM") * (len(sent) % 10 == 0))

    done = threading.Event()
    announcing = background(announce)
    for number in range(1, OFFENDERS + 1):
        med = attribute(0x80, 4, struct.pack("!I", 4_200_000_007 + 10 * SITE))
        Peer(f"198.19.1.{number}").announce(f"17.0.{number}.0/24", med)
        time.sleep(PAUSE)
    time.sleep(10)
    done.set()
    announcing.join()
    restarts = len(lab.log("starting again"))
    print(f"{restarts} restarts; {max(peaks)} MiB at most, and {lab.memory_mib()} in the end")
    complaints = [f"a node held {max(peaks)} MiB of its 256"] * (max(peaks) > 256)
    complaints += ["a node has ended"] * (len(lab.pids()) < NODES)
    complaints += ["a lone node restarted"] * (NODES == 1 and restarts > 0)
    complaints += ["routes are missing"] * (not wait_for(lambda: all(it.has(p) for it in clients for p in sent), 5))
    complaints += unexcused_depositions(lab)
    return complaints + [f"{it.address}: {it.ended}" for it in clients + [feed] if it.ended]


run(check, config(rest="[memory]\nbudget_mib = 256\n"), nodes=NODES)
