#!/usr/bin/env python3
"""n0's certificates are moved to another folder, its file is told so, and it is restarted. Later a draft lies in that file, with a mistake
in the entry of a node that is to be added. The power fails. "A mistake elsewhere in the file ... stops no node that has a saved
configuration", and `certificates` is taken from its own file (docs/configuration.md).

With `router` the mistake is in `[router]`. CONTROL=1 has it in a policy."""

from machines import *


def check(site):
    site.found([0, 1, 2])
    time.sleep(0.5)
    site.kill(0)
    os.rename(site.path(0, "certs"), site.path(0, "certs-2027"))
    text = re.sub(r"(?m)^certificates *=.*\n", "", site.text(range(3)))
    own = 'certificates = "certs-2027"\n'
    text = text.replace("[cluster]\n", "[cluster]\n" + own) if "[cluster]\n" in text else text + "[cluster]\n" + own
    site.install(0, text)
    site.start(0)
    assert site.settle(0, 15)
    if os.environ.get("CONTROL"):
        text += '[policy.new]\ndefault = "acept"\n'
    elif "router" in sys.argv:
        text = text.replace("[router]\n", '[router]\ndisabled_peer = ["198.18.1.7"]\n')
    else:
        text += '[[node]]\nname = "n3"\nadress = "192.0.2.13:7179"\n'
    site.install(0, text)
    site.kill(0, 1, 2)
    site.start(0, 1, 2)
    formed = site.settle(1, 15)
    print(*open(f"{site.lab.files}/m0.log").read().splitlines()[-5:], sep="\n")
    return ["a mistake elsewhere in one node's file keeps the cluster down"] * (not formed)


on_site(check)
