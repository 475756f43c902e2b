#!/usr/bin/env python3
"""A cluster is restored at a site with other node addresses, whose gateway has the same IP address and another MAC. The operator applies the new pin.
A later rollback to a version of the backup says that the nodes keep their gateways, takes the former site's pin, and ends every session.
It does list those sessions as `May end`.

Promises: C13, O14. It is what is left of bug 1371.
Cause: `with_present_places` (config/src/edit.rs) keeps a moved node's pins only if its list of gateways differs.
CONTROL=1: the gateway at the new site has another IP address too."""

from disks import *

MAC = "02:00:00:00:77:77"


def check(net):
    plant, gateway = Plant(net), "198.18.0.253" if CONTROL else "198.18.0.254"
    former = re.search(r"ether (\S+)", subprocess.getoutput("nsenter --net=/run/netns/r ip link show eth0"))[1]
    plant.head = plant.head.replace("gateways =", f'gateway_macs = {{ "198.18.0.254" = "{former}" }}\ngateways =')
    plant.found([0, 1, 2])
    backup = shutil.copy(plant.path(0, "data/state"), f"{net.files}/backup")
    text = plant.installed(0).replace("10.1.0.1", "10.1.0.4").replace(former, MAC).replace("198.18.0.254", gateway)
    plant.kill(0, 1, 2)
    plant.wipe(0, 1, 2)
    net.sh("r", f"ip link set eth0 address {MAC}; ip address del 198.18.0.254/24 dev eth0; ip address add {gateway}/24 dev eth0")
    for i in range(3):
        net.sh(f"n{i}", f"ip address del 10.1.0.1{i}/24 dev eth0; ip address add 10.1.0.4{i}/24 dev eth0")
        plant.install(i, text)
    assert not plant.create(0, "--from", backup)[0]
    plant.give_id(1, 2)
    plant.start(0, 1, 2)
    assert plant.settle(0, whole=False)
    for verb in "diff", "apply":
        assert not plant.tell(0, "config", verb, plant.path(0, "stratus.toml"))[0]
    peers = [plant.connect(f"198.19.0.{n}") for n in (1, 2, 3)]
    plant.tell(0, "config", "history")
    since = time.monotonic()
    plant.tell(0, "config", "rollback", 1)
    wait_for(lambda: all(it.ended for it in peers), 15)
    return ended(peers, since)


main(check)
