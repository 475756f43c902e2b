#!/usr/bin/env python3
"""Bug 3344. The certificate authority is replaced as docs/operating.md says, and one node's ca.pem has lost its final line break.

Step 2 appends the new authority to it. The node starts with no warning, but trusts only the old one. So in step 3 *another* node,
whose files are right, stays out of service. The node with the bad file cannot be restarted to mend it, as it is needed for the majority.

FORM=bom: the new ca.pem was saved with a byte order mark instead. CONTROL=1: neither.
It passes if the node refuses the file, or if step 3 works. Promise: P7.
"""

import os
import pathlib
import shutil
import signal
import subprocess
import time

import wiring
from common import STRATUS
from disks import Plant


def check(net):
    plant = Plant(net)
    plant.found([0, 1, 2])
    os.mkdir(f"{net.files}/fresh")
    subprocess.run([STRATUS, "init", "--config", net.write("fresh/stratus.toml", plant.installed(0))], check=True, stdout=subprocess.DEVNULL)
    fresh = pathlib.Path(net.files, "fresh/certs")

    def restart(i):
        plant.kill(i, how=signal.SIGTERM)
        plant.start(i)
        time.sleep(0.5)
        return plant.tell(i, "wait", "--redundant", "--timeout", "15s")[0] == 0

    for i in range(3):
        file = pathlib.Path(plant.path(i, "certs/ca.pem"))
        old, new = file.read_text(), (fresh / "ca.pem").read_text()
        if i == 1 and not wiring.CONTROL:
            old, new = (old, "\ufeff" + new) if os.environ.get("FORM") == "bom" else (old.rstrip(), new)
        file.write_text(old + new, encoding="utf-8")
        if not restart(i):
            assert not plant.runs(i) and net.log(r"ca\.pem"), f"n{i} has not rejoined in step 2"
            return []
    for ending in "pem", "key":
        shutil.copy(fresh / f"n0.{ending}", plant.path(0, "certs"))
    has_joined = restart(0)
    print(*net.log("(?i)certif|issuer")[:4], sep="\n")
    return ["step 2 succeeded on every node, yet n0 cannot join with its new certificate"] * (not has_joined)


wiring.main(check)
