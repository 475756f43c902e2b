#!/usr/bin/env python3
"""A passive `on_link` peer, which Stratus dials, is away for OUT (5) seconds and returns with another MAC. Like Linux with
`rp_filter` and no default route, it ignores ARP from 169.254.0.0/16, and it sends nothing by itself. It must be dialled within 20 s.

Promise: a peer that is not `passive` in the configuration is dialled (docs/configuration.md).
Cause: since the second fix of bug 285, `Entry::take_question` (crates/wire/src/neighbours.rs) probes for a known peer only after
60 s of silence, 120 s, 240 s and so on without a limit. Until then each SYN goes to the old MAC.
CONTROL=1 keeps the MAC.
"""

from speakers import *

PEER, OUT = "198.19.200.1", int(os.environ.get("OUT", 5))


def story(pid):
    def on_host(words):
        subprocess.run(["nsenter", "-t", str(pid), "-n", "sh", "-ec", words], check=True)

    subprocess.run(f"ip link add mv link eth0 type macvlan mode bridge && ip link set mv netns {pid}", shell=True, check=True)
    on_host(f"sysctl -qw net.ipv4.conf.all.rp_filter=1; ip addr add {PEER}/15 dev mv; ip link set mv up")
    subprocess.run(f"ip route add throw {PEER}/32 table local", shell=True, check=True)
    libc, ours = ctypes.CDLL(None), os.open("/proc/self/ns/net", 0)
    libc.setns(os.open(f"/proc/{pid}/ns/net", 0), 0)
    listener = socket.create_server((PEER, 179))
    libc.setns(ours, 0)
    listener.settimeout(30)
    peer = Speaker(PEER, (V4,), connected=listener.accept()[0])
    time.sleep(1)
    listener.shutdown(socket.SHUT_RD)
    peer.send(message(3, b"\6\2"))
    peer.hang_up()
    time.sleep(0.5)
    on_host("ip link set mv down")
    time.sleep(OUT)
    listener.listen()
    on_host("ip link set mv " + "address 02:00:00:00:77:01 " * (not os.environ.get("CONTROL")) + "up")
    back = time.monotonic()
    listener.settimeout(80)
    try:
        listener.accept()
    except TimeoutError:
        return ["the peer is not dialled within 80 s of its return"]
    say(text := f"the peer is dialled {time.monotonic() - back:.1f} s after its return")
    return [text] * (time.monotonic() - back > 20)


def check(lab):
    with open(f"{lab.files}/next.toml", "w") as file:
        file.write(lab.ask("config", "show")["text"].replace("[steering]\n", '[steering]\non_link = ["198.19.0.0/16"]\n'))
        file.write(f'\n[[peer]]\naddress = "{PEER}"\ngroup = "clients"\n')
    assert lab.on(0, STRATUS, "config", "apply", file.name).returncode == 0
    host = subprocess.Popen(["unshare", "-n", "sleep", str(OUT + 130)])
    try:
        time.sleep(0.5)
        return story(host.pid)
    finally:
        host.kill()


run_lab(check, config(), seconds=OUT + 140)
