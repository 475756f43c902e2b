#!/usr/bin/env python3
"""A change is applied with `--confirm-within`, and three nodes of five are then lost for good. `cluster recover` must form a cluster of the
survivors and "remove the named nodes from its configuration" (docs/runbook.md), so that it forms again after a loss of power. Nobody
has confirmed the change, so it must still be rolled back.

With `drained` the change is confirmed, and one survivor has been drained. CONFIRM=1 is the control."""

from speakers import *


def check(lab):
    do = lambda *words: lab.on(0, STRATUS, "--socket", f"{lab.files}/n0.sock", *words)
    assert settle(lab)
    with open(f"{lab.files}/draft.toml", "w") as file:
        file.write(open(f"{lab.files}/stratus.toml").read() + "\n[policy.unconfirmed]\n")
    assert not do("config", "apply", "--confirm-within", "10s", file.name).returncode
    is_confirmed = bool(os.environ.get("CONFIRM") or "drained" in sys.argv) and not do("config", "confirm").returncode
    assert "drained" not in sys.argv or not do("node", "drain", "n1").returncode
    lab.fault("kill", 2, 3, 4)
    time.sleep(2)
    lab.fault("crash", 0, 1)
    place = ["--config", f"{lab.files}/stratus.toml", "--node", "n0", "--data-dir", f"{lab.files}/n0"]
    done = do("cluster", "recover", *place, "--with", "n0,n1", "--without", "n2", "n3", "n4", "--force")
    lab.fault("restart", 0, 1)
    say(f"status {done.returncode}: {(done.stdout + done.stderr).strip()}")
    time.sleep(14)
    if not cluster(lab, 0):
        return ["the survivors have no cluster, and no command can confirm or undo the change"]
    text = do("config", "show").stdout
    found = ["the change was not rolled back"] * ("policy.unconfirmed" in text and not is_confirmed)
    found += ["the named nodes are still in the configuration"] * ('name = "n4"' in text)
    lab.fault("kill", 0, 1)
    lab.fault("restart", 0, 1)
    return found + ["the survivors form no cluster after a loss of power"] * (not wait_for(lambda: cluster(lab, 0), 15))


run_lab(check, both_versions(), nodes=5)
