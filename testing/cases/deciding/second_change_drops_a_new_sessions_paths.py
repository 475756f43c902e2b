#!/usr/bin/env python3
"""A change of one feed's import policy is under way. It takes some seconds, as the nodes are 10 ms apart. A peer of another group connects, and its routes
become the best. A second change alters the export policy of a group that has no session. Then that peer restarts gracefully, and sends the same routes again, but for one.
HOW=refresh: it sends them between BoRR and EoRR instead. SECOND=import: the second change adds a term that matches nothing to that peer's import policy.

Its routes count all the time under all three configurations, so the client may not be sent the backup. CONTROL=1 leaves the second change out."""

from operating import *

HOW, SECOND = ENV("HOW", "restart"), ENV("SECOND", "export")
refuse = lambda name, n: f'[policy.{name}]\ndefault = "accept"\nterm = [{{ match.community = ["64999:{n}"], then.action = "reject" }}]\n'
group = lambda name, address, more: f'[group.{name}]\nrole = "ebgp"\n{more}\n[[peer]]\naddress = "{address}"\ngroup = "{name}"\n'
REST = refuse("first", 1) + refuse("import", 2) + refuse("export", 3) + group("backup", "198.18.1.1", 'import = "first"')
REST += group("late", "198.18.1.2", 'import = "import"\ngraceful_restart = true') + group("idle", "198.18.1.3", 'export = "export"')


def check(lab):
    keys, extra, log = many(2000), route(V4, "203.0.113.0/24"), []
    backup = Speaker("198.18.1.1", [V4])
    client = Speaker("198.19.0.1", [V4], seen=lambda _, key, __, found: log.append((time.monotonic(), key, found and found[3])))
    send = lambda peer, hops: peer.send(b"".join(peer.announcement(keys[n : n + 500], length=hops) for n in range(0, len(keys), 500)))
    follow = lambda peer: sum(it[0][3] == peer.id for it in list(client.table.values()))
    send(backup, 3)
    assert wait_for(lambda: follow(backup) == len(keys), 10)
    lab.fault("delay", 10, "all", "port=nodes")
    first = lambda text: text.replace("64999:1", "64999:11")
    apply(lab, edited(lab, first))
    late = Speaker("198.18.1.2", [V4], restart=60, refresh=True)
    late.send(late.announcement([extra]))
    send(late, 0)
    late.end_of_rib(V4)
    assert wait_for(lambda: follow(late) == len(keys) + 1, 10)
    say("the client has the new peer's routes")
    start = len(log)
    if not CONTROL:
        apply(lab, edited(lab, lambda text: first(text).replace("64999:" + {"import": "2", "export": "3"}[SECOND], "64999:12")))
    if HOW == "refresh":
        late.refresh(V4, 1)
        send(late, 0)
        late.refresh(V4, 2)
    else:
        late.hang_up(True)
        late = Speaker("198.18.1.2", [V4], restart=60, restarted=True)
        send(late, 0)
        late.end_of_rib(V4)
    say("it has sent them again")
    found = lab.unfinished_change()
    say("the changes are through")
    time.sleep(2)
    wrong = [it for it in log[start:] if it[2] != late.id and it[1] != extra]
    found += ["the table is wrong at the end"] * (follow(late) != len(keys))
    return found + [f"the client was sent the backup, or a withdrawal, for {len(wrong)} of {len(keys)} prefixes, and was right again {log[-1][0] - wrong[0][0]:.1f} s later" for _ in wrong[:1]]


run_lab(check, config(rest=REST), seconds=90)
