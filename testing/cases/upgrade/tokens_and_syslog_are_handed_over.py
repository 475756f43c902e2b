#!/usr/bin/env python3
"""A hand-over carries the named tokens, and the syslog stream goes on from the new cluster. Its number names no bug.

With STRATUS_SECOND_BIN, the last release speaks first and takes the sessions back, although tokens have been made meanwhile.
"""

import itertools
import pathlib

from reports import *
from two_clusters import failed
from upgrade import begin_with, pair_of

RSYSLOG = 'module(load="imtcp")\ninput(type="imtcp" address="10.1.0.10" port="5140")\n*.* action(type="omfile" file="FILE")\n'
if OLD := ENV("STRATUS_SECOND_BIN"):
    begin_with(os.path.abspath(OLD))


def check(net):
    pair = pair_of(net, rest='[[syslog]]\naddress = "10.1.0.10:5140"' * (not OLD), deferral_time=1)
    log = pathlib.Path(net.write("syslog", ""))
    net.spawn("n0", "rsyslog", "rsyslogd", "-n", "-f", net.write("rsyslog.conf", RSYSLOG.replace("FILE", str(log))), "-i", f"{net.files}/rsyslog.pid")
    pair.start()
    first = net.peer("198.19.0.1", [V4])
    found = pair.hand_over() if OLD else []
    for words in ("add", "kept", "--role", "peers"), ("add", "gone", "--role", "admin"), ("remove", "gone"):
        status, text = pair.old.do("token", *words)
        assert status == 0, text
    found += pair.hand_over()
    if OLD:
        return found + failed(the_session_lasts=not first.ended)
    second = net.peer("198.19.0.2", [V4])
    until(lambda: "198.19.0.2" in log.read_text(), 10)
    print(lines := log.read_text())
    tokens = [(it["name"], it["role"]) for it in json.loads(pair.old.do("--json", "token", "list")[1])]
    numbers = [int(it) for it in re.findall(r"#(\d+) ", lines)]
    return found + failed(the_tokens_are_the_same=tokens == [("kept", "peers")], the_sessions_last=not first.ended and not second.ended,
                          the_numbers_begin_again_once=[b for a, b in itertools.pairwise(numbers) if b != a + 1] == [1],
                          both_sessions_are_told=len(re.findall(r"198.19.0.[12] on n\d: session established", lines)) == 2)


needs("rsyslogd")
main(check, 120)
