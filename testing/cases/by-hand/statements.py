#!/usr/bin/env python3
"""statements.py NAME: one statement of the documents that no part of the audit tries, on a cluster of its own.
Each function below is a NAME, and says which rows of testing/promises.md it is about."""

from speakers import *


def do(lab, node, *words):
    return lab.on(node, "timeout", "60", STRATUS, "--socket", f"{lab.files}/n{node}.sock", *words)


def apply(lab, node, text, *flags):
    with open(f"{lab.files}/next.toml", "w") as file:
        file.write(text)
    return do(lab, node, "config", "apply", "--force", *flags, file.name)


def first_file(lab):
    return open(f"{lab.files}/stratus.toml").read()


def copies(lab, address):
    shown = lab.ask("show", "peer", address)
    return [number(it) for it in [shown["owner"], *shown["standbys"]]]


def out_of_reach(lab):
    """G8, L6: all three copies of a source are cut off. Its routes stay, nobody loses a last path, and after 10 s it is given up.
    If the copy that was taken out last is back before that, the session goes on."""
    far, found = Speaker("198.18.1.1", hold=30), []
    lost = copies(lab, far.address)
    is_clear = lambda it: not set(copies(lab, it.address)) <= set(lost)
    near, client = [it for it in (Speaker(f"198.19.0.{n}", hold=30) for n in range(1, 9)) if is_clear(it)][:2]
    keys = lambda first: [route(V4, f"{first}.{n}.0.0/16") for n in range(200)]
    held = lambda first: sum(it in client.table for it in keys(first))
    far.send(far.announcement(keys(16)))
    near.send(near.announcement(keys(17)))
    assert wait_for(lambda: held(16) == held(17) == 200, 5)
    lab.fault("pause", *lost)
    time.sleep(5)
    last = int(re.search(r'node="n(\d)"', lab.depositions()[-1])[1])
    lab.fault("resume", last)
    time.sleep(9)
    lab.fault("resume", *set(lost) - {last})
    assert settle(lab)
    if far.ended or held(16) < 200:
        return [f"a session was given up though a copy returned after 5 s: {far.ended}"]
    lost = copies(lab, far.address)
    assert is_clear(near) and is_clear(client)
    lab.fault("kill", *lost)
    began = time.monotonic()
    near.send(near.withdrawal(keys(17)) + near.announcement(keys(18)))
    went = wait_for(lambda: held(16) + held(17) < 400, 9)
    say(f"after 9 s the client holds {held(16)}, {held(17)} and {held(18)}")
    found += ["a last path went while the session might still have returned"] * bool(went)
    # Three nodes of nine own the shards of about 67 of the 200.
    found += ["announcements stood still in more shards than those nodes owned"] * (held(18) < 110)
    if not wait_for(lambda: (held(16), held(17), held(18)) == (0, 0, 200), 3):
        found.append(f"the session was not given up after 12 s: {held(16)}, {held(17)}, {held(18)}")
    say(f"given up after {time.monotonic() - began:.1f} s")
    far.hang_up(True)
    again = Speaker(far.address)
    again.send(again.announcement(keys(16)))
    found += ["the routes of the peer that returned are missing"] * (not wait_for(lambda: held(16) == 200, 10))
    return found + [f"{it.address} ended: {it.ended}" for it in (near, client) if it.ended]


