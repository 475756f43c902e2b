#!/usr/bin/env python3
"""Bug 1195. An older release holds a flowspec rule with the AND bit on its first operator, and this one clears that bit.

A hand-over would send the new spelling and withdraw the old, and GoBGP takes both for one rule. So it must be refused, with the
rule's name, also with --allow-differences. Once the rule is withdrawn it must succeed. STRATUS_BIN names the older release.
"""

from families import *

RULE, NEW = bytes([8, 1, 23, 10, 1, 0, 3, 0xC1, 6]), shutil.which("stratus")


def check(lab):
    assert settle(lab)
    pe, client = Router("198.19.0.1", [FLOW4]), Router("198.19.0.2", [FLOW4])
    pe.announce(FLOW4, RULE)
    assert wait_for(lambda: client.held(FLOW4) == [RULE], 10)
    # This starts the second cluster, and tries without --allow-differences.
    assert subprocess.run([LAB, "fault", "upgrade"], capture_output=True, check=False).returncode
    files = ["--from", f"{lab.files}/stratus.toml", "--to", f"{lab.files}/second.toml", "--from-node", "n0", "--node", "n3"]

    def upgrade():
        done = lab.on(0, NEW, "upgrade", "run", *files, "--allow-differences", "9")
        print(done.stdout, done.stderr)
        return done

    first = upgrade()
    is_kept = client.held(FLOW4) == [RULE]
    pe.withdraw(FLOW4, RULE)
    claims = {
        "the hand-over was not refused with the rule's name": first.returncode and "dst=10.1.0.0/23" in first.stderr,
        "the client lost the rule": is_kept,
        "without the rule the hand-over fails too": wait_for(lambda: not client.rib, 10) and not upgrade().returncode,
        "a session ended": not (pe.ended or client.ended),
    }
    return [failure for failure, holds in claims.items() if not holds]


if "STRATUS_BIN" not in os.environ:
    sys.exit(2)
os.environ["STRATUS_SECOND_BIN"] = NEW
run_lab(check, config(offer(FLOW4)), seconds=90)
