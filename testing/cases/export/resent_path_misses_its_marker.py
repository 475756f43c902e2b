#!/usr/bin/env python3
"""A path that a restarted peer has sent again, unchanged, is left out of one decision at its End-of-RIB.

An ADD-PATH peer has two paths to each of 50 prefixes, and one other route. A node is drained and undrained, so that shards move, and all is quiet for
a second. The peer restarts gracefully, and sends both paths again unchanged, the worse first, but not the other route, and End-of-RIB.
A client must be sent nothing for the 50 prefixes. There are up to ten rounds.

RECENT=1: no shard moves. Instead another peer has had better paths, and withdraws them just before the restarted peer sends its own.
CONTROL=1: the peer also sends the other route again, so that End-of-RIB ends nothing."""

from shares import *

RECENT = bool(os.environ.get("RECENT"))
KEYS, OTHER = [keys(256 * it, 1)[0] for it in range(50)], keys(300_000, 1)


def check(lab):
    assert settle(lab)
    record = {key: "" for key in KEYS}

    def seen(peer, key, _, found):
        if key in record:
            record[key] += chr(found[8][3]) if found else "-"

    call = lambda again: Speaker("198.18.1.1", [V4], add_path=2, restart=60, restarted=again)
    name = lambda it: attribute(0xC0, 8, b"\xfd\xe8\0" + it.encode())
    client, feed, rival = Speaker("198.19.0.1", [V4], seen=seen), call(False), Speaker("198.18.1.2", [V4])
    # The two differ only in the last step of the decision, so a is the best.
    paths = feed.announcement(KEYS, name("b"), 1, 2) + feed.announcement(KEYS, name("a"), 1, 1)
    other = feed.announcement(OTHER, path_id=1)
    holds = lambda it: all(sent.endswith(it) for sent in record.values())
    feed.send(paths + update())
    for n in range(10):
        feed.send(other)
        assert wait_for(lambda: holds("a") and OTHER[0] in client.table, 10)
        if not RECENT:
            lab.fault("drain", n % 3)
            lab.fault("undrain", n % 3)
            assert settle(lab)
        time.sleep(1)
        feed.hang_up(True)
        time.sleep(0.3)
        feed = call(True)
        if RECENT:
            rival.send(rival.announcement(KEYS, name("r")))
            assert wait_for(lambda: holds("r"), 5)
            rival.send(rival.withdrawal(KEYS))
            assert wait_for(lambda: holds("a"), 5)
        record.update(dict.fromkeys(KEYS, ""))
        feed.send(paths + other * CONTROL + update())
        time.sleep(0.7)
        assert not feed.ended and not client.ended
        wrong = [it for it in record.values() if it]
        say(f"round {n}: UPDATEs for {len(wrong)} prefixes", *set(wrong))
        if wrong:
            return [f"the client was sent {' then '.join(wrong[0])} for {len(wrong)} prefixes whose best path a came back unchanged"]
        record.update(dict.fromkeys(KEYS, "a"))
    return []


run_lab(check, config(outside="add_path.receive = true\ngraceful_restart = true"), seconds=110)
