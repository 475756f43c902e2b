#!/usr/bin/env python3
"""The way back to the last release (OLD_BIN) silently loses the whole history if a node has ever had a DNS name, and makes a change on trial permanent.

The nodes have names. As the changelog says before going back, they get IP addresses again, and are restarted in turn. Two changes follow,
and the sessions are handed to the old release. The command succeeds, but `config history` there has none of the versions, and a rollback fails.
With TRIAL=1 the last change awaits confirmation. The hand-over is then not refused, and the change is never rolled back.

It expects the history to move, and a change on trial to bar the hand-over.
CONTROL=1 has IP addresses from the start.
"""

from upkeep_lib import *

OLD, TRIAL = os.environ.get("OLD_BIN") or sys.exit(2), os.environ.get("TRIAL") == "1"


def check(net):
    head = site(net)
    set_records(net, {f"rr{i}.example": f"10.1.0.{10 + i}" for i in range(3)})
    new = Cluster(net, "a").found(head + "".join(entry(i, None if CONTROL else f"rr{i}.example") for i in range(3)))
    peer = connect(net, "198.19.0.1")
    new.install(with_id(head + "".join(map(entry, range(3))), new.id), 0, 1, 2)
    new.must(0, "config", "apply", new.file(0))
    for i in range(3):
        new.kill(i, how=signal.SIGTERM)
        new.start(i)
        assert new.settle(i, whole=i == 2)
    for seconds, words in (60, []), (30, ["--confirm-within", "15s"] * TRIAL):
        new.install(re.sub(r'role = "client"\n(hold_time.*\n)?', f'role = "client"\nhold_time = {seconds}\n', new.text(0)), 0)
        new.must(0, "config", "apply", new.file(0), "-m", f"hold time {seconds}", *words)
    applied = time.monotonic()
    new.tell(0, "config", "history")
    old = Cluster(net, "b", OLD).found(head + "".join(entry(i, port=7279) for i in range(3)), shadow=True)
    if upgrade(new, old)[0]:
        return failed(the_hand_over_succeeds=TRIAL)
    history = old.tell(0, "config", "history")[1]
    if TRIAL:
        time.sleep(max(0, applied + 25 - time.monotonic()))
        return failed(the_unconfirmed_change_is_undone="hold_time = 30" not in old.must(0, "config", "show"))
    status = old.tell(0, "config", "rollback", "--force")[0]
    return failed(the_history_has_moved="hold time 60" in history, the_last_change_can_be_undone=not status, the_session_lasts=not peer.ended)


main(check)
