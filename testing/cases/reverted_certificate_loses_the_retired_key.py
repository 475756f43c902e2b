#!/usr/bin/env python3
"""The story of new_authority_lets_a_rival_form, done by the book. But after each node's restart in round 2, a configuration tool that has yet to be told puts the old key and
certificate back, and the operator installs the new ones again. No node runs with the old ones meanwhile. "A node that runs while its certificate is replaced keeps
the old one" (docs/deployment.md). Then the two former machines boot with empty disks. CONTROL=1 leaves the tool out."""

from machines import *


def stop(site, i):
    site.signal(signal.SIGTERM, i)
    site.running[i].wait(30)


def install(folder, files):
    for name, content in files.items():
        with open(f"{folder}/{name}", "w") as file:
            file.write(content)


def replace_authority(site, members):
    new = f"{site.folder}/new"
    os.mkdir(new)
    text = re.sub(r"(?m)^certificates.*\n", "", site.text(members))
    assert not site.do(2, "init", "--config", site.file("new/stratus.toml", text))[0]
    read = lambda path: open(path).read()
    for step in range(3):
        for i in members:
            own = site.path(i, "certs")
            files = [
                {"ca.pem": read(f"{own}/ca.pem") + read(f"{new}/certs/ca.pem")},
                {it: read(f"{new}/certs/{it}") for it in (f"n{i}.pem", f"n{i}.key")},
                {"ca.pem": read(f"{new}/certs/ca.pem")},
            ][step]
            old = {it: read(f"{own}/{it}") for it in files}
            install(own, files)
            stop(site, i)
            site.start(i)
            assert site.settle(i)
            if step == 1 and not os.environ.get("CONTROL"):
                for it in old, files:
                    install(own, it)
                    time.sleep(2.5)
    for i in members:
        say(f"n{i} keeps", [it for it in os.listdir(site.path(i, "data")) if it.startswith("retired")])


def check(site):
    site.found([0, 1])
    for count in 4, 5:
        assert not site.do(0, "config", "apply", site.file("mine.toml", site.text(range(count))))[0]
        for i in set(range(count)) - set(site.running):
            site.install(i, site.text(range(5)))
            site.start(i)
        assert site.settle(count - 1)
    for i in 0, 1:
        assert site.settle(2) and not site.tell(2, "node", "remove", f"n{i}")[0]
        site.kill(i)
        site.wipe(i)
    client = Speaker("198.19.0.1")
    replace_authority(site, [2, 3, 4])
    assert not client.ended
    site.start(0, 1)
    time.sleep(12)
    for i in 2, 0:
        site.tell(i, "show", "cluster")
    views = [site.cluster(i) for i in (0, 2)]
    is_split = all(views) and len(views[0]["nodes"]) != len(views[1]["nodes"])
    return ["two clusters serve one address"] * is_split + [f"the client's session ended: {client.ended}"] * bool(client.ended)


on_site(check, nodes=5)