def lone_file(lab):
    """G39, G38: a member is started from a file that names only itself, with an empty disk and then with its own. It founds nothing.
    Nor does it when cut off, with either."""
    load, whole, found = standard_load(4), first_file(lab), []
    head, *nodes = whole.split("[[node]]")
    is_lone = lambda: len((cluster(lab, 2) or {"nodes": []})["nodes"]) == 1
    for how in ("wipe-restart", "restart"):
        load.start()
        open(f"{lab.files}/stratus.toml", "w").write(head + "[[node]]" + nodes[2])
        lab.fault(how, 2)
        found += [f"after {how} it is a cluster of its own"] * bool(wait_for(is_lone, 5))
        open(f"{lab.files}/stratus.toml", "w").write(whole)
        lab.fault("restart", 2)
        found += ["the cluster does not settle"] * (not settle(lab, 30)) + load.verdict()
    load.close()
    open(f"{lab.files}/stratus.toml", "w").write(head + "[[node]]" + nodes[2])
    lab.fault("partition", 2)
    lab.fault("restart", 2)
    found += ["cut off, it is a cluster of its own despite its disk"] * bool(wait_for(is_lone, 10))
    lab.fault("wipe-restart", 2)
    return found + ["cut off and with an empty disk, it is a cluster of its own"] * bool(wait_for(is_lone, 10))


def history(lab):
    """O16: 25 changes while nodes restart, and then a loss of power. Twenty earlier versions are kept, and each can be gone back to."""
    text, found = lambda n: first_file(lab) + f"\n[igp]\ndefault_cost = {n}\n", []
    cost = lambda: int(re.search(r"default_cost = (\d+)", do(lab, 0, "config", "show").stdout)[1])
    for version in range(2, 27):
        assert not apply(lab, version % 3, text(version)).returncode
        if version % 8 == 0:
            lab.fault("wipe-restart", "leader")
            assert settle(lab)
    lab.fault("kill", "all")
    lab.fault("restart", "all")
    assert settle(lab)
    for node in range(3):
        kept = sorted(it["version"] for it in lab.ask("config", "history", node=node))
        found += [f"n{node} keeps {kept}"] * (kept != list(range(6, 27)))
    for words, succeeds, due in [(["5"], False, 26), (["--dry-run"], True, 26), (["6"], True, 6), ([], False, 6), (["--dry-run"], True, 6), ([], True, 26), (["99"], False, 26), (["13"], True, 13)]:
        done = do(lab, 0, "config", "rollback", *words)
        if (done.returncode == 0, cost()) != (succeeds, due):
            found.append(f"rollback {words} ended with {done.returncode}, and left {cost()} in force")
    return found


def halves(lab):
    """G18, G7, L16: two against two. From 2 s after the cut no peer is sent a byte, and after the heal all sessions go on."""
    load = standard_load(6, hold=30)
    load.start()
    time.sleep(1)
    leader = number(cluster(lab)["leader"])
    lab.fault("partition", leader, (leader + 1) % 4)
    time.sleep(2)
    received = lambda: [struct.unpack_from("Q", it.socket.getsockopt(6, socket.TCP_INFO, 136), 128) for it in load.listeners + load.sources]
    before = received()
    time.sleep(6)
    found = ["a peer was sent data by a half"] * (received() != before)
    found += [f"n{it} answers without a majority" for it in range(4) if cluster(lab, it)]
    lab.fault("heal")
    return found + ["the cluster does not settle"] * (not settle(lab)) + load.verdict()


def send_hold(lab):
    """G14, S10: clients with hold times of 0 and 3 s stop reading, and a node restarts. Each is closed after its 8 s, and not before.
    Each reads again as soon as the cluster has closed it, and must find NOTIFICATION 8."""
    source, found = Speaker("198.18.1.1"), []
    clients = [Speaker(f"198.19.0.{n}", hold=n % 2 * 3, buffer=4096) for n in range(1, 7)]
    for it in clients:
        it.reads = False
    began, closed = time.monotonic(), {}
    for block in range(100):
        source.send(source.announcement([route(V4, f"16.{block}.{n}.0/24") for n in range(256)]))
    time.sleep(3)
    lab.fault("restart", 1)
    while len(closed) < len(clients) and time.monotonic() < began + 21:
        for it in clients:
            if it not in closed and lab.ask("show", "peer", it.address)["last_error"]:
                closed[it], it.reads = time.monotonic() - began, True
    wait_for(lambda: all(it.ended for it in clients), 5)
    say(*(f"{closed.get(it, 0):.1f} s: {it.ended};" for it in clients))
    found += [f"{it.address} was closed after {closed.get(it)} s" for it in clients if not 8 <= closed.get(it, 0) <= 20]
    return found + [f"{it.address} saw: {it.ended}" for it in clients if it.ended != "NOTIFICATION 8/0"]


