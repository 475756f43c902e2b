#!/usr/bin/env python3
"""A client sends one route with a well-formed Prefix-SID (40) attribute, for each of VALUES in turn.
A GoBGP client and a GoBGP eBGP peer must keep their sessions, or else docs/standards.md must warn of it. Needs GoBGP 3.10.
CONTROL=1 sends the same bytes as attribute 99. REMEDY=1 discards the attribute, as that page advises."""

from operating import *

SID = "00" + "20010db8000100000000000000000000" + "00001300"
VALUES = {
    "a plain SRv6 service": (40, f"05 0022 00 01001e {SID} 010006 281810000000"),
    "an SRv6 service with an unknown sub-TLV": (40, f"05 001f 00 010015 {SID} 070003 000000"),
}
ROUTERS = {"198.19.0.4": 65000, "198.18.1.4": 64004}


def start(lab, address):
    with open(f"{lab.files}/{address}.toml", "w") as file:
        file.write(f"""global.config = {{ as = {ROUTERS[address]}, router-id = "{address}", local-address-list = ["{address}"] }}
[[neighbors]]
config = {{ neighbor-address = "{SERVICE}", peer-as = 65000 }}
transport.config = {{ local-address = "{address}" }}
timers.config = {{ connect-retry = 1 }}
""")
    command = ["gobgpd", "-f", file.name, "--pprof-disable", "--api-hosts", f"unix://{lab.files}/{time.monotonic_ns()}"]
    return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)


def check(lab):
    is_up = lambda address: time.sleep(0.1) or (fetch(lab, f"/v1/peers/{address}") or {}).get("state") == "established"
    source, witness, complaints = Speaker("198.19.0.1"), Speaker("198.19.0.2"), []
    running = {address: start(lab, address) for address in ROUTERS}
    try:
        for name, (code, value) in VALUES.items():
            assert wait_for(lambda: all(map(is_up, ROUTERS)), 40)
            source.send(source.announcement(many(1), attribute(0xC0, 99 if CONTROL else code, bytes.fromhex(value))))
            assert wait_for(lambda: witness.table, 5)
            time.sleep(2)
            source.send(source.withdrawal(many(1)))
            assert wait_for(lambda: not witness.table, 5)
            for address, gobgp in running.items():
                if gobgp.poll() is not None:
                    complaints.append(f"{name}: GoBGP at {address} died: {gobgp.stderr.readline().strip()}")
                    running[address] = start(lab, address)
    finally:
        for it in running.values():
            it.kill()
    return complaints


if not shutil.which("gobgpd"):
    sys.exit(2)
run_lab(check, config(clients="attributes.discard = [40]" * bool(ENV("REMEDY")), outside='export = "any"\n'), seconds=240)
