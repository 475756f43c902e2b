#!/usr/bin/env python3
"""Two nodes of five are gone, and the others wait after a loss of power. The node that runs `cluster recover` crashes just after the founding.
"If the command fails later, its error says whether a cluster has been founded. If not, none will be" (docs/runbook.md).

CONTROL=1 leaves the crash out."""

from machines import *


def check(site):
    site.found(range(5))
    time.sleep(0.5)
    site.kill(*range(5))
    site.start(0, 1, 2)
    time.sleep(3)
    answers = []
    command = background(lambda: answers.append(site.tell(0, "cluster", "recover", "--without", "n3", "n4", "--force")))
    count = lambda: open(f"{site.lab.files}/m0.log").read().count("leading the cluster")
    before = count()
    assert wait_for(lambda: count() > before, 20)
    time.sleep(float(os.environ.get("DELAY", 0.05)))
    if not os.environ.get("CONTROL"):
        site.kill(0)
    command.join()
    status, text = answers[0]
    time.sleep(5)
    site.tell(1, "show", "cluster")
    return ["a cluster has been founded, and the error does not say so"] * bool(status and "founded" not in text and site.cluster(1))


on_site(check, nodes=5)
