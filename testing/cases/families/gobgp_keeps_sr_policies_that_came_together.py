#!/usr/bin/env python3
"""A controller announces SR policies and later withdraws them, each in an UPDATE of its own. A GoBGP 3.10 head end that is peered with
Stratus keeps some for good. With the argument `end` the controller's session ends instead.

Promises: B3, F1.
Cause: Stratus packed several policies into one UPDATE. GoBGP takes all that follows a policy's colour for its endpoint, so only the last
policy of an UPDATE gets its right key.
CONTROL=1 leaves a third of a second between the controller's UPDATEs, so that Stratus packs none."""

from families import *

HEAD_END, POLICIES = "198.19.0.4", 20
GOBGP = f"""global.config = {{ as = 65000, router-id = "{HEAD_END}", port = -1 }}
[[neighbors]]
config = {{ neighbor-address = "{SERVICE}", peer-as = 65000 }}
transport.config.local-address = "{HEAD_END}"
timers.config.connect-retry = 1
afi-safis = [{{ config.afi-safi-name = "ipv4-srpolicy" }}]
"""


def policy(n):
    return b"\x60" + struct.pack("!II", 1, 100 + n) + packed("192.0.2.1")


def path(n):
    return attribute(0xC0, 16, b"\1\2" + packed(HEAD_END) + b"\0\0") + attribute(0xC0, 23, tlv(15, b"\x0c\6\0\0" + struct.pack("!I", n)))


def story():
    def state():
        time.sleep(0.2)
        shown = subprocess.run(["gobgp", "-j", "neighbor", SERVICE], capture_output=True, text=True).stdout
        return json.loads(shown) if '"afi_safis"' in shown else None

    def held():
        return state()["afi_safis"][0]["state"].get("accepted", 0)

    assert wait_for(lambda: (it := state()) and it["state"].get("session_state") == 6, 40)
    controller, witness = Router("198.19.0.1", [SR4]), Router("198.19.0.2", [SR4])
    controller.send(b"".join(controller.reach(SR4, policy(n), path(n)) for n in range(POLICIES)))
    assert wait_for(lambda: held() == POLICIES == len(witness.rib), 15)
    if sys.argv[1:] == ["end"] and not CONTROL:
        controller.hang_up()
    elif CONTROL:
        for n in range(POLICIES):
            controller.withdraw(SR4, policy(n))
            assert wait_for(lambda n=n: len(witness.rib) < POLICIES - n, 15)
            time.sleep(0.3)
    else:
        controller.send(b"".join(controller.unreach(SR4, policy(n)) for n in range(POLICIES)))
    assert wait_for(lambda: not witness.rib, 15)
    if wait_for(lambda: not held(), 30):
        return []
    return [f"GoBGP keeps {held()} of {POLICIES} policies 30 s after their withdrawal"]


def check(lab):
    with open(f"{lab.files}/gobgpd.toml", "w") as file:
        file.write(GOBGP)
    gobgp = subprocess.Popen(["gobgpd", "-f", file.name, "--pprof-disable", "--api-hosts", "127.0.0.1:50051"], stdout=subprocess.DEVNULL)
    try:
        return story()
    finally:
        gobgp.kill()


if not shutil.which("gobgpd"):
    sys.exit(2)
run(check, config(offer(SR4)), seconds=120)
