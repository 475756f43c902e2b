"""One real router as a client of the lab's cluster, with the `software` that the manual advises for it."""

import shutil
import subprocess
import sys
import time
from pathlib import Path

from common import SERVICE, config, wait_for
from operating import fetch

PE = "198.19.0.4"
SOFTWARE = {"bird": "conforming", "frr": "frr-8.4", "gobgp": "gobgp-3.10", "exabgp": "exabgp-4.2"}
FAMILIES = 'families = ["ipv4", "ipv6", "vpnv4", "vpnv6", "ipv4-labelled", "ipv6-labelled", "evpn", "bgp-ls", "vpls", "ipv4-flowspec"]\n'
BIRD = f"""router id {PE}; log stderr all; protocol device {{}}
vpn4 table v4; vpn6 table v6; ipv4 table l4; ipv6 table l6;
protocol bgp up {{ local {PE} as 65000; neighbor {SERVICE} as 65000; multihop; connect delay time 1; strict bind; free bind;
  ipv4 {{ import all; }}; ipv6 {{ import all; }}; vpn4 mpls {{ import all; }}; vpn6 mpls {{ import all; }};
  ipv4 mpls {{ table l4; import all; }}; ipv6 mpls {{ table l6; import all; }}; }}
"""
FRR = f"""log stdout
router bgp 65000
 bgp router-id {PE}
 neighbor {SERVICE} remote-as internal
 neighbor {SERVICE} update-source {PE}
 neighbor {SERVICE} timers connect 1
""" + "".join(f" address-family {it}\n  neighbor {SERVICE} activate\n" for it in ("ipv6 unicast", "l2vpn evpn", "ipv4 vpn", "ipv6 vpn"))
GOBGP = f"""global.config = {{ as = 65000, router-id = "{PE}", port = -1 }}
[[neighbors]]
config = {{ neighbor-address = "{SERVICE}", peer-as = 65000 }}
transport.config.local-address = "{PE}"
timers.config.connect-retry = 1
""" + "".join(
    f'[[neighbors.afi-safis]]\nconfig.afi-safi-name = "{it}"\n'
    for it in ("ipv4-unicast", "ipv6-unicast", "l3vpn-ipv4-unicast", "l3vpn-ipv6-unicast", "ipv4-labelled-unicast", "ipv6-labelled-unicast", "l2vpn-evpn", "ls", "l2vpn-vpls", "ipv4-flowspec")
)
EXABGP = f"""process sink {{ run /bin/sh FOLDER/sink.sh; encoder json; }}
neighbor {SERVICE} {{
  router-id {PE}; local-address {PE}; local-as 65000; peer-as 65000;
  family {{ ipv4 unicast; ipv6 unicast; ipv4 mpls-vpn; ipv6 mpls-vpn; ipv4 nlri-mpls; l2vpn evpn; l2vpn vpls; bgp-ls bgp-ls; }}
  api {{ processes [ sink ]; receive {{ parsed; update; }} }}
}}
"""
DAEMONS = {
    "bird": (BIRD, "bird -f -c FOLDER/conf -s FOLDER/ctl"),
    "frr": (FRR, "/usr/lib/frr/bgpd --no_zebra --skip_runas --vty_port=0 -p 0 -f FOLDER/conf -i FOLDER/pid --vty_socket FOLDER"),
    "gobgp": (GOBGP, "gobgpd -t toml -f FOLDER/conf --pprof-disable --api-hosts 127.0.0.1:50051"),
    "exabgp": (EXABGP, "env exabgp_daemon_drop=false exabgp_daemon_user=root exabgp_api_cli=false exabgp_api_ack=false exabgp FOLDER/conf"),
}


def configuration(kind):
    """The router is in the group of the other clients."""
    if not all(map(shutil.which, ["bird", "/usr/lib/frr/bgpd", "gobgpd", "exabgp"])):
        sys.exit(2)
    return config(FAMILIES, FAMILIES, f'[[peer]]\naddress = "{PE}"\ngroup = "clients"\npassive = true\nsoftware = "{SOFTWARE[kind]}"\n')


class Daemon:
    """It runs at PE."""

    def __init__(self, lab, kind):
        self.lab, self.folder, self.process = lab, Path(lab.files, "pe"), None
        text, command = (it.replace("FOLDER", str(self.folder)) for it in DAEMONS[kind])
        self.folder.mkdir()
        (self.folder / "conf").write_text(text)
        (self.folder / "sink.sh").write_text("exec 3>&1; exec cat >/dev/null")
        self.words = command.split()

    def shown(self):
        return fetch(self.lab, f"/v1/peers/{PE}") or {}

    def mark(self):
        """Changes with every session, and is None without one."""
        peer = self.shown()
        return (peer.get("flaps"),) if peer.get("state") == "established" else None

    def start(self):
        self.stop()
        wait_for(lambda: not self.mark(), 3)
        with open(self.folder / "out", "w") as out:
            self.process = subprocess.Popen(self.words, stdout=out, stderr=out)
        assert wait_for(lambda: time.sleep(0.05) or self.mark(), 40), "the router gets no session: " + self.output()
        self.began = self.mark()

    def is_harmed(self):
        return self.mark() != self.began or self.process.poll() is not None

    def harm(self):
        time.sleep(0.1)
        return "it crashed" if self.process.poll() is not None else str(self.shown().get("last_error"))

    def output(self):
        return (self.folder / "out").read_text(errors="replace")

    def stop(self):
        if self.process:
            self.process.kill()
            self.process.wait()
