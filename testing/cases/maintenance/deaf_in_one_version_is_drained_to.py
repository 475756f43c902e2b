#!/usr/bin/env python3
"""Bug 256's case with one word changed. Three nodes with a door each. The router loses the IPv4 packets, and only those, that it sends to n1 and n2.
The IPv4 doors move to n0, and all sessions go on. An unforced `node drain n0` must then be refused, or end no session.

CONTROL=1 gives no command. HOW=term sends n0 SIGTERM, and HOW=kill kills it if the cluster says that it can take a failure."""

from operating import *

HOW = ENV("HOW")
ACL = 'table netdev acl { chain out { type filter hook egress device "eth0" priority 0; }; }\n'


def check(lab):
    peers = [Speaker(f"198.19.1.{i + 1}", (V4,)) for i in range(12)]
    assert settle(lab)
    time.sleep(3)
    for node in 1, 2:
        rule = f"add rule netdev acl out ether daddr 02:00:00:00:01:0{node} ether type ip drop\n"
        subprocess.run(["nft", "-f", "-"], input=ACL + rule, text=True, check=True)
        time.sleep(3)
    time.sleep(int(ENV("WAIT", HOLD_S + 1)))
    print(said(cli(lab, "show", "cluster")))
    assert not any(it.ended for it in peers), "a session ended before the command"
    if HOW == "term":
        os.kill(int(lab.pids()[0]), 15)
    elif HOW == "kill":
        fetch(lab, "/v1/cluster")["failures_tolerated"] and lab.fault("kill", 0)
    elif not CONTROL:
        print(said(cli(lab, "node", "drain", "n0", node=1)))
    time.sleep(HOLD_S + 4)
    print(*[it for it in said(cli(lab, "events", node=1)).splitlines() if "198.19" not in it], sep="\n")
    lost = [it.ended for it in peers if it.ended]
    return [f"{len(lost)} of {len(peers)} sessions ended: {set(lost)}"] * bool(lost)


run_lab(check, config(), flags=["--doors", 3], seconds=130)
