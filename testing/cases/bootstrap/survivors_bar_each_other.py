#!/usr/bin/env python3
"""n0 is off while n3 is added. Then n1 and n2 are gone for good, and `cluster recover` is run on n0, whose disk does not know n3.
It must refuse, or the change that only n3 has would be lost. Then it is run on n3, and n0 must go on with that.
CONTROL=1 has n0 running during the addition."""

from machines import *


def check(site):
    site.found([0, 1, 2])
    time.sleep(0.5)
    os.environ.get("CONTROL") or site.kill(0)
    assert site.settle(1, whole=False)
    assert not site.tell(1, "config", "apply", site.file("mine.toml", site.text(range(4))))[0]
    for i in range(4):
        site.install(i, site.text(range(4)))
    site.start(3)
    assert not site.do(3, "wait", seconds=30)[0] and site.settle(3, whole=False)
    assert not site.tell(3, "peer", "disable", "198.18.1.7", "--message", "leaks-routes")[0]
    time.sleep(0.5)
    site.kill(0, 1, 2, 3)
    if not os.environ.get("CONTROL") and not site.recover(0, "n1", "n2", words=["--with", "n0"])[0]:
        return ["n0 goes on alone, without the change that n3 has saved"]
    assert not site.recover(3, "n1", "n2")[0]
    site.give_id(0)
    site.start(0, 3)
    if not site.settle(0, 25):
        return ["the survivors form no cluster"]
    return ["the change is not in force"] * ("leaks-routes" not in site.do(0, "config", "show")[1])


on_site(check, nodes=4)
