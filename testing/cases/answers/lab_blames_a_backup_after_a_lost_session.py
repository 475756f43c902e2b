#!/usr/bin/env python3
"""The lab's `services` judge calls a right backup path "older, or never was" (P4) once its primary's session has ended.

`peer clear` ends some PEs' sessions in a burst. The run must fail for P1, and for no other promise. CONTROL=1 ends none."""

import os
import re
import subprocess
import sys
import tempfile
import time

from common import LAB, STRATUS, proc

SCENARIO = 'kind = "services"\nnodes = 3\nscale = 0.03\nphase = [{ name = "connect" }, { name = "burst", seconds = 6 }]\n'

with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
    file.write(SCENARIO)
    file.flush()
    run = subprocess.Popen(["timeout", "150", LAB, "run", file.name], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if not any("ended after" in line for line in run.stdout):
        sys.exit(2)
    time.sleep(2)

    def below(pid):
        for task in os.listdir(f"/proc/{pid}/task"):
            for child in proc(pid, f"task/{task}/children").split():
                yield child
                yield from below(child)

    folder = next(words[-2] for it in below(run.pid) if "--data-dir" in (words := proc(it, "cmdline").split("\0")))
    for pe in range(10, 16) if os.environ.get("CONTROL") != "1" else ():
        subprocess.run([STRATUS, "--socket", f"{folder}.sock", "peer", "clear", f"198.19.128.{pe}"], stdout=subprocess.DEVNULL, check=False)
    report = run.stdout.read()
blamed = [line.strip() for line in report.splitlines() if re.search(r"\bP[24]\b", line)]
print(*blamed[:8] or ["ok"], sep="\n")
sys.exit(bool(blamed))
