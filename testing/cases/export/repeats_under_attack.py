#!/usr/bin/env python3
"""The audit's `all-at-once: growth`, up to three times: peers fill the memory while two nodes of five restart and policy changes twice.

No bystander may be sent a route twice (P1). It needs Go, as the audit does."""

import pathlib
import subprocess
import sys

AUDIT = pathlib.Path(__file__).resolve().parents[2] / "audit" / "run"

for _ in range(3):
    run = subprocess.run([AUDIT, "all-at-once: growth"], stdout=subprocess.PIPE, text=True, timeout=600)
    print(run.stdout)
    if repeats := [it for it in run.stdout.splitlines() if " twice: " in it]:
        print("FAIL:", repeats[0].split("P1: ")[1])
        sys.exit(1)
    # The audit's other findings are bug 497.
    is_broken = any(it in run.stdout for it in ("panicked", "did not come up", "taking too long"))
    if run.returncode and (is_broken or " FAILED " not in run.stdout):
        sys.exit(2)
