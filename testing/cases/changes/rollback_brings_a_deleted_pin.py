#!/usr/bin/env python3
"""As the case of bug 1531, but at the new site the operator deletes the gateway's pin, and does not replace it.
A rollback to a version of the backup says that the nodes keep their gateways, brings the former site's pin back, and ends every session.
It does list those sessions as `May end`.

Promises: C13, O14. It is what is left of bug 1531.
Cause: `with_present_places` (config/src/edit.rs) sets the present pins of the gateways that it keeps, but deletes no earlier one.
CONTROL=1: the operator pins the new MAC."""

from disks import *

MAC = "02:00:00:00:77:77"


def check(net):
    plant = Plant(net)
    former = re.search(r"ether (\S+)", subprocess.getoutput("nsenter --net=/run/netns/r ip link show eth0"))[1]
    pin = f'gateway_macs = {{ "198.18.0.254" = "{former}" }}\n'
    plant.head = plant.head.replace("gateways =", pin + "gateways =")
    plant.found([0, 1, 2])
    backup = shutil.copy(plant.path(0, "data/state"), f"{net.files}/backup")
    text = plant.installed(0).replace("10.1.0.1", "10.1.0.4").replace(pin, pin.replace(former, MAC) * CONTROL)
    plant.kill(0, 1, 2)
    plant.wipe(0, 1, 2)
    net.sh("r", f"ip link set eth0 address {MAC}")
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
    assert not plant.tell(0, "config", "rollback", 1)[0]
    wait_for(lambda: all(it.ended for it in peers), 15)
    return ended(peers, since)


main(check)