def roster(lab):
    """O26, G24: under load nodes are removed, added and replaced, each time as another node restarts. Unsafe changes are refused."""
    load, found = standard_load(6, prefixes=2000), []
    addresses = dict(re.findall(r'name = "(n\d)"\s+address = "(.*?)"', first_file(lab)))
    names = lambda: sorted(it["name"] for it in cluster(lab, 0)["nodes"])

    def insist(victim, is_done, *words):
        striker = background(lambda: time.sleep(random.random() / 20) or lab.fault("restart", victim))
        done = do(lab, 0, "node", *words)
        striker.join()
        say(*words, f"as {victim} restarts:", done.returncode, done.stderr.strip()[:150])
        assert wait_for(lambda: cluster(lab, 0), 20)
        if done.returncode == 0 and not is_done():
            found.append(f"{words} succeeded, and the nodes are {names()}")
        assert wait_for(lambda: cluster(lab, 0) and is_done() or do(lab, 0, "node", *words) and time.sleep(0.3), 30)

    load.start()
    for node, victim in ((4, 1), (3, 2)):
        insist(victim, lambda: f"n{node}" not in names(), "remove", f"n{node}")
        assert settle(lab)
        lab.fault("kill", node)
    lab.fault("kill", 2)
    time.sleep(1)
    for words in (["remove", "n1"], ["drain", "n1"]):
        found += [f"{words} was accepted with n2 dead"] * (not do(lab, 0, "node", *words).returncode)
    lab.fault("wipe-restart", 2)
    assert settle(lab)
    found += [f"a refused command left n1 {it['state']}" for it in cluster(lab)["nodes"][1:2] if it["leaving"] or it["state"] != "up"]
    for node, victim in ((3, 1), (4, 2)):
        insist(victim, lambda: f"n{node}" in names(), "add", f"n{node}", addresses[f"n{node}"])
        lab.fault("wipe-restart", node)
        if not settle(lab):
            return found + [f"the cluster does not settle after n{node} was added"]
    return found + load.verdict()


def no_udp(lab):
    """O30: a node that starts with UDP blocked says so and stays out, costs no session, and joins once the block is gone."""
    load = standard_load(4)
    load.start()
    lab.fault("kill", 2)
    rule = "add table inet t; add chain inet t c { type filter hook input priority 0; }; add rule inet t c udp dport 7179 drop"
    assert not lab.on(2, "nft", rule).returncode
    lab.fault("restart", 2)
    time.sleep(6)
    found = ["n2 does not log that UDP is blocked"] * (not lab.log(r"UDP from n\d is blocked.*n2\.log"))
    found += ["n2 is up without heartbeats"] * (cluster(lab)["nodes"][2]["state"] == "up")
    lab.on(2, "nft", "delete table inet t")
    return found + ["n2 does not join"] * (not settle(lab, 30)) + load.verdict()


