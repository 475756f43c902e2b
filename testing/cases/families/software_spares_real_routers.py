#!/usr/bin/env python3
"""A real router's entry names its `software`, which is the argument. A peer announces all of `defects.samples()` anew before and after
each node's death and a hand-over. The router must keep its one session, and a conforming client must get every route.

A scripted twin gets the same key in service. `config diff` must count the routes that it loses, it must hold just the harmless ones,
and `why` must name the key for the others. CONTROL=1 gives the real router no key."""

from defects import *

SOFTWARE, TWIN = sys.argv[1], "198.19.0.3"
KEY = f'software = "{SOFTWARE}"\n'
PEERS = f'[[peer]]\naddress = "{PE}"\ngroup = "clients"\n{KEY * (not CONTROL)}[[peer]]\naddress = "{TWIN}"\ngroup = "clients"\n'
ALL = samples()
HARMLESS = [it for it in ALL if SOFTWARE not in it.harms]


def holds(peer, routes, med):
    found = {(key[0], whole, attrs[4]) for key, paths in list(peer.rib.items()) for whole, attrs in list(paths.values())}
    return found == {(it.family, it.nlri, struct.pack("!I", med)) for it in routes}


def add_key(lab, claim):
    path = Path(lab.files, "changed.toml")
    text = Path(lab.files, "stratus.toml").read_text()
    path.write_text(text.replace(f'address = "{TWIN}"\n', f'address = "{TWIN}"\nsoftware = "frr"\n'))
    claim(f"`{SOFTWARE}`" in says(lab, "config", "diff", path), "a wrong value's error does not list the right ones")
    path.write_text(text.replace(f'address = "{TWIN}"\n', f'address = "{TWIN}"\n{KEY}'))
    print(shown := says(lab, "config", "diff", path))
    claim(f"+ peer[{TWIN}].{KEY}" in shown and "No session is reset" in shown, "`config diff` does not show the key")
    effects = {it["address"]: it for it in lab.ask("config", "diff", path)["effects"]["peers"]}
    claim(list(effects) == [TWIN] and effects[TWIN]["lost"] == len(ALL) - len(HARMLESS), f"`config diff` counts {effects}")
    says(lab, "config", "apply", path)


def ask_why(lab, claim):
    routes = [json.loads(it) for it in says(lab, "--json", "show", "route", "--family", "all").splitlines()]
    answers = [says(lab, "why", it["prefix"], PE) for it in routes]
    named = [it for it in answers if "(`software` of group clients)" in it]
    print(*named[:1])
    claim(len(routes) == len(ALL) and len(named) == len(ALL) - len(HARMLESS), f"`why` names the key for {len(named)} of {len(routes)} routes")


def check(lab):
    assert settle(lab)
    router, failures, meds = RealRouter(lab, SOFTWARE), [], iter(range(100))
    source, other, twin = (Router(it, FAMILIES) for it in ("198.19.0.1", "198.19.0.2", TWIN))

    def claim(is_true, failure):
        failures.extend([failure] * (not is_true))

    def change(when, for_twin=HARMLESS):
        med = next(meds)
        source.send(b"".join(it.announcement(med) for it in ALL))
        claim(wait_for(lambda: holds(other, ALL, med), 10), f"{when}: the conforming client lacks routes")
        claim(wait_for(lambda: holds(twin, for_twin, med), 10), f"{when}: the twin has other routes than it should")

    try:
        router.revive()
        began = time.monotonic()
        change("at first", ALL)
        add_key(lab, claim)
        claim(wait_for(lambda: holds(twin, HARMLESS, 0), 10), "the key takes other routes away than it should")
        ask_why(lab, claim)
        for node in range(3):
            lab.fault("kill", node)
            change(f"without node {node}")
            lab.fault("restart", node)
            assert settle(lab)
        lab.fault("upgrade")
        lab.nodes = 6
        change("after the hand-over")
        time.sleep(2)
        session = router.session()
        claim(session.get("uptime_s", 0) >= time.monotonic() - began - 2, "the real router's session has ended")
        claim(not any(it.ended for it in (source, other, twin)), "a scripted peer's session has ended")
    finally:
        router.stop()
    return failures


os.environ.setdefault("STRATUS_SECOND_BIN", str(STRATUS))
run_lab(check, config(offer(*FAMILIES), rest=PEERS), seconds=200)
