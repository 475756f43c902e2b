#!/usr/bin/env python3
"""An import policy has 200 terms (TERMS), each with fifty alternatives like `_A_.*_B_`, as the refusal of a longer one advises.
An eBGP peer sends 40 well-formed routes (ROUTES) whose paths have 900 ASes (LENGTH) from among the As. None matches.
The change may be refused, but no node may be taken out or pass its budget of 256 MiB, and no other session may end.

SIDE=export makes it the clients' export policy. CONTROL=1 writes the alternatives as `_A_B_`."""

from asking import *

ENV, DRAW, BUDGET = os.environ.get, random.Random(1), 256
TERMS, LENGTH, ROUTES = int(ENV("TERMS", 200)), int(ENV("LENGTH", 900)), int(ENV("ROUTES", 40))
ASES = DRAW.sample(range(1000, 60_000), 100)
expression = lambda: "|".join(f"_{it}{'_' if CONTROL else '_.*_'}{70_000 + DRAW.randrange(9999)}_" for it in DRAW.sample(ASES, 50))
POLICY = '[policy.f]\ndefault = "accept"\n'
POLICY += "".join(f"[[policy.f.term]]\nmatch = {{ as_path = '{expression()}' }}\nthen = {{ action = 'reject' }}\n" for _ in range(TERMS))
EDIT = ('role = "client"', 'role = "client"\nexport = "f"') if ENV("SIDE") == "export" else ('import = "any"', 'import = "f"')


def check(lab):
    upstream, others = Speaker("198.18.1.1", [V4]), [Speaker(f"198.19.0.{n}", [V4]) for n in range(1, 13)]
    done = cli(lab, 0, "config", "apply", edited(lab, lambda it: it.replace(*EDIT) + POLICY))
    if done.returncode:
        say(said(done)[-200:])
        assert "bounded time" in done.stderr
        return []
    time.sleep(3)
    assert not lab.depositions()

    def announcement(n):
        path = [upstream.asn] + DRAW.choices(ASES, k=LENGTH)
        parts = [path[at : at + 255] for at in range(0, len(path), 255)]
        spelt = attribute(0x40, 2, b"".join(struct.pack(f"!BB{len(it)}I", 2, len(it), *it) for it in parts))
        return update(attribute(0x40, 1, b"\0") + spelt + attribute(0x40, 3, upstream.id), b"\x18" + ((16 << 16) + n).to_bytes(3, "big"))

    background(upstream.send, b"".join(map(announcement, range(ROUTES))))
    time.sleep(20)
    peaks = lab.memory_mib("VmHWM")
    say(f"a client holds {len(others[0].table)} of {ROUTES} routes; the upstream's session: {upstream.ended or 'established'}")
    deposed, lost = len(lab.depositions()), [it.ended for it in others if it.ended]
    found = [f"{deposed} times a node was taken out of service"] * bool(deposed) + [f"{len(lost)} of 12 other sessions ended: {set(lost)}"] * bool(lost)
    return found + [f"nodes held {peaks} MiB of their {BUDGET}"] * (max(peaks) > BUDGET)


run_lab(check, config(rest=f"[memory]\nbudget_mib = {BUDGET}\n"), flags=("--threads", 1), seconds=90)
