#!/usr/bin/env python3
"""Five nodes confirm a change and lose power. Four are restored from old images, and the fifth then loses its large packets to
and from them. The cluster must form again by itself, and with that change.
"""

from common import *

VICTIM, NODES = int(os.environ.get("VICTIM", 2)), 5


def check(lab):
    time.sleep(1)
    disks = [f"{lab.files}/n{n}/state" for n in range(NODES) if n != VICTIM]
    images = [open(it, "rb").read() for it in disks]
    with open(f"{lab.files}/next.toml", "w") as file:
        file.write(lab.ask("config", "show")["text"] + "\n[policy.confirmed]\n" + "# a remark that makes it longer\n" * 3000)
    assert lab.on(0, STRATUS, "config", "apply", file.name).returncode == 0
    time.sleep(1)
    lab.fault("mtu", 1400, VICTIM, "port=nodes")
    lab.fault("crash", "all")
    for path, image in zip(disks, images):
        open(path, "wb").write(image)
    lab.fault("restart", "all")
    began, shown = time.monotonic(), lambda: lab.on((VICTIM + 1) % NODES, STRATUS, "config", "show").stdout
    formed = wait_for(lambda: time.sleep(0.3) or shown(), 60)
    print(f"after {time.monotonic() - began:.0f} s")
    return ["no cluster has formed"] if not formed else ["the confirmed change is gone"] * ("policy.confirmed" not in shown())


run(check, config(), nodes=NODES)
