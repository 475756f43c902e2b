#!/usr/bin/env python3
"""procedures.py ROW: follows one procedure of the runbook on real processes, with a kill at each step. No confirmed change may be lost, no two clusters may
serve, and the procedure must end well when it is taken up again. Needs `strace`, which kills a command before each of its writes in turn. ROWS has the names."""

import itertools

from machines import *

SAMPLES = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../crates/cluster/tests/disks")
# Seconds after the nodes start. They listen for two before they bootstrap.
FIRST_MOMENTS = (0.3, 2.0, 2.1, 2.2, 2.4)


class Broken(Exception):
    """A promise is."""


def require(holds, complaint):
    if not holds:
        raise Broken(complaint)


def require_whole(site, machines, changes):
    require(site.settle(machines[0], 30), f"n{machines[0]} is in no whole cluster: {site.do(machines[0], 'show', 'cluster')[1]}")
    found = [(site.changes(i), (site.cluster(i) or {}).get("id")) for i in machines]
    require(found == [(changes, site.id)] * len(machines), f"not all have {changes} in cluster {site.id}: {found}")


def kills(site, i, *words):
    """Runs `cluster WORDS` on machine i, killed before each call that changes a name or follows a write. Yields after each, and then puts the files back."""
    shutil.copytree(site.path(i), before := f"{site.folder}/before", ignore=shutil.ignore_patterns("*.sock"))
    count = 0
    for calls in "fsync", "?rename,?renameat,renameat2", "?link,linkat":
        for number in itertools.count(1):
            tracing = ["-f", "-o", "/dev/null", "-e", f"inject={calls}:signal=KILL:when={number}"]
            status, text = site.do(i, *tracing, STRATUS, "cluster", *words, *site.place(i), program="strace")
            assert "error" not in text and "strace" not in text, text
            if status:
                count += 1
                yield
            shutil.rmtree(site.path(i))
            shutil.copytree(before, site.path(i))
            if not status:
                break
    shutil.rmtree(before)
    assert count >= 4, "the command was hardly killed"


def interrupted(site, i, verb, *words):
    """After each kill, the same command must succeed, or say that it is done. Then it is run undisturbed."""
    # QUICK=1 leaves the kills out, which need strace.
    for _ in () if os.environ.get("QUICK") else kills(site, i, verb, *words):
        status, text = site.do(i, "cluster", verb, *words, *site.place(i))
        require(not status or "already" in text, f"the command cannot be repeated after a kill: {text}")
    require(not site.create(i, *words, verb=verb)[0], "the command is refused")


def start_with_kills(site, machines):
    """All lose power at several moments of their first start, and one of them at the last."""
    for delay in FIRST_MOMENTS:
        site.start(*machines)
        time.sleep(delay)
        site.kill(*machines)
    site.start(*machines)
    time.sleep(2.1)
    site.restart(machines[-1])


def create(site):
    for i in range(3):
        site.install(i, site.text(range(3)))
    interrupted(site, 0, "create")
    site.give_id(1)
    site.start(0, 1, 2)
    require(site.says(0, "waits for n2"), "n0 does not say whom it waits for")
    require(not site.is_running(2) and site.lab.log("belongs to no cluster.*m2.log"), "n2, which has no id, does not say so")
    site.kill(0, 1)
    site.give_id(2)
    start_with_kills(site, [0, 1, 2])
    require_whole(site, [0, 1, 2], set())


def restore(site):
    """To a backup with a drain, from before a change."""
    site.found([0, 1, 2])
    site.change(0, 1)
    assert not site.do(0, "node", "drain", "n2")[0]
    time.sleep(0.5)
    backup = shutil.copy(site.path(1, "data/state"), site.path(1, "backup"))
    assert not site.do(0, "node", "undrain", "n2")[0]
    site.change(0, 2)
    time.sleep(0.5)
    site.kill(0, 1, 2)
    require("--discard-newer" in site.create(0, "--from", backup)[1], "a restore gives newer changes up unasked")
    # Until the command is through, the old cluster can still be started.
    for number, _ in enumerate(kills(site, 0, "create", "--from", backup, "--discard-newer")):
        if number % 3 == 0:
            site.start(0, 1, 2)
            time.sleep(3)
            found = [site.changes(i) for i in range(3)]
            site.kill(0, 1, 2)
            require(all(it in (None, {1, 2}) for it in found), f"after half a restore, the nodes serve {found}")
            for i in 1, 2:
                require(b"198.18.1.2" in read(site.path(i, "data/state")), "half a restore has overwritten a disk")
    interrupted(site, 0, "create", "--from", backup, "--discard-newer")
    site.give_id(1, 2)
    start_with_kills(site, [0, 1, 2])
    require(site.settle(0, whole=False) and site.changes(2) == {1}, "the backup is not in force")
    require(wait_for(lambda: site.cluster(0)["nodes"][2]["state"] == "drained", 10), "the drain is lost")
    require(not site.tell(0, "config", "rollback", "--force")[0] and site.changes(0) == set(), "the history is lost")
    for i in range(3):
        require(kept_with(site, i, b"198.18.1.2"), f"n{i} has not kept what the restore gave up")


