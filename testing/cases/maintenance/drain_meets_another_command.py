#!/usr/bin/env python3
"""While `node drain n3` waits for the work to move, another operator removes that node (HOW=remove), or ends the drain (HOW=undrain). The first command
is held for that moment, as on a busy machine. It must end soon and say what has happened. CONTROL=1 has no second operator."""

import signal

from asking import *
from shares import rest, table

HOW = os.environ.get("HOW", "remove")


def check(lab):
    feeds = [Speaker(f"198.18.1.{n}", (V4,)) for n in range(1, 9)]
    for it in feeds:
        it.send(table(it, 0, 20_000))
    rest(lab)
    whole(lab)
    words = [STRATUS, "--socket", f"{lab.files}/n0.sock", "node", "drain", "n3"]
    drain = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    state = lambda: [it["state"] for it in fetch(lab, 1, "/v1/cluster")["nodes"] if it["name"] == "n3"]
    assert wait_for(lambda: state() != ["up"], 10)
    drain.send_signal(signal.SIGSTOP)
    if not CONTROL:
        done = cli(lab, 1, "node", HOW, "n3")
        assert not done.returncode, said(done)
    drain.send_signal(signal.SIGCONT)
    try:
        say(drain.communicate(timeout=20)[0], drain.returncode)
    except subprocess.TimeoutExpired:
        drain.kill()
        return [f"`node drain` still waits after 20 s, while n3 is {state() or 'gone'}"]
    return [f"it ended with {drain.returncode}"] * (bool(drain.returncode) != (HOW == "undrain" and not CONTROL))


run_lab(check, config(), nodes=4, flags=("--threads", 1), seconds=90)