def files(lab):
    """S19, O21, O9: a password's file, the warning about zones, and a metric for each alert."""
    key, found = f"{lab.files}/key", []
    text = first_file(lab).replace('import = "any"', 'import = "any"\npassword_file = "key"')
    open(key, "w").write("open-sesame\n")
    os.chmod(key, 0o644)
    found += ["a password_file that others can read is accepted"] * (not apply(lab, 0, text).returncode)
    os.chmod(key, 0o600)
    assert not apply(lab, 0, text).returncode
    os.remove(key)
    lab.fault("kill", "all")
    lab.fault("restart", "all")
    assert settle(lab)
    Speaker("198.18.1.1", password="open-sesame")
    shown = [do(lab, 0, *it).stdout for it in (["config", "show"], ["config", "rollback", "--dry-run"], ["events"], ["--json", "show", "peer", "198.18.1.1"])]
    found += ["the password is shown"] * ("sesame" in "".join(shown + lab.log("")))
    for zones, warns in (("aab", True), ("abc", False)):
        open(f"{lab.files}/zones.toml", "w").write(re.sub(r'name = "n(\d)"', lambda it: f'{it[0]}\nzone = "{zones[int(it[1])]}"', first_file(lab)))
        done = do(lab, 0, "config", "check", f"{lab.files}/zones.toml")
        found += [f"for the zones {zones}, `config check` says: {done.stderr}"] * (("zone" in done.stderr + done.stdout.replace("zones.toml", "")) != warns)
    metrics = lab.on(0, "curl", "-s", "127.0.0.1:7180/metrics").stdout
    alerts = open(os.path.join(os.path.dirname(__file__), "../../../packaging/monitoring/alerts.yml")).read()
    return found + [f"no metric {it}" for it in set(re.findall(r"stratus_\w+", alerts)) if it not in metrics]


def uplinks(lab):
    """O32: under load, the uplinks' password is changed as routed.md says. Then a node that no router accepts is not ready."""
    load, found = standard_load(4), []
    key = re.search(r'password = "(.*)"', first_file(lab))[1]

    def rekey(rack, old, new):
        folder = f"{lab.files}/rack{rack}"
        (path,) = [f"{folder}/{it}" for it in os.listdir(folder) if it.endswith(".conf")]
        text = open(path).read()
        open(path, "w").write(text.replace(old, new))
        subprocess.run(["birdc", "-s", f"{folder}/bird.ctl", "configure"], check=True, stdout=subprocess.DEVNULL)

    load.start()
    assert not apply(lab, 0, first_file(lab).replace(key, "second-key")).returncode
    for rack in range(3):
        rekey(rack, key, "second-key")
        time.sleep(2)
        found += [f"not whole after rack {rack} got the new key"] * (not settle(lab, 20))
    rekey(2, "second-key", "wrong-key")
    lab.fault("restart", 2)
    found += ["n2 is ready, though no router has accepted it"] * (not do(lab, 2, "wait", "--timeout", "6s").returncode)
    rekey(2, "wrong-key", "second-key")
    found += ["n2 does not become ready"] * bool(do(lab, 2, "wait", "--timeout", "30s").returncode)
    return found + load.verdict()


def unfinished(lab):
    """O37, S22: what ends a session also ends one that is restarting gracefully, or is half open. A message reaches the peer whole."""
    client, base, found = Speaker("198.19.0.1"), first_file(lab), []
    edit = lambda old, new: lambda _: apply(lab, 0, base.replace(old, new))
    changes = {
        "disable": lambda it: do(lab, 0, "peer", "disable", it),
        "clear": lambda it: do(lab, 0, "peer", "clear", it),
        "removal": edit("198.18.1.0/24", "198.18.2.0/24"),
        "families": edit('import = "any"', 'import = "any"\nfamilies = ["ipv6"]'),
        "password": edit('import = "any"', 'import = "any"\npassword = "x"'),
        "limit": edit('import = "any"', 'import = "any"\nmax_prefixes = 3'),
    }
    for n, (name, change) in enumerate(changes.items(), 1):
        keys = [route(V4, f"16.{n}.{it}.0/24") for it in range(10)]
        peer = Speaker(f"198.18.1.{n}", restart=100)
        peer.send(peer.announcement(keys))
        assert wait_for(lambda: keys[0] in client.table, 5)
        peer.hang_up(True)
        time.sleep(0.3)
        assert keys[0] in client.table and not change(peer.address).returncode
        found += [f"{name}: a restarting peer's routes stay"] * (not wait_for(lambda: keys[0] not in client.table, 5))
        assert not apply(lab, 0, base).returncode
        connection = socket.create_connection((SERVICE, 179), source_address=(f"198.18.1.{n + 100}", 0))
        time.sleep(0.2)
        assert not change(f"198.18.1.{n + 100}").returncode
        time.sleep(0.2)
        try:
            late = Speaker(f"198.18.1.{n + 100}", connected=connection, patience=1)
            late.send(late.announcement(keys))
            found += [f"{name}: a half-open session goes on"] * (not wait_for(lambda: late.ended, 5))
        except OSError:
            pass
        assert not apply(lab, 0, base).returncode
    text = 'é"\\\n' * 51
    do(lab, 0, "peer", "disable", client.address, "--message", text)
    return found + ["the message was not delivered"] * (not wait_for(lambda: client.notification == b"\6\2\xff" + text.encode(), 5))


