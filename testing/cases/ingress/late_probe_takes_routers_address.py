#!/usr/bin/env python3
"""Bug 285 with a longer outage. The router does the conflict detection of RFC 5227 (systemd-networkd), and answers the nodes' alias.
Its cable is pulled for 49 s, as in a reboot. Peers have a hold time of 180 s, so no session may end (P8). But 51 s into a gateway's
silence every node sends it one ARP probe after all, and that falls into its check. The script waits 25 s for the router's address;
FULL=1 also waits for the sessions to end. CONTROL=1: the cable is pulled for 35 s.
"""

from wiring import *

NETWORKD, HOLD = "/lib/systemd/systemd-networkd", 180
NETWORK = """[Match]
Name=eth0
[Network]
IPv6AcceptRA=no
[Address]
Address=198.18.0.254/24
DuplicateAddressDetection=ipv4
"""


def check(net):
    assert os.path.exists(NETWORKD), "this needs systemd-networkd"
    text = segment(net, 3, 'gateways = ["198.18.0.254"]').replace(', "2001:db8::1"]', "]")
    text = re.sub(r'\[\[peer\]\]\naddress = "2001.*\n.*\n', "", text)
    net.sh("r", "ip address flush dev eth0; mkdir -p /run/systemd/network /run/systemd/netif; chown systemd-network /run/systemd/netif")
    with open("/run/systemd/network/10-segment.network", "w") as file:
        file.write(NETWORK)
    # With /sys read-only it does not wait for udev.
    script = f"mount -t sysfs -o ro none /sys; SYSTEMD_LOG_TARGET=console exec {NETWORKD}"
    net.spawn("r", "router", "unshare", "-m", "sh", "-c", script)
    has_address = lambda: time.sleep(0.1) or "198.18.0.254" in net.sh("r", "ip address show dev eth0")
    assert wait_for(has_address, 15), net.log(r"\[router")
    text = text.replace('role = "client"', f'role = "client"\nhold_time = {HOLD}')
    net.boot(text, ["n0", "n1", "n2"])
    peers = [net.peer(it, (V4,), hold=HOLD) for it in FAR[:8]]
    time.sleep(2)
    began = time.monotonic()
    net.sh(None, f"ip link set r-eth0 down; sleep {35 if CONTROL else 49}; ip link set r-eth0 up")
    is_back = wait_for(has_address, 25)
    if os.environ.get("FULL") == "1":
        wait_for(lambda: time.sleep(0.5) or all(it.ended for it in peers), began + 2.5 * HOLD + 30 - time.monotonic())
    print(*net.log(r"eth0.*\[router"), sep="\n")
    say("its addresses:", net.sh("r", "ip -4 -brief address show dev eth0").strip() or "none")
    return ended(peers, began) + ["the router has given up its address"] * (not is_back)


main(check, 520 if os.environ.get("FULL") == "1" else 115)
