#!/usr/bin/env python3
"""A BIRD reflector with a filter of nested conditions is imported, and both get the same random IPv4 and VPN routes.

`stratus compare` must find no difference, also after a node's death. It must then find a VPN route that only BIRD was sent."""

import random
import socket
import struct
import subprocess
import tempfile
import time

from common import SERVICE, STRATUS, attribute, run, wait_for
from speakers import SERVICE6, V4, VPN, Speaker, route

OLD, SOURCE, ROUTES = "198.19.255.1", "198.19.0.1", 3000
# So many of those BIRD accepts.
ACCEPTED = 1690
BIRD = """router id 198.19.255.1;
vpn4 table vpns;
protocol device {}
define BAD = [ 64496..64511, 174 ];
function is_sane() {
    if bgp_path.len > 4 then return false;
    if bgp_path ~ BAD then return false;
    return true;
}
filter unicast_in {
    if net ~ [ 16.1.0.0/16{20,23} ] || net.len > 24 then reject;
    if !is_sane() then reject;
    if (65000, 1) ~ bgp_community && bgp_path.last = 7 then {
        bgp_local_pref = 200;
        if bgp_path ~ [= * 3356 * =] then bgp_large_community.add((65000, 1, 3356));
    } else bgp_med = 5;
    bgp_community.delete([(65000, 2..3)]);
    accept;
}
filter vpn_in {
    if (rt, 65000, 1) ~ bgp_ext_community then reject;
    if is_sane() then bgp_community.add((65000, 9));
    accept;
}
template bgp clients {
    local 198.19.255.1 as 65000; strict bind; passive; rr client; graceful restart on;
    ipv4 { import filter unicast_in; export all; };
    vpn4 mpls { import filter vpn_in; export all; };
}
protocol bgp source1 from clients { neighbor 198.19.0.1 as 65000; }
protocol bgp watcher from clients { neighbor 198.19.0.99 as 65000; }
"""


def announcements(speaker):
    draw = random.Random(1)
    for n in range(ROUTES):
        family = draw.choice([V4, VPN])
        path = draw.choices([7, 174, 1740, 3356, 64500, 200000], [4, 1, 3, 3, 1, 3], k=draw.randint(1, 5))
        more = attribute(0xC0, 8, b"".join(struct.pack("!HH", 65000, it) for it in draw.sample(range(5), 2)))
        more += attribute(0xC0, 16, struct.pack("!HHI", 2, 65000, draw.randrange(3)))
        update = speaker.announcement([route(family, f"16.{n >> 4}.{n % 16 << 4}.0/{draw.randint(20, 25)}")], more, len(path))
        yield update.replace(struct.pack("!I", 63000) * len(path), struct.pack(f"!{len(path)}I", *path))


def check(lab):
    with open(f"{lab.files}/bird.conf", "w") as file:
        file.write(BIRD)
    bird = subprocess.Popen(["/usr/sbin/bird", "-f", "-c", file.name, "-s", f"{lab.files}/bird.ctl"])
    try:
        assert wait_for(lambda: f"{OLD}:179" in subprocess.getoutput("ss -ltn"), 10)
        return story(lab)
    finally:
        bird.kill()


def story(lab):
    def expect(node, *phrases):
        command = f"--socket {lab.files}/n{node}.sock compare --with {OLD} --source 198.19.0.99 --patience 2s"
        for _ in range(8):
            done = subprocess.run([STRATUS, *command.split()], check=False, capture_output=True, text=True)
            if all(it in done.stdout for it in phrases):
                return []
            time.sleep(1)
        return [f"no {phrases} in {done.stdout[:1000]} ... {done.stdout[-100:]}{done.stderr}"]

    to_old = Speaker(SOURCE, (V4, VPN), connected=socket.create_connection((OLD, 179), 5, (SOURCE, 0)))
    for speaker in (to_old, Speaker(SOURCE, (V4, VPN))):
        speaker.send(b"".join(announcements(speaker)))
    complaints = expect(0, f"agree on {ACCEPTED} of {ACCEPTED} ")
    lab.fault("kill", 0)
    to_old.send(to_old.announcement([route(VPN, "17.0.0.0/24")]))
    return complaints + expect(1, f"agree on {ACCEPTED} of {ACCEPTED + 1} ", "65000:1:17.0.0.0/24: the other has", "never sent it")


with tempfile.NamedTemporaryFile("w") as old:
    old.write(BIRD)
    old.flush()
    imported = subprocess.check_output([STRATUS, "import", old.name, "--address", SERVICE, "--address", SERVICE6], text=True)
assert "NOT IMPORTED" not in imported
run(check, imported, seconds=90)
