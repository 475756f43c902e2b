#!/usr/bin/env python3
"""A short trial of a mistyped TCP-AO key lapses, and the key stays in force, as idle sessions count as working with it.

Routers have keys 1 and 2, sign with 1, ask for 2, and have a hold time of 30 s. Stratus has key 1, and is given a mistyped key 2 with
`--confirm-within`. Afterwards the key must be gone, and a router that connects must keep its session as it did before.
CONTROL=1: the key is typed correctly.
"""

from access_lib import *


def check():
    old, new = Key(1, "the-old-key", "hmac-sha-1-96"), Key(2, "the-new-key", "aes-128-cmac-96")
    typed = new if CONTROL else Key(2, "the-nwe-key", "aes-128-cmac-96")
    cluster = Cluster().found(text(clients='key_chain = "pes"', rest=chain(old)).replace("hold_time = 9", "hold_time = 30"))

    def connect(number, hold):
        return SignedPeer(f"198.19.1.{number}", [old, new], current=old, wanted=new, hold=hold, follows=False)

    peers = [connect(it, 30) for it in range(1, 7)]
    assert not cluster.apply(read(cluster.master).replace(chain(old), chain(old, typed)), "--confirm-within", "5s")[0]
    time.sleep(8)
    cluster.do("config", "history")
    say("signed with:", signed_with(cluster, peers[0].address))
    found = ["the mistyped key is still in the chain"] * (not CONTROL and "aes-128" in cluster.do("config", "show", quiet=True)[1])
    try:
        later = connect(7, 9)
        wait_for(lambda: later.ended, 30)
        found += [f"a session that began after the rollback has ended: {later.ended}"] * bool(later.ended)
    except OSError as error:
        found.append(f"after the rollback, {error}")
    say("the first sessions:", [(it.ended, len(it.wrong)) for it in peers], signed_with(cluster, peers[0].address))
    return found


main(check)
