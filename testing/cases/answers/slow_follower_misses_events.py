#!/usr/bin/env python3
"""`events --follow` is held, as by a pager, while 14,000 connections fail. It must then show each of them, fail, or say that some are missing.
CONTROL=1 does not hold it."""

import signal

from asking import *


def check(lab):
    whole(lab)
    path, count = f"{lab.files}/followed", 14_000
    follower = subprocess.Popen([STRATUS, "--socket", f"{lab.files}/n0.sock", "events", "--follow"], stdout=open(path, "w"))
    assert wait_for(lambda: os.path.getsize(path), 10)
    CONTROL or follower.send_signal(signal.SIGSTOP)

    def call(block):
        for n in range(count // 20):
            with socket.create_connection((SERVICE, 179), 10, (f"198.19.{block}.{n % 250 + 1}", 0)) as it:
                it.recv(200)
                it.send(message(3, bytes([6, 2])))
                while it.recv(200):
                    pass

    for it in [background(call, block) for block in range(1, 21)]:
        it.join()
    time.sleep(1)
    follower.send_signal(signal.SIGCONT)
    time.sleep(3)
    has_failed, text = follower.poll(), open(path).read()
    follower.kill()
    shown, has_said = text.count("session not established"), "are missing" in text
    say(shown, "shown; it has said that some are missing:", has_said)
    return [f"it showed {shown} of {count}, without a word"] * (shown < count and not has_failed and not has_said)


run_lab(check, config(), flags=("--threads", 1), seconds=90)
