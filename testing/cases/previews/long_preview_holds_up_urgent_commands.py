#!/usr/bin/env python3
"""Bug 1942. `apply` tries a large, slow policy on the whole table. `peer disable` and the dry run of a rollback
must not wait for its end, and a preview whose caller has hung up must change nothing."""

from asking import *

ROUTES, TERMS, LONGEST_S = 60_000, 16_000, 25


def check(lab):
    source, client = Speaker("198.18.1.1", (V4,)), Speaker("198.19.0.1", (V4,))
    for n in range(ROUTES):
        source.send(source.announcement([route(V4, f"16.{n >> 8}.{n & 255}.0/24")], attribute(0xC0, 8, struct.pack("!HH", 7, n))))
    assert wait_for(lambda: len(client.table) == ROUTES, 120)
    # No index of terms looks under `not`, so each route is tried against all.
    policy = "".join(f'{{ match.not.not.community = ["8:{n}"], then.med = 1 }},\n' for n in range(TERMS))
    policy = f'\n[policy.slow]\ndefault = "accept"\nterm = [{policy}]\n'
    file = edited(lab, lambda it: it.replace("[group.clients]", '[group.clients]\nexport = "slow"') + policy)
    for words in "peer disable 198.19.0.9", "config rollback --dry-run 1", None:
        apply = [STRATUS, "--socket", f"{lab.files}/n0.sock", "config", "apply", file, "--force", "--allow-loss=10"]
        applying = subprocess.Popen(apply, stdout=subprocess.DEVNULL)
        time.sleep(5)
        assert applying.poll() is None, "the preview is too quick"
        if words:
            began = time.monotonic()
            done = cli(lab, 0, *words.split(), timeout=400)
            say(f"`{words}` took {(took := time.monotonic() - began):.1f} s: {said(done)[:200]}")
            if done.returncode or took > LONGEST_S:
                applying.kill()
                return [f"`{words}` took {took:.0f} s, and exited with {done.returncode}"]
            applying.wait()
        else:
            applying.kill()
            # It would wait behind a preview that went on.
            assert not cli(lab, 0, "config", "diff", f"{lab.files}/stratus.toml", timeout=400).returncode
    return ["a preview that was cut short was applied"] * ("policy.slow" in fetch(lab, 0, "/v1/config")["text"])


run(check, config(), seconds=600)
