#!/usr/bin/env python3
"""n2 of three is gone for good. The operator adds its successor n3, which is accepted, but that machine is not running yet. The cluster
serves on. The operator then tries all that the documents offer to get rid of either name: `config rollback` ("undoes the last change", and
"needs no room on any disk"), and `node remove`, also forced. One of them must work, and after it `peer disable`.

With `three`, all three nodes are well, and one `config apply` adds three that are not running. CONTROL=1 adds only as many as leave a majority running."""

from machines import *

CONTROL, THREE = os.environ.get("CONTROL"), "three" in sys.argv


def check(site):
    site.found([0, 1, 2])
    peer = Speaker("198.18.1.7")
    if THREE:
        absent = ["n3", "n4", "n5"][: 2 if CONTROL else 3]
        assert not site.tell(0, "config", "apply", site.file("more.toml", site.text(range(3 + len(absent)))))[0]
    else:
        absent = ["n3"] if CONTROL else ["n3", "n2"]
        CONTROL or site.kill(2)
        assert site.settle(0, whole=False)
        if site.tell(0, "node", "add", "n3", "192.0.2.13:7179")[0]:
            return []
    time.sleep(2)
    site.tell(0, "show", "cluster")
    ways = [["config", "rollback", "--remove-nodes"], ["config", "rollback", "--remove-nodes", "--force"]]
    ways += [["node", "remove", absent[-1]], ["node", "remove", absent[0], "--force"]]
    is_undone = any(not site.tell(0, *way)[0] for way in ways)
    is_refused = site.tell(0, "peer", "disable", "198.18.1.7")[0]
    say("the peer's session:", peer.ended)
    return ["no command undoes the addition"] * (not is_undone) + ["`peer disable` is refused"] * bool(is_refused)


on_site(check)
