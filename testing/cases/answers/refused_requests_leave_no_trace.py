#!/usr/bin/env python3
"""A request that is refused for its token's role is in neither the audit trail nor any log.

A valid token of the role `peers` asks to stop the cluster, and to make an admin token. `audit` lists "requests for a change
or an action, each with its author, node and outcome", so both must be there. With CONTROL=1 it asks for a change that fails otherwise.
"""

from access_lib import *


def check():
    cluster = Cluster().found(text(opened=True))
    _, where = remote(cluster, "robot", "peers")
    asked = [["peer", "add", "198.19.0.7", "--group", "none"]] * 2 if CONTROL else [["cluster", "stop", "--force"], ["token", "add", "mine", "--role", "admin"]]
    assert all(stratus(*where, *it)[0] for it in asked)
    listed, logged = cluster.do("audit")[1].count("token robot at"), cluster.logs().count("token robot at")
    return [f"the trail has {listed} of its 2 requests, and the logs name it {logged} times"] * (listed < 2)


main(check)