def restarts(lab):
    """S21: a peer restarts gracefully and returns changed, or in the middle of a refresh, and its owner then dies."""
    client, found = Speaker("198.19.0.1"), []
    stories = {
        "without IPv6": (dict(families=(V4,)), "xxxx--", "xx----"),
        "without the capability": (dict(restart=None), "xx----", "xx----"),
        "without its forwarding state": (dict(forwarding=False), "xx----", "xx----"),
        "with ADD-PATH": (dict(add_path=2), "xxxxxx", "xx--xx"),
        "in mid-refresh": ({}, "xxxxxx", "xx--xx"),
    }
    for n, (name, (options, before, after)) in enumerate(stories.items(), 2):
        keys = [route(V4, f"16.{n}.{it}.0/24") for it in range(4)] + [route(V6, f"2400:{n}:{it}::/48") for it in range(2)]
        held = lambda: "".join("-x"[it in client.table] for it in keys)
        peer = Speaker(f"198.19.0.{n}", restart=100, refresh=True)
        peer.send(peer.announcement(keys[:4]) + peer.announcement(keys[4:]))
        peer.end_of_rib(V4), peer.end_of_rib(V6)
        assert wait_for(lambda: held() == "xxxxxx", 5)
        if not options:
            peer.refresh(V4, 1)
            time.sleep(0.1)
        peer.hang_up(True)
        time.sleep(0.1)
        peer = Speaker(peer.address, **{"restart": 100, "restarted": True, "refresh": True, **options})
        peer.send(peer.announcement(keys[:2], path_id=7))
        lab.fault("restart", f"owner-of:{peer.address}")
        assert settle(lab)
        for due in (before, after):
            found += [f"{name}: the client holds {held()}, not {due}" for _ in range(not wait_for(lambda: held() == due, 5))]
            peer.end_of_rib(V4)
    return found


def alone(lab):
    """G26, O36: a cluster of one refuses to grow while its file says `standalone`. On SIGTERM it names its sessions, and ends each with a Cease."""
    peers = [Speaker(it) for it in ("198.19.0.1", "2001:db8:1::1")]
    found = ["a node was added"] * (not do(lab, 0, "node", "add", "n1", "192.0.2.11:7179").returncode)
    before = len(lab.log(""))
    lab.fault("term", 0)
    wait_for(lambda: all(it.ended for it in peers), 5)
    found += [f"the log does not name {it.address}" for it in peers if it.address not in "".join(lab.log("")[before:])]
    return found + [f"{it.address} saw: {it.ended}" for it in peers if not (it.ended or "").startswith("NOTIFICATION 6/")]


def first_start(lab):
    """G37, O8, O36: two of three accept no peer. Once all run, a node may die as soon as `wait` returns on the one that restarted."""
    lab.fault("kill", "all")
    place = ["--config", f"{lab.files}/stratus.toml", "--node", "n2", "--data-dir", f"{lab.files}/n2"]
    assert not do(lab, 2, "cluster", "create", *place, "--discard-newer").returncode
    lab.fault("wipe-restart", 1)
    lab.fault("restart", 2)
    time.sleep(3)
    try:
        return [f"two nodes of three accepted {Speaker('198.19.0.1', patience=2).address}"]
    except OSError:
        lab.fault("wipe-restart", 0)
    assert settle(lab)
    found = ["a node was taken out without --remove-nodes"] * (not apply(lab, 0, first_file(lab).rpartition("[[node]]")[0]).returncode)
    load = standard_load(6)
    load.start()
    for turn in range(6):
        lab.fault("restart", turn % 3)
        assert not do(lab, turn % 3, "wait", "--timeout", "30s").returncode
    return found + load.verdict()


