#!/usr/bin/env python3
"""Feeds of one range fill the share for routes until the range is capped. One small peer of it leaves, the node that owned its session
is restarted, and the peer calls again. The range may "have as many addresses as it has had, so one that leaves can return".
CONTROL=1 restarts no node. HOW=term drains it by force and stops it with SIGTERM, where it is otherwise killed."""

from shares import *
from operating import cli, owner, said, CONTROL, ENV


def check(lab):
    assert settle(lab)
    small = [Speaker(f"198.18.1.{n}", (V4,)) for n in range(101, 113)]
    feeds = [Speaker(f"198.18.1.{n}", (V4,)) for n in range(1, 21)]
    at = 0
    while not lab.log("takes no new address beyond"):
        for feed in feeds:
            assert feed.send(table(feed, at, 500))
            at += 500
        time.sleep(0.3)
    for feed in feeds:
        assert feed.send(table(feed, at, 500))
        at += 500
    say(rest(lab))
    node = owner(lab, small[0].address)
    for it in small:
        it.hang_up()
    time.sleep(1)
    if not CONTROL:
        if ENV("HOW") == "term":
            done = cli(lab, "node", "drain", "--force", f"n{node}")
            assert not done.returncode, said(done)
            os.kill(int(lab.pids()[node]), 15)
            assert wait_for(lambda: node not in lab.pids(), 30), "the drained node did not stop"
        else:
            lab.fault("kill", node)
        time.sleep(1)
        lab.fault("restart", node)
        if ENV("HOW") == "term":
            assert wait_for(lambda: time.sleep(0.5) or not cli(lab, "node", "undrain", f"n{node}").returncode, 30)
        time.sleep(3)
    assert settle(lab)
    time.sleep(3)
    say(rest(lab))
    assert not any(it.ended for it in feeds)
    refused = [it.address for it in small]

    def call(address):
        try:
            small.append(Speaker(address, (V4,)))
            refused.remove(address)
        except OSError:
            pass

    for _ in range(4):
        for it in [background(call, address) for address in list(refused)]:
            it.join()
    print(*lab.log("takes no new address|198.18.1.1[01]\\d.*memory|memory.*198.18.1.1[01]\\d")[-5:], sep="\n")
    return [f"{len(refused)} of 12 peers that left could not return in 20 s: {refused}"] * bool(refused)


run_lab(check, config(rest=SMALL), seconds=200)
