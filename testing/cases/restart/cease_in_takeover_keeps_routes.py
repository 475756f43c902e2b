#!/usr/bin/env python3
"""A BIRD client with graceful restart is shut down by its operator (`disable`: a Cease, and close) just after the node that holds the door has
lost power (FAULT), while another peer's route changes 50 times a second. Its routes must "go at once after a NOTIFICATION", and "a takeover changes none of this".
Needs BIRD. CONTROL=1 kills no node. DELAY is the time from the fault to the command."""

from operating import *

ADDRESS, KEY = ENV("ADDRESS", "198.19.0.2"), route(V4, "20.0.0.0/24")
BIRD = f"""router id {ADDRESS}; protocol device {{}} protocol static {{ ipv4; route 20.0.0.0/24 blackhole; }}
protocol bgp p {{ local {ADDRESS} port 2002 as 65000; neighbor {SERVICE} as 65000; multihop; connect delay time 1; graceful restart on;
    ipv4 {{ import none; export all; }}; }}"""


def check(lab):
    assert settle(lab)
    with open(f"{lab.files}/bird.conf", "w") as file:
        file.write(BIRD)
    bird = subprocess.Popen(["bird", "-f", "-c", file.name, "-s", f"{lab.files}/bird.ctl"])
    try:
        client, source = Speaker("198.19.0.1", (V4,)), Speaker("198.18.1.1", (V4,))
        background(lambda: [time.sleep(0.02) or source.send(source.announcement(many(1), tag(n))) for n in range(10_000)])
        assert wait_for(lambda: KEY in client.table, 20)
        time.sleep(1)
        if not CONTROL:
            background(lab.fault, ENV("FAULT", "kill"), "door")
        time.sleep(float(ENV("DELAY", 0.1)))
        subprocess.run(["birdc", "-s", f"{lab.files}/bird.ctl", "disable p"], check=True, stdout=subprocess.DEVNULL)
        start = time.monotonic()
        went = wait_for(lambda: KEY not in client.table, int(ENV("WAIT", 35)))
        say(f"after {time.monotonic() - start:.1f} s the route has", "gone" if went else "not gone")
        print(*lab.log(ADDRESS), sep="\n")
        assert not client.ended
    finally:
        bird.kill()
    return ["the route of a peer that has sent a Cease is still advertised"] * (not went)


if not shutil.which("bird"):
    sys.exit(2)
run_lab(check, config("graceful_restart = true"), seconds=200)
