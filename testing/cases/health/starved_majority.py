#!/usr/bin/env python3
"""Five of seven nodes are starved, three times over. Trouble that most nodes share must take no node out (P8)."""

import pathlib
import subprocess
import sys
import tempfile

ROOT = pathlib.Path(__file__).resolve().parents[3]
head, load, join, *phases = (ROOT / "scenarios/starved.toml").read_text().split("[[phase]]")
starved = [it for it in phases if '"starved-all"' in it]
with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
    file.write("[[phase]]".join([head, load, join] + starved * 3))
    file.flush()
    words = [ROOT / "target/release/stratus-lab", "run", file.name, "--nodes", "7"]
    done = subprocess.run(words, stdout=subprocess.PIPE, text=True)
print(done.stdout)
sys.exit(1 if done.returncode or "taken out" in done.stdout else 0)