def last_way(lab):
    """G45: four nodes of five lose their links to the peers. The fifth must serve every session."""
    load = standard_load(6)
    load.start()
    lab.fault("lose", 100, 0, 1, 2, 3, "port=peers", "way=both")
    time.sleep(12)
    found = load.verdict()
    lab.fault("heal")
    return found + ["the cluster does not settle"] * (not settle(lab)) + load.verdict()


def dump(lab):
    """O43, O2: listings and dumps that meet a restart are whole, or end with an error."""
    source, client, found = Speaker("198.18.1.1"), Speaker("198.19.0.1"), []
    for block in range(400):
        source.send(source.announcement([route(V4, f"{16 + block % 100}.{block // 100}.{n}.0/24") for n in range(250)]))
    assert wait_for(lambda: len(client.table) == 100_000, 30)
    path = f"{lab.files}/dump.mrt"
    assert not do(lab, 0, "dump", "mrt", path).returncode
    size, counts = os.path.getsize(path), [0, 0]
    for victim in (1, 2, 1, 2):
        striker = background(lambda: time.sleep(random.random()) or lab.fault("restart", victim) or settle(lab))
        while striker.is_alive():
            for words in (["dump", "mrt", path], ["show", "route"], ["show", "route", "--from", source.address], ["show", "route", "--to", client.address]):
                done = do(lab, 0, "--json", *words)
                got, due = (os.path.getsize(path), size) if words[0] == "dump" and not done.returncode else (done.stdout.count("\n"), 100_000)
                counts[bool(done.returncode)] += 1
                found += [f"{words} succeeded with {got} of {due}"] * (not done.returncode and got != due)
    say("{} were whole, and {} ended with an error".format(*counts))
    return found


def monitoring(lab):
    """O9: `/live` fails while a thread that serves peers is stuck. A node that is cut off lives and has metrics, but is not ready."""
    load, found = standard_load(4), []
    status = lambda path: lab.on(2, "curl", "-s", "-m", "3", "-o", "/dev/null", "-w", "%{http_code}", f"127.0.0.1:7180/{path}").stdout
    load.start()
    threads = {name: tid for tid, name in threads_of(lab.pids()[2]).items()}
    say(*threads)
    for name in [it for it in threads if it.startswith(("worker", "forwarder"))]:
        thaw = freeze(threads[name])
        time.sleep(1.5)
        found += [f"/live is 200 while {name} is stuck"] * (status("live") == "200")
        thaw()
        assert settle(lab)
        found += [f"/live is not 200 after {name} went on"] * (status("live") != "200")
    lab.fault("partition", 2)
    time.sleep(3)
    for path, due in dict(live="200", metrics="200", ready="503").items():
        found += [f"cut off, /{path} is {got}" for got in [status(path)] if got != due]
    lab.fault("heal")
    assert settle(lab)
    return found + ["it is not ready again"] * (not wait_for(lambda: status("ready") == "200", 5)) + load.verdict()


def zones(lab):
    """O21: whenever the cluster has settled, each session has a copy in each zone. So a whole zone may die."""
    load, found = standard_load(4), []
    load.start()
    for fault in (["heal"], ["kill", 3], ["drain", 4], ["restart", 3], ["undrain", 4], ["restart", "zone:1"]):
        lab.fault(*fault)
        time.sleep(1)
        assert wait_for(lambda: (cluster(lab) or {}).get("settled"), 30)
        for it in load.sources + load.listeners:
            holders = copies(lab, it.address)
            found += [f"after {fault}, {it.address} is on {holders}"] * ({node % 3 for node in holders} != {0, 1, 2})
    return found + load.verdict()


