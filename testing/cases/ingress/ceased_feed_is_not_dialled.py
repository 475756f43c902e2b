#!/usr/bin/env python3
"""A passive BIRD, which we dial, sends 30,000 routes against a `max_prefixes` of 1,000. It reads its Cease at once. A second later the
operator raises the limit, which ends the hold-down. It must be dialled again within 12 s (we dial every 5 s). No node fails.

MODE=short: nobody does anything, and `hold_down` is 2 s. CONTROL=1: BIRD has 1,001 routes, and so nothing left to send at the Cease."""

from operating import *

ADDRESS, COUNT, SHORT = "198.19.0.7", 1001 if CONTROL else 30_000, ENV("MODE") == "short"
ROUTES = "".join(f"route 30.0.{n >> 8}.{n & 255}/32 blackhole {{ bgp_med = {n}; }};" for n in range(COUNT))
BIRD = f"""router id {ADDRESS};
protocol device {{}}
protocol static {{ ipv4; {ROUTES} }}
protocol bgp {{ local {ADDRESS} as 65000; strict bind; passive; neighbor {SERVICE} as 65000; error wait time 1, 1; ipv4 {{ import all; export all; }}; }}
"""


def check(lab):
    subprocess.run(["ip", "address", "add", f"{ADDRESS}/32", "dev", "lo"], stderr=subprocess.DEVNULL)
    with open(f"{lab.files}/bird.conf", "w") as file:
        file.write(BIRD)
    bird = subprocess.Popen(["bird", "-f", "-c", file.name, "-s", f"{lab.files}/bird.sock"])
    try:
        assert wait_for(lambda: time.sleep(0.05) or lab.log("too many prefixes"), 40)
        time.sleep(2 if SHORT else 1)
        if not SHORT:
            apply(lab, edited(lab, lambda text: text.replace("max_prefixes = 1000", "max_prefixes = 100000")))
        began = time.monotonic()
        wait_for(lambda: time.sleep(0.1) or len(lab.log("session established")) > 1, 45)
        took = time.monotonic() - began
        print(*lab.log(f"peer={ADDRESS}"), sep="\n")
    finally:
        bird.kill()
    assert not lab.depositions()
    say(f"back {took:.1f} s after the hold-down had ended")
    return [f"the peer was not dialled for {took:.0f} s after its hold-down had ended"] * (took > 12)


if not shutil.which("bird"):
    sys.exit(2)
run_lab(check, config("max_prefixes = 1000\n" + "hold_down = 2" * SHORT, rest=f'[[peer]]\naddress = "{ADDRESS}"\ngroup = "clients"\n'), seconds=120)
