#!/usr/bin/env python3
"""A cluster of one has a draft with a second node in its file, which `config apply` refuses. The node restarts. "Editing the file and restarting"
does not change the configuration (docs/configuration.md), so it must serve again. With `broken` the file is not TOML. CONTROL=1 leaves the file as it was."""

from machines import *


def check(site):
    site.found([0])
    assert not site.tell(0, "peer", "disable", "198.18.1.7")[0]
    site.kill(0)
    if not os.environ.get("CONTROL"):
        site.install(0, site.installed(0) + ("[" if "broken" in sys.argv else node_entry(1)))
    site.start(0)
    return [] if wait_for(lambda: site.json(0, "show", "cluster"), 15) else ["the node stays down"]


on_site(check)
