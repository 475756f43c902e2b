#!/usr/bin/env python3
"""`dump mrt` over a file that only its owner may read must leave it so. And of two dumps to one name at once, each that succeeds must leave a whole one."""

from asking import *
from shares import rest, table


def check(lab):
    feed, path = Speaker("198.18.1.1", (V4,)), f"{lab.files}/table.mrt"
    feed.send(table(feed, 0, 50_000))
    rest(lab)
    assert not cli(lab, 0, "dump", "mrt", path).returncode
    os.chmod(path, 0o640)
    os.chown(path, 1234, 1234)
    assert not cli(lab, 0, "dump", "mrt", path).returncode
    now, sound = os.stat(path), open(path, "rb").read()
    found = [f"the file has mode {now.st_mode & 0o777:o} and owner {now.st_uid}"] * ((now.st_mode & 0o777, now.st_uid, now.st_gid) != (0o640, 1234, 1234))
    done = []

    def dump(node):
        done.append((cli(lab, node, "dump", "mrt", path), open(path, "rb").read()))

    first = background(dump, 0)
    assert wait_for(lambda: any(it.name.endswith(".part") and it.stat().st_size > len(sound) // 2 for it in os.scandir(lab.files)), 10)
    dump(1)
    first.join()
    for it, left in done:
        say(said(it))
        found += ["a dump that succeeded left a file with a hole"] * (not it.returncode and bytes(1000) in left)
    return found


run_lab(check, config(), flags=("--threads", 1), seconds=60)
