#!/usr/bin/env python3
"""A BIRD that we have dialled, with graceful restart and GTSM on both sides, loses its power and comes back two seconds later. No node fails.

Its first call is refused and the old connection probed, as docs/standards.md says. Its next try must then succeed. Needs BIRD and nftables.
CONTROL=1 leaves `ttl_security` out of our group. HOLD sets the hold time (90). PASSWORD=1 adds TCP-MD5."""

import signal

from operating import *

PEER, HOLD = "198.19.0.7", int(ENV("HOLD", 90))
PASSWORD = ENV("PASSWORD") == "1"
TEXT = f"""{ROUTER}
[group.clients]
role = "client"
hold_time = {HOLD}
graceful_restart = true
{"" if CONTROL else "ttl_security = 2"}
{'password = "sesame"' * PASSWORD}
[[peer]]
address = "{PEER}"
group = "clients"
"""


def start(lab, delay):
    with open(f"{lab.files}/bird.conf", "w") as file:
        file.write(f"""router id {PEER}; protocol device {{}}
protocol static {{ ipv4; route 30.0.0.0/24 blackhole; }}
protocol bgp {{ local {PEER} as 65000; strict bind; neighbor {SERVICE} as 65000; multihop 2; ttl security on; graceful restart on; hold time {HOLD};
{'password "sesame";' * PASSWORD} connect delay time {delay}; connect retry time 1; error wait time 1, 1; ipv4 {{ import all; export all; }}; }}""")
    return subprocess.Popen(["bird", "-f", "-c", file.name, "-s", f"{lab.files}/bird.sock"])


def check(lab):
    shell = lambda line: subprocess.run(line, shell=True, check=True, capture_output=True, text=True).stdout
    sessions = lambda: time.sleep(0.1) or len(lab.log("session established"))
    shell(f"ip addr add {PEER}/32 dev lo")
    bird = start(lab, 60)
    try:
        assert wait_for(lambda: sessions() == 1, 20)
        time.sleep(2)
        # The loss of power: its socket goes, and no packet says so.
        bird.send_signal(signal.SIGSTOP)
        sockets = lambda: time.sleep(0.1) or shell(f"ss -tnH src {PEER}").split()
        assert wait_for(lambda: sockets()[1] != "0", 35) and sockets()[3].endswith(":179")
        shell(f"nft 'add table ip off; add chain ip off out {{ type filter hook output priority 0; }}; add rule ip off out ip saddr {PEER} drop'")
        bird.kill()
        bird.wait()
        time.sleep(2)
        assert not sockets()
        shell("nft delete table ip off")
        bird, began = start(lab, 1), time.monotonic()
        is_back = wait_for(lambda: sessions() == 2, 100)
        took, refusals = time.monotonic() - began, lab.log("session not established")
    finally:
        bird.kill()
    print(*refusals[:2], *lab.log("TTL")[:2], *lab.log("session ended|restart"), sep="\n")
    outcome = f"{len(refusals)} calls were refused, and it was {'back' if is_back else 'not back'} after {took:.0f} s"
    say(outcome)
    return [outcome] if len(refusals) > 2 or not is_back else []


if not shutil.which("bird") or not shutil.which("nft"):
    sys.exit(2)
run_lab(check, TEXT, seconds=200)
