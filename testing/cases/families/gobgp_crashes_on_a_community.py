#!/usr/bin/env python3
"""An eBGP peer sends one route with the well-formed extended community 800b000000000000 (VALUE). A GoBGP client must keep its session, or else
docs/standards.md must warn of it. Needs GoBGP 3.10. CONTROL=1 sends 800a000000000000."""

from operating import *

VALUE = "800a000000000000" if CONTROL else ENV("VALUE", "800b000000000000")
GOBGP = f"""global.config = {{ as = 65000, router-id = "198.19.0.4", port = -1 }}
[[neighbors]]
config = {{ neighbor-address = "{SERVICE}", peer-as = 65000 }}
transport.config = {{ local-address = "198.19.0.4" }}
"""


def check(lab):
    with open(f"{lab.files}/gobgp.toml", "w") as file:
        file.write(GOBGP)
    command = ["gobgpd", "-f", file.name, "--pprof-disable", "--api-hosts", f"unix://{lab.files}/gobgp"]
    gobgp = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    try:
        assert wait_for(lambda: lab.log("session established.*198.19.0.4"), 40)
        source = Speaker("198.18.1.1")
        source.send(source.announcement(many(1), attribute(0xC0, 16, bytes.fromhex(VALUE))))
        time.sleep(3)
        ended = lab.log("session ended.*198.19.0.4")
    finally:
        gobgp.kill()
    print(gobgp.stderr.read()[:100], *ended, sep="\n")
    return ["one route from eBGP ended a GoBGP client's session"] * bool(ended)


if not shutil.which("gobgpd"):
    sys.exit(2)
run_lab(check, config(), seconds=90)
