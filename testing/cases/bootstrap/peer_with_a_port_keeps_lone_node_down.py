#!/usr/bin/env python3
"""A cluster of one. Its operator writes a new peer's address with BGP's port, `198.18.1.7:179`, and `apply` refuses the file. The node restarts. A mistake in
the file "stops no node that has a saved configuration. [...] Only a cluster of one still needs a file that is TOML and lists one node"
(docs/configuration.md). This file is TOML, and lists one.

CONTROL=1 makes another mistake in that address."""

from machines import *


def check(site):
    site.prepare([0], site.text([0]))
    site.start(0)
    assert site.settle(0, whole=False)
    address = "198.18.1.777" if os.environ.get("CONTROL") else "198.18.1.7:179"
    site.install(0, site.installed(0) + f'\n[[peer]]\naddress = "{address}"\ngroup = "outside"\n')
    assert site.tell(0, "config", "apply", site.path(0, "stratus.toml"))[0]
    time.sleep(0.5)
    site.kill(0)
    site.start(0)
    if not site.settle(0, 8, whole=False):
        print(*site.lab.log("error.*m0.log")[-1:])
        return ["the node stays down"]
    return []


on_site(check)
