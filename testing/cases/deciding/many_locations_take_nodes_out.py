#!/usr/bin/env python3
"""LOCATIONS (255) locations each have a group that is sent DEPTH (64) paths. SOURCES (1000) clients send PATHS (8) equal paths each to one prefix, which is within
all limits. One of those changes ten times a second for 15 s, and then all is quiet. No node may be taken out, and the bystanders' tables must be right after 30 s.

SOURCES=4 PATHS=1000 shows it with few peers. CONTROL=1 gives the sources 250 different prefixes instead of one."""

from operating import *

LOCATIONS, SOURCES, PATHS, DEPTH = (int(ENV(*it)) for it in (("LOCATIONS", 255), ("SOURCES", 1000), ("PATHS", 8), ("DEPTH", 64)))
FEEDS = """[policy.nothing]
[group.feeds]
role = "client"
export = "nothing"
add_path.receive = true
[[peer]]
address = "198.19.8.0/21"
group = "feeds"
"""
PLACES = "".join(
    f"""[igp.location.l{n}]
costs = {{ "10.0.{n % 256}.0/24" = 1 }}
default_cost = 10
[group.l{n}]
role = "client"
location = "l{n}"
add_path.send = {DEPTH}
[[peer]]
address = "198.19.{2 + n // 256}.{n % 256}"
group = "l{n}"
"""
    for n in range(LOCATIONS)
)


def announcement(source, path, version):
    found = attribute(0x40, 1, b"\0") + attribute(0x40, 2, struct.pack("!BBI", 2, 1, 64500))
    found += attribute(0x40, 3, bytes([10, 1, path % 256, source.id[3]])) + tag(version) + attribute(0x80, 9, bytes([10, 9, 9, 9]))
    return update(found, struct.pack("!I", path) + bytes([24, 200, 0, (source.id[3] + path) % 250 * CONTROL]))


def check(lab):
    load = Load(["198.19.0.1", "198.19.0.2"], [f"198.19.1.{n + 1}" for n in range(12)], (V4,))
    sources = [Speaker(f"198.19.{10 + n // 250}.{n % 250 + 1}", (V4,), add_path=2, hold=90) for n in range(SOURCES)]
    load.start()
    for it in sources:
        it.send(b"".join(announcement(it, path, 0) for path in range(PATHS)))
    for version in range(150):
        sources[0].send(announcement(sources[0], 0, version))
        time.sleep(0.1)
    complaints = load.verdict()
    say(f"the bystanders' changes stood still for up to {load.longest_pause:.1f} s; sources that ended: {sum(bool(it.ended) for it in sources)}")
    print(*lab.log("in one step|out of service|bug")[:6], sep="\n")
    print("the last:", *lab.depositions()[-1:], "and now it is", time.strftime("%T", time.gmtime()))
    deposed = len(lab.depositions())
    return complaints + [f"{deposed} times a node was taken out of service"] * bool(deposed)


run_lab(check, config(rest=FEEDS + PLACES), seconds=150)
