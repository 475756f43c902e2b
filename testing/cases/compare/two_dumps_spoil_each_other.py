#!/usr/bin/env python3
"""Two `stratus dump mrt` write to one file, as two runs of a cron job that overlap, and the second is interrupted (SIGINT) half-way.
The first says "Wrote N bytes" and exits with 0, so its file must be a whole dump.
CONTROL=1 gives the second another file."""

import signal

from asking import *

COUNT = 200_000


def prefixes_in(data):
    """None unless it is a row of TABLE_DUMP_V2 records."""
    at, count = 0, -1
    while at < len(data):
        if data[at + 4 : at + 6] != b"\0\x0d":
            return say(f"no record begins at byte {at} of {len(data)}")
        at, count = at + 12 + int.from_bytes(data[at + 8 : at + 12], "big"), count + 1
    return count if at == len(data) else None


def check(lab):
    whole(lab)
    feed = Speaker("198.19.0.1", (V4,))
    keys = [(V4, bytes([24, 16 + n % 100, n // 100 % 256, n // 25_600])) for n in range(COUNT)]
    send = lambda keys, length: feed.send(b"".join(feed.announcement(keys[n : n + 500], length=length) for n in range(0, len(keys), 500)))
    send(keys, 1)
    assert until(lambda: fetch(lab, 0, "/v1/summary")["prefixes"] == COUNT, 30)
    file = f"{lab.files}/rib.mrt"
    dump = lambda node, file: subprocess.Popen([STRATUS, "--socket", f"{lab.files}/n{node}.sock", "dump", "mrt", file], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    written = lambda: max([os.path.getsize(f"{lab.files}/{it}") for it in os.listdir(lab.files) if it.startswith("rib.mrt")], default=0)
    first = dump(0, file)
    assert wait_for(lambda: written() > 4_000_000, 30)
    second = dump(1, file + "2" * CONTROL)
    time.sleep(0.15)
    second.send_signal(signal.SIGINT)
    statuses = [it.wait() for it in (first, second)]
    for it in first, second:
        say(f"[exit {it.returncode}]", it.stdout.read().strip())
    found = prefixes_in(open(file, "rb").read())
    return [f"a dump reported success, and its file does not parse, or lacks prefixes: {found}"] * (0 in statuses and found != COUNT)


run_lab(check, both_versions())
