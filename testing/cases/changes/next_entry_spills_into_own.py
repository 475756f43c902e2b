#!/usr/bin/env python3
"""The file of n2, the last node in it, holds a draft for n3, without its heading. n3 is to have an `interface` of its own. The power fails.
A mistake in the file "stops no node that has a saved configuration. If even its own entry cannot be read, it takes that from the saved one"
(docs/configuration.md), so the cluster must form. All three nodes have the same settings.

With `cut` there is no draft: n2 has an `interface` of its own,
and the copy of its file has broken off within that line. With `folder` the mistake is in a policy, and the nodes have moved from the folder
`pki` to the default one, with a new authority. CONTROL=1 has a sound heading, and the mistake in a policy."""

from machines import *

CONTROL = os.environ.get("CONTROL")
MISTAKE = '[policy.new]\ndefault = "acept"\n'


def check(site):
    first = text = site.text(range(3))
    if "cut" in sys.argv:
        first = first.replace('"peer0"', '"eth1"').replace(':7179"\n', ':7179"\ninterface = "peer0"\n')
        text = first + MISTAKE if CONTROL else first[:-14]
    elif "folder" in sys.argv:
        first, text = first.replace('"certs"', '"pki"'), text.replace('certificates = "certs"\n', "")
        assert not site.do(0, "init", "--config", site.file("new.toml", text))[0]
        for i in range(3):
            os.rename(site.path(i, "certs"), site.path(i, "pki"))
            shutil.copytree(f"{site.folder}/certs", site.path(i, "certs"))
    else:
        heading = "[[node]]" if CONTROL else ""
        text += node_entry(3).replace("[[node]]", heading) + 'interface = "ens5"\n' + MISTAKE * bool(CONTROL)
    site.prepare(range(3), first)
    site.start(0, 1, 2)
    assert site.settle(0)
    if "folder" in sys.argv:
        site.kill(0, 1, 2)
        for i in range(3):
            site.install(i, text)
        site.start(0, 1, 2)
        assert site.settle(0)
        text += MISTAKE * (not CONTROL)
    site.install(2, text)
    time.sleep(0.5)
    site.kill(0, 1, 2)
    site.start(0, 1, 2)
    if not site.settle(0, 15, whole=False):
        print(*site.lab.log("(error|cannot link).*m2.log")[-1:])
        return ["the cluster stays down"]
    return []


on_site(check)
