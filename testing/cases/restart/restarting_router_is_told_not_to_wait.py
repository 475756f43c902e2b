#!/usr/bin/env python3
"""A real BIRD hangs and is restarted gracefully (`bird -R`), with its routes kept in the kernel. An unrelated peer with one route
fell silent within the same hold time. The cluster, which never restarted, sets Restart State in its OPEN. BIRD therefore does not
wait for End-of-RIB (RFC 4724 section 4.1), ends its recovery with an empty table, and deletes live routes from the kernel.

Promises: H8 (Restart State follows a restart of the cluster), H1 and H3 in spirit (a peer's graceful restart loses no route).

CONTROL=1: the other peer stays.
"""

import pathlib
import signal
import subprocess
import time

from common import SERVICE, config
from restarts import CONTROL, connect, keys, until
from speakers import run_lab, settle

CLIENT, ROUTES = "198.19.5.1", keys(20_000)


def check(lab):
    def installed():
        return len(subprocess.run(["ip", "route", "show", "table", "77"], check=False, capture_output=True).stdout.splitlines())

    assert settle(lab)
    feed, other = connect("198.18.1.1", restart=None), connect("198.18.1.2", restart=None)
    feed.load(ROUTES)
    other.load(ROUTES[:1], length=3)
    name = f"{lab.files}/bird"
    pathlib.Path(name + ".conf").write_text(f"""
        log "{name}.txt" all; router id {CLIENT}; protocol device {{}}
        protocol kernel {{ kernel table 77; persist; graceful restart; ipv4 {{ export all; }}; }}
        protocol bgp up {{ debug {{ states, events }}; local {CLIENT} as 65000; neighbor {SERVICE} as 65000; multihop; strict bind;
            graceful restart on; connect delay time 1; ipv4 {{ import all; export none; }}; }}""")
    words = ["bird", "-f", "-c", name + ".conf", "-s", name + ".ctl"]
    started = [subprocess.Popen(words)]
    try:
        assert until(lambda: installed() == len(ROUTES), 30)
        started[0].send_signal(signal.SIGSTOP)
        other.speaks = CONTROL
        time.sleep(13)
        started[0].kill()
        started[0].wait()
        with open(name + ".routes", "w") as file:
            started.append(subprocess.Popen(["ip", "monitor", "route"], stdout=file, stderr=subprocess.DEVNULL))
        time.sleep(0.5)
        assert installed() == len(ROUTES)
        started.append(subprocess.Popen([*words, "-R"]))
        log = pathlib.Path(name + ".txt")
        assert until(lambda: "Graceful restart done" in log.read_text(), 30)
        time.sleep(5)
        print(*log.read_text().splitlines()[-8:], sep="\n")
        deleted = pathlib.Path(name + ".routes").read_text().count("Deleted")
        assert not feed.ended
        return [f"in its graceful restart, BIRD deleted at least {deleted} of {len(ROUTES)} live routes from the kernel"] * bool(deleted)
    finally:
        for it in started:
            it.kill()


run_lab(check, config("graceful_restart = true"), seconds=120)
