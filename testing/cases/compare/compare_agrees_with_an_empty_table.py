#!/usr/bin/env python3
"""BIRD's import filter lets none of an upstream's IPv6 routes in, and Stratus's lets all in. Both of BIRD's tables are
dumped, as the manual says. `compare --mrt` takes the empty family for one that was not dumped: it says "Not compared",
names no prefix, and exits with 0. Release 0.2.0 named each route, and failed.

Promise: I6 (it finds differences of unicast import policy).
CONTROL=1 lets BIRD accept one of the routes."""

from migration import *

BOTH = "ipv4 { import all; export all; }; ipv6 { import %s; export none; };"
TEXT = bird(outside=BOTH % ("where net = 2a00:1::/32" if CONTROL else "none"))


def check(lab):
    with old_reflector(lab, TEXT) as folder:
        sources = [connect(X, (V4, V6)) for connect in (to_old, to_new)]
        for it in sources:
            it.send(b"".join(announcement(it, prefix) for prefix in ("16.0.0.0/24", "2a00:1::/32", "2a00:2::/32")))
        time.sleep(3)
        file = bird_dump(folder)
        subprocess.run([BIRD + "c", "-s", f"{folder}/bird.ctl", f'mrt dump table master6 to "{file}"'], check=True, capture_output=True)
        time.sleep(1)
        done = compare(lab, "--mrt", file)
        assert "agree" in done.stdout, done.stderr
        return [f"only Stratus accepts 2a00:2::/32, and `compare` exits with 0: {done.stdout.strip()}"] * (not done.returncode)


run(check, imported(bird(outside=BOTH % "all"))[0], seconds=90)
