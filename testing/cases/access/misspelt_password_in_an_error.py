#!/usr/bin/env python3
"""A password under a misspelt key, at the end of a section that takes any key, must not be shown by `config check`."""

from common import *

found = []
for section in ("igp.costs", "steering.gateway_macs", "router.shutdown_messages", "group", "prefix_set", "policy", "igp.location"):
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(f'{ROUTER}[{section}]\npasswd = "hunter2"\n')
        file.flush()
        done = subprocess.run([STRATUS, "config", "check", file.name], capture_output=True, text=True)
    found += [section] * ("hunter2" in done.stdout + done.stderr)
print(f"FAIL: an error shows the password in {found}" if found else "ok")
sys.exit(bool(found))