def recover(site):
    """Three of five are lost. The survivor on which the operator first tries has missed a change."""
    site.found(range(5))
    site.change(0, 1)
    time.sleep(0.5)
    site.kill(0)
    assert site.settle(1, whole=False)
    site.change(1, 2)
    time.sleep(0.5)
    site.kill(*range(5))
    lost = "n2", "n3", "n4"
    assert not site.recover(0, *lost, words=["--with", "n0,n1"])[0]
    site.give_id(1)
    site.start(0, 1)
    require(site.says(0, "has saved a newer configuration") and site.changes(0) is None, "a recovery goes on without a survivor's change")
    site.kill(0, 1)
    interrupted(site, 1, "recover", "--with", "n0,n1", "--without", ",".join(lost), "--force")
    site.give_id(0)
    start_with_kills(site, [1, 0])
    require_whole(site, [0, 1], {1, 2})
    site.start(2)
    site.restart(0, 1)
    require_whole(site, [0, 1], {1, 2})
    require(site.changes(2) is None, "a node that was given up serves")


def alone(site):
    """One of three survives, with a full disk at first. While it reboots, new machines start under the old names. It is then grown again, and n1 has its old disk."""
    site.found([0, 1, 2])
    site.change(0, 1)
    time.sleep(0.5)
    site.kill(0, 1, 2)
    os.symlink("/dev/full", site.path(0, "data/state.new"))
    status, text = site.recover(0, "n1", "n2", words=["--with", "n0"])
    require(status and "No space" in text, "a recovery on a full disk does not say so")
    os.remove(site.path(0, "data/state.new"))
    require(not site.recover(0, "n1", "n2", words=["--with", "n0"])[0], "nor does it succeed once there is room")
    site.start(0)
    require_whole(site, [0], {1})
    site.change(0, 2)
    site.kill(0)
    shutil.move(site.path(1, "data"), site.path(1, "old"))
    site.wipe(2)
    site.give_id(1, 2)
    site.start(1, 2)
    time.sleep(6)
    require(site.changes(1) is None, "new machines form a cluster without the survivor")
    site.kill(1, 2)
    site.start(0)
    require_whole(site, [0], {1, 2})
    site.wipe(1)
    shutil.move(site.path(1, "old"), site.path(1, "data"))
    site.grow_from_one([1, 2])
    site.restart(0, 1, 2)
    require_whole(site, [0, 1, 2], {1, 2})


def replace(site):
    """The new machine is killed again and again while it joins, and then the power fails at such moments."""
    site.found([0, 1, 2])
    site.change(0, 1)
    client = Speaker("198.19.0.1")
    for delay in 0.1, 0.3, 1.0, 2.2:
        site.kill(2)
        site.wipe(2)
        site.start(2)
        time.sleep(delay)
    require_whole(site, [0, 1, 2], {1})
    require(not client.ended, f"a session ended: {client.ended}")
    for last, delay in enumerate((0.1, 1.0, 2.2), 2):
        site.kill(2)
        site.wipe(2)
        site.change(0, last)
        site.start(2)
        time.sleep(delay)
        site.restart(0, 1, 2)
        require_whole(site, [0, 1, 2], set(range(1, last + 1)))


