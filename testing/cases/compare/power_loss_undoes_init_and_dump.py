#!/usr/bin/env python3
"""`stratus init` says "Wrote certs/n1.key" and "Wrote certs/n1.pem" for an added node, and `dump mrt` says "Wrote ... bytes". Both exit
with 0. The machine loses power a second later. The key and the certificate are then missing, and a repeat of `init` deletes their remains
and makes another key. The dump's name holds the dump before it, which is whole and so passes for the new one.

The disk is an ext4 image on a loop device, with default options, which is shut down without a flush of its journal.

Promises: S10 and A15, in spirit: what a command has confirmed as written is on the disk.

CONTROL=1 runs `sync` before each loss of power."""

import fcntl
import pathlib

from disks import *

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def check(net):
    plant, disk = Plant(net, 1), pathlib.Path(net.files, "disk")
    plant.found([0])
    mount, sync = f"mount -o loop {disk}.img {disk}", f"sync -f {disk}"
    net.sh(None, f"mkdir {disk}; truncate -s 8M {disk}.img; mkfs.ext4 -q {disk}.img; {mount}; cp -a {net.files}/certs {disk}")

    def lose_power():
        time.sleep(1)
        net.sh(None, sync * CONTROL)
        folder = os.open(disk, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(folder)
        net.sh(None, f"umount {disk}; {mount}")

    def dump(prefix):
        source.send(source.announcement([route(V4, prefix)]))
        assert wait_for(lambda: route(V4, prefix) in client.table, 10)
        assert not plant.tell(0, "dump", "mrt", disk / "rib.mrt")[0]
        return (disk / "rib.mrt").read_bytes()

    (disk / "stratus.toml").write_text(plant.text([0]) + '[[node]]\nname = "n1"\naddress = "10.1.0.11:7179"\n')
    net.sh(None, sync)
    assert not plant.tell(0, "init", "--config", disk / "stratus.toml")[0]
    lose_power()
    found = [f"`init` wrote {it}, and it is gone" for it in ("certs/n1.key", "certs/n1.pem") if not (disk / it).exists()]
    source, client = plant.connect("198.19.0.1"), plant.connect("198.19.0.2")
    dump("203.0.113.0/24")
    net.sh(None, sync)
    newer = dump("203.0.114.0/24")
    lose_power()
    return found + ["`dump mrt` exited with 0, and the file holds the dump before it"] * ((disk / "rib.mrt").read_bytes() != newer)


wiring.main(check)
