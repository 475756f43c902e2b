#!/usr/bin/env python3
"""Next hops and costs come from an IGP daemon on each node: FRR's IS-IS with the row `isis`, and BIRD's OSPF with `ospf`.

The nodes and two PEs hang on one core router. Both PEs announce the same prefixes, and the first is preferred. A client must follow
the first PE's loss from the IGP and its return, and under OSPF a change of its cost. It must be sent nothing when any one node loses
its adjacency or dies, when all lose theirs, or in a hand-over. CONTROL=1 leaves `kernel_table` out.
"""

import os
import time

import two_clusters
from common import wait_for
from speakers import V4, route, say
from wiring import CONTROL, main

PES = {"e1": "198.19.0.1", "e2": "198.19.0.2"}
IS_ISIS = two_clusters.ROW == "isis"
KEYS = [route(V4, f"16.0.{n}.0/24") for n in range(20)]
TABLE = 254 if IS_ISIS else 100
IGP = f'[igp]\nkernel_table = {TABLE}\ntrack = ["198.19.0.0/24"]\n' * (not CONTROL)
ISIS_LINK = "interface {}\n ip router isis core\n isis network point-to-point\n isis hello-interval 1\n isis hello-multiplier 4\n"
ISIS = "interface lo\n ip router isis core\n isis passive\nrouter isis core\n net 49.0001.0000.0000.00{:02}.00\n lsp-gen-interval 1\n"
# Zebra runs only as a member of FRR's groups, so the daemons are shown a list of groups of their own.
START_FRR = r"""
cd "$0" && printf 'root:x:0:\nfrrvty:x:0:root\n' >group && mount --bind group /etc/group || exit
common="-u root -g root -f $PWD/frr.conf --socket=$PWD/zserv --vty_socket=$PWD --vty_port=0 --log=stdout"
/usr/lib/frr/zebra -i "$PWD/zebra.pid" $common &
until [ -S zserv ]; do sleep 0.02; done
exec /usr/lib/frr/isisd -i "$PWD/isisd.pid" $common
"""
OSPF = """router id 10.255.0.{number};
protocol device {{ scan time 1; }}
protocol kernel {{ kernel table 100; ipv4 {{ export filter {{ krt_rtt = ospf_metric1; accept; }}; }}; }}
protocol ospf {{ area 0 {{ interface "igp*" {{ type ptp; hello 1; dead 4; }}; interface "lo" {{ stub; }}; }}; }}
"""


def start_daemon(net, host, number, links):
    if IS_ISIS:
        os.mkdir(f"{net.files}/{host}.frr")
        net.write(f"{host}.frr/frr.conf", "".join(map(ISIS_LINK.format, links)) + ISIS.format(number))
        net.spawn(host, f"{host}-igp", "unshare", "--mount", "sh", "-c", START_FRR, f"{net.files}/{host}.frr")
    else:
        file = net.write(f"{host}.conf", OSPF.format(number=number))
        net.spawn(host, f"{host}-igp", "bird", "-f", "-c", file, "-s", f"{net.files}/{host}.ctl")


def build_igp(net, hosts):
    net.host("core", routes=True)
    for number, host in enumerate(hosts, 1):
        if host in PES:
            net.host(host)
            net.sh(host, f"ip address add {PES[host]}/32 dev lo")
        net.switch(f"to-{host}")
        net.plug("core", f"igp{number}", f"to-{host}", f"10.7.{number}.1/30")
        net.plug(host, "igp", f"to-{host}", f"10.7.{number}.2/30")
        start_daemon(net, host, number, ["igp"])
    start_daemon(net, "core", 99, [f"igp{number}" for number in range(1, len(hosts) + 1)])


def check(net):
    pair = two_clusters.Pair(net, "same", rest=IGP)
    nodes = pair.old.hosts
    build_igp(net, [*PES, *nodes])

    def connect(host, is_up):
        net.sh(None, f"ip link set {host}-igp {'up' if is_up else 'down'}")
        if host in nodes:
            assert wait_for(lambda: knows_pes(host) == is_up, 90), f"the IGP of {host} does not follow"

    def knows_pes(host):
        time.sleep(0.1)
        return all(f"{address} " in net.sh(host, f"ip route show table {TABLE}", check=False) for address in PES.values())

    assert wait_for(lambda: all(map(knows_pes, nodes)), 90), "the IGP does not converge"
    pair.start()
    client = two_clusters.connect(net, "198.19.1.1", [V4])
    sources = [net.peer(address, [V4]) for address in PES.values()]
    for source in sources:
        source.send(source.announcement(KEYS))

    def follows(host, event):
        began, wanted = time.monotonic(), [bytes(map(int, PES[host].split(".")))] * len(KEYS)
        if wait_for(lambda: [path[3] for key in KEYS for path in list(client.table.get(key, {}).values())] == wanted, 60):
            return say(f"{event}: the client follows after {time.monotonic() - began:.1f} s") or []
        return [f"{event}: the client does not get the paths of {host}: {pair.old.do('show', 'igp', PES[host])[1]}"]

    found = follows("e1", "at first")
    connect("e1", False)
    found += follows("e2", "the first PE is lost")
    if found:
        return found
    connect("e1", True)
    found += follows("e1", "it returns")
    if not IS_ISIS:
        text = OSPF.format(number=99).replace('interface "igp*"', 'interface "igp1" { type ptp; hello 1; dead 4; cost 500; }; interface "igp*"')
        net.write("core.conf", text)
        net.sh("core", f"birdc -s {net.files}/core.ctl configure")
        found += follows("e2", "its cost rises")
    if found:
        return found
    time.sleep(2)
    updates = client.updates
    for index, host in enumerate(nodes):
        connect(host, False)
        time.sleep(1)
        pair.old.kill(index)
        time.sleep(1)
        pair.old.start(index)
        pair.old.settle()
        connect(host, True)
    found += pair.hand_over()
    for host in nodes:
        connect(host, False)
    time.sleep(1)
    shown = pair.old.do("show", "igp")[1]
    return found + two_clusters.failed(
        the_client_was_sent_updates_for_faults_of_the_nodes=client.updates == updates,
        show_igp_does_not_say_that_costs_are_kept="last costs are kept" in shown,
        a_session_has_ended=not any(peer.ended for peer in [client, *sources]),
    )


main(check, seconds=500)