def grow(site):
    """In service first. Then from the start again, with a loss of power after each step and while each node joins."""
    site.found([0])
    site.change(0, 1)
    client = Speaker("198.19.0.1")
    require("standalone" in site.tell(0, "node", "add", "n1", "192.0.2.11:7179")[1], "a cluster grows although its file says `standalone`")
    site.grow_from_one([1, 2])
    site.kill(0)
    require(site.settle(1, whole=False) and site.changes(1) == {1}, "the grown cluster does not outlive its first node")
    time.sleep(HOLD_S / 3 + 1)
    require(not client.ended, f"a session ended: {client.ended}")
    site.kill(1, 2)
    list(map(site.wipe, range(3)))
    site.found([0])
    site.change(0, 1)
    lone = site.installed(0)
    for step in "the line is deleted", "n1 is added":
        site.install(0, with_id(lone, site.id))
        assert "line" in step or not site.tell(0, "node", "add", "n1", "192.0.2.11:7179")[0]
        site.restart(0)
        require(site.says(0, "standalone = true"), f"after a loss of power when {step}, n0 does not say what it needs")
        site.install(0, lone)
        require(site.settle(0, 15, whole=False) and site.changes(0) == {1}, f"after a loss of power when {step}, that line does not help")
    site.install(0, with_id(lone, site.id))
    for i in 1, 2:
        assert i == 1 or not site.tell(0, "node", "add", "n2", "192.0.2.12:7179")[0]
        site.install(i, site.text(range(i + 1)))
        members = list(range(i + 1))
        site.start(i)
        wait_for(lambda i=i: os.path.exists(site.path(i, "data/state")), 10)
        site.restart(*members)
        # Until an added node votes, n0 is still a cluster of one.
        if site.says(0, "standalone = true", 6):
            site.install(0, lone)
            assert site.settle(0, 15, whole=False)
            site.install(0, with_id(lone, site.id))
        require_whole(site, members, {1})


def migrate(site):
    """A real disk of an earlier format is on all three nodes. They run on machine 0, as the sample has them on loopback addresses."""
    name = sys.argv[2]
    text = 'router = { asn = 65000, router_id = "198.18.0.1", addresses = ["198.18.0.1"] }\n'
    script = "sysctl -qw net.ipv4.conf.all.arp_ignore=1; ip link add router up type bridge; ip address add 198.18.0.254/24 dev router\n"
    for i in range(3):
        text += f'[[node]]\nname = "n{i}"\naddress = "127.0.0.1{i}:7179"\napi = "127.0.0.{i + 1}:7180"\ninterface = "port{i}"\n'
        script += f"ip link add far{i} up master router type veth peer name port{i}; ip link set port{i} up\n"
    assert not site.lab.on(0, "sh", "-ec", script).returncode
    site.hosts = dict.fromkeys(range(3), 0)
    for i in range(3):
        site.install(i, text + "[cluster]\n")
        os.mkdir(site.path(i, "data"))
        shutil.copy(f"{SAMPLES}/format-{name}.state", site.path(i, "data/state"))
    site.start(0)
    require(site.running[0].wait(10) and site.lab.log("cluster create.*m0.log"), "a node does not say how to carry its old disk on")
    require(site.create(0)[0], "a new cluster takes the place of the old disk unasked")
    interrupted(site, 0, "create", "--from", site.path(0, "data/state"))
    site.give_id(1, 2)
    start_with_kills(site, [0, 1, 2])
    for _ in range(2):
        require(site.settle(0, whole=False), f"no cluster forms: {site.do(0, 'show', 'cluster')[1]}")
        states = ["up", "up", "drained" if name >= "3" else "up"]
        require(wait_for(lambda states=states: [it["state"] for it in site.cluster(0)["nodes"]] == states, 10), f"the nodes are not {states}")
        comments = [it["comment"] for it in site.json(0, "config", "history")]
        require(len(comments) == 8 and comments[3] == "a mistake", f"the history is {comments}")
        require("198.19.0.9" in site.do(0, "config", "show")[1], "the last changes are lost")
        site.restart(0, 1, 2)
    assert site.settle(0, whole=False)
    require(not site.tell(0, "config", "rollback", "7", "--force")[0], "an old version cannot be gone back to")


def read(path):
    with open(path, "rb") as file:
        return file.read()


def kept_with(site, i, text):
    folder = site.path(i, "data")
    return any(text in read(f"{folder}/{it}") for it in os.listdir(folder) if it.startswith("state.kept"))


def check(site):
    try:
        ROWS[sys.argv[1]](site)
        return []
    except Broken as complaint:
        print(*site.lab.log("WARN|ERROR|error")[-8:], sep="\n")
        return [str(complaint)]


ROWS = {it.__name__: it for it in (create, restore, recover, alone, replace, grow, migrate)}
on_site(check, nodes=5 if sys.argv[1] == "recover" else 3)
