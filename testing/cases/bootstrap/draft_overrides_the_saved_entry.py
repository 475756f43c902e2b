#!/usr/bin/env python3
"""n2's file holds a draft for a new node: its own entry was copied, and the copy, which stands before it, has a new address but not yet a new
name. The power fails. A mistake in the file "stops no node that has a saved configuration. If even its own entry cannot be read, it takes that
from the saved one" (docs/configuration.md), so the cluster must form.

With `bracket` the mistake is `[cluster`. All nodes have the same settings. CONTROL=1 has the mistake in a policy."""

from machines import *


def check(site):
    for i in range(3):
        os.rename(site.path(i, "certs"), site.path(i, "pki"))
    site.head = re.sub(r"(?m)^(\[cluster\]|certificates.*)\n", "", site.head).replace("[steering]", '[cluster]\ncertificates = "pki"\n\n[steering]')
    site.found([0, 1, 2])
    text = site.text(range(3))
    if os.environ.get("CONTROL"):
        text += "[policy.new\n"
    elif "bracket" in sys.argv:
        text = text.replace("[cluster]", "[cluster")
    else:
        text = site.text([0, 1]) + node_entry(3, "n2") + node_entry(2)
    site.install(2, text)
    time.sleep(0.5)
    site.kill(0, 1, 2)
    site.start(0, 1, 2)
    if not site.settle(0, 15, whole=False):
        print(*site.lab.log("error.*m2.log")[-1:])
        return ["the cluster stays down"]
    return []


on_site(check)
