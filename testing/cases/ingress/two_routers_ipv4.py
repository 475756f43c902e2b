#!/usr/bin/env python3
"""two_routers.py, where the link loses only its large IPv4 packets. The spine ignores ports, so a node's IPv4 probes all take one link."""

import pathlib

script = pathlib.Path(__file__).with_name("two_routers.py").read_text()
assert "over=1000" in script
exec(script.replace("over=1000", "over=1000 family=ipv4"))
