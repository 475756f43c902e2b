#!/usr/bin/env python3
"""Both first nodes have been replaced under new names. As their keys have left the house, the authority is replaced, in the three rounds of
docs/deployment.md. Then the two old machines boot with empty disks, and with the files that they always had. No link is cut, and the members call
them every second, "so that those found no cluster if they come back with old or empty disks". A rival takes nodes that are "all cut off from
the rest" (docs/guarantees.md).

With `restored` nothing was removed: the cluster grew from two nodes to five, and the first two are restored from images of before.
With `stopped` each node's files are replaced while it is stopped.
CONTROL=1 makes the same restarts, and keeps the authority."""

from machines import *

IS_RESTORED = "restored" in sys.argv


def stop(site, i):
    site.signal(signal.SIGTERM, i)
    site.running[i].wait(30)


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
            if "stopped" in sys.argv:
                stop(site, i)
            for name, content in {} if os.environ.get("CONTROL") else files.items():
                with open(f"{own}/{name}", "w") as file:
                    file.write(content)
            if "stopped" not in sys.argv:
                stop(site, i)
            site.start(i)
            assert site.settle(i)


def check(site):
    site.found([0, 1])
    time.sleep(0.5)
    for i in 0, 1:
        shutil.copytree(site.path(i), f"{site.folder}/image{i}", ignore=shutil.ignore_patterns("*.sock"))
    for count in 4, 5:
        assert not site.do(0, "config", "apply", site.file("mine.toml", site.text(range(count))))[0]
        for i in set(range(count)) - set(site.running):
            site.install(i, site.text(range(5)))
            site.start(i)
        assert site.settle(count - 1)
    for i in () if IS_RESTORED else (0, 1):
        assert site.settle(2) and not site.tell(2, "node", "remove", f"n{i}")[0]
        site.kill(i)
        site.wipe(i)
    client = Speaker("198.19.0.1")
    replace_authority(site, range(5) if IS_RESTORED else [2, 3, 4])
    assert not client.ended
    if IS_RESTORED:
        site.kill(0, 1)
        for i in 0, 1:
            shutil.rmtree(site.path(i))
            shutil.copytree(f"{site.folder}/image{i}", site.path(i))
        time.sleep(2)
    site.start(0, 1)
    time.sleep(12)
    for i in 2, 0:
        site.tell(i, "show", "cluster")
    views = [site.cluster(i) for i in (0, 2)]
    is_split = all(views) and len(views[0]["nodes"]) != len(views[1]["nodes"])
    return ["two clusters serve one address"] * is_split + [f"the client's session ended: {client.ended}"] * bool(client.ended)


on_site(check, nodes=5)