def silent_peers(lab):
    """G40, G46: peers fall silent in turn, so that doors or racks are tried, and a node restarts. No other peer is hurt."""
    load, quiet = standard_load(6), [Speaker(f"198.19.{n}.7") for n in range(2, 8)]
    load.start()
    for it in quiet:
        rule = f"add table inet t; add chain inet t c {{ type filter hook output priority 0; }}; add rule inet t c ip saddr {it.address} drop"
        subprocess.run(["nft", rule], check=True)
        time.sleep(2)
        if it is quiet[3]:
            lab.fault("restart", 1)
    time.sleep(6)
    found = load.verdict()
    trials = len(lab.log("peers were not heard"))
    say(f"{trials} lines of the logs tell of trials, and the longest pause was {load.longest_pause:.1f} s")
    found += ["nothing was tried"] * (not trials)
    return found + ["the cluster does not settle"] * (not settle(lab))


def silent_peers_routed(lab):
    """The same under `routed`."""
    return silent_peers(lab)


def pair(lab):
    """L2, G25: a cluster of two says that it can take no failure, refuses a drain, and outlasts a pause of either node."""
    load = standard_load(4)
    load.start()
    found = ["it claims to tolerate a failure"] * bool(cluster(lab)["failures_tolerated"])
    found += ["a drain was accepted"] * (not do(lab, 0, "node", "drain", "n1").returncode)
    for node in (0, 1):
        lab.fault("pause", node)
        time.sleep(2.5)
        lab.fault("resume", node)
        assert settle(lab)
    return found + load.verdict()


def full_disks(lab):
    """O44: with most disks full, `drain` is refused and leaves the node at work. With one full, it outlasts a loss of power."""
    state = lambda: [(it["state"], bool(it["leaving"])) for it in cluster(lab)["nodes"]][2]
    lab.fault("fill-disk", 0)
    found = ["a drain was refused for one full disk"] * bool(do(lab, 0, "node", "drain", "n2").returncode)
    drained = state()
    lab.fault("kill", "all")
    lab.fault("restart", "all")
    assert wait_for(lambda: (cluster(lab) or {}).get("settled"), 30)
    found += [f"after the loss of power n2 is {state()}, not {drained}"] * (not wait_for(lambda: state() == drained, 5))
    assert not do(lab, 0, "node", "undrain", "n2").returncode and settle(lab)
    lab.fault("fill-disk", 1)
    found += ["a drain was accepted with two disks of three full"] * (not do(lab, 0, "node", "drain", "n2").returncode)
    time.sleep(1)
    return found + [f"the refused drain left n2 {state()}"] * (state() != ("up", False))


LABS = {
    monitoring: dict(flags=["--threads", 2]),
    zones: dict(nodes=6, flags=["--zones", 3]),
    silent_peers: dict(flags=["--doors", 3]),
    silent_peers_routed: dict(nodes=6, flags=["--racks", 3]),
    pair: dict(nodes=2),
    alone: dict(nodes=1),
    last_way: dict(nodes=5),
    unfinished: dict(text=both_versions(outside="graceful_restart = true")),
    restarts: dict(text=both_versions(clients="graceful_restart = true\nadd_path.receive = true")),
    out_of_reach: dict(text=both_versions(hold=30), nodes=9),
    halves: dict(text=both_versions(hold=30), nodes=4),
    send_hold: dict(text=both_versions(clients="send_hold_time = 8").replace("hold_time = 9", "hold_time = 3", 1)),
    roster: dict(nodes=5),
    uplinks: dict(flags=["--racks", 3]),
}
chosen = globals()[sys.argv[1]]
run_lab(lambda lab: chosen(lab) if settle(lab) else ["no cluster forms"], **{"text": both_versions(), **LABS.get(chosen, {})})
