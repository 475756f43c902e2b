#!/usr/bin/env python3
"""Installs the image as docs/kubernetes.md says, and takes pods, disks and DNS away while two BIRDs peer with it.

`make image` builds the image first. Everything runs in namespaces of its own. KEEP_LOGS=DIR keeps the logs.
"""

import json
import os
import pathlib
import re
import shutil
import signal
import sys
import time

ROOT = pathlib.Path(__file__).resolve().parents[2]
IMAGE = ROOT / "target/image/root"
sys.path.insert(0, str(ROOT / "testing/cases/lib"))
os.environ["STRATUS_BIN"] = str(IMAGE / "usr/bin/stratus")

from common import wait_for
from kubelet import API, ControlPlane, Kubelet
from speakers import say
from wiring import main

HOSTS = {f"h{n}": f"192.0.2.{10 + n}" for n in range(4)}
PODS = [f"stratus-{n}" for n in range(3)]
BIRD = """router id {address};
protocol device {{}}
protocol static pods {{ ipv4; route 10.244.{number}.0/24 blackhole; }}
protocol bgp stratus {{
    local {address} as 64512; neighbor 198.18.0.1 as 64512; password "your-md5-key";
    connect delay time 1; connect retry time 1; error wait time 1, 1;
    ipv4 {{ import all; export all; }};
}}
"""


def wire(net):
    """The hosts forward, as Kubernetes needs, but not from the peer segment, on which they have no address."""
    net.switch("inner")
    net.switch("seg")
    net.host("r", routes=True)
    net.plug("r", "eth0", "inner", "192.0.2.254/24")
    net.plug("r", "eth1", "seg", "198.18.0.254/24")
    for host, address in HOSTS.items():
        net.host(host, routes=True)
        net.plug(host, "eth0", "inner", f"{address}/24")
        net.plug(host, "eth1", "seg")
        net.sh(host, "ip route add default via 192.0.2.254; sysctl net.ipv4.conf.eth1.forwarding=0")


class Site:
    def __init__(self, net):
        wire(net)
        self.net, self.plane = net, ControlPlane(net)
        self.kubelet = Kubelet(self.plane, IMAGE, HOSTS)
        self.pods, self.folder = self.kubelet.pods, pathlib.Path(net.files) / "admin"
        shutil.copytree(ROOT / "packaging/kubernetes", self.folder)
        self.birds, self.connections = ["h0", "h3"], None

    def follow_guide(self, heading):
        """Runs the first block of commands under that heading."""
        guide = (ROOT / "docs/kubernetes.md").read_text().split(f"# {heading}\n")[1]
        commands = re.search(r"```console\n(.*?)```", guide, re.DOTALL)[1].replace("HOST...", " ".join(HOSTS))
        said = self.net.sh(None, f"cd {self.folder}; stratus() {{ $STRATUS_BIN \"$@\"; }}\n{commands}")
        assert "Warning" not in said, said

    def ask(self, *words):
        """The answer of any pod, or None."""
        answers = (pod.run("stratus", "--json", *words) for pod in list(self.pods.values()))
        return next((json.loads(it.stdout) for it in answers if it.returncode == 0), None)

    def cluster(self):
        return (self.ask("show", "cluster") or {}).get("cluster")

    def settle(self, without=()):
        """Waits for three ready pods, none of them among `without`, and a whole cluster. Returns its id."""
        def is_whole():
            time.sleep(0.3)
            if [pod.is_ready and pod not in without for pod in list(self.pods.values())] != [True] * 3:
                return False
            cluster = self.cluster()
            return cluster and cluster["settled"] and not cluster["degraded"]

        assert wait_for(is_whole, 120), f"the cluster is not whole: {self.cluster()}"
        return self.cluster()["id"]

    def start_birds(self):
        for host in self.birds:
            file = self.net.write(f"{host}.conf", BIRD.format(address=HOSTS[host], number=host[1]))
            self.net.spawn(host, host, "bird", "-f", "-c", file, "-s", f"{self.net.files}/{host}.ctl")

    def birdc(self, host, words):
        return self.net.sh(host, f"birdc -s {self.net.files}/{host}.ctl {words}", check=False)

    def reflects(self):
        """Has each BIRD withdraw and announce its route to the other. Returns their TCP connections."""
        for source, client in self.birds, self.birds[::-1]:
            for verb, is_expected in ("disable", False), ("enable", True):
                self.birdc(source, f"{verb} pods")

                def has_followed(client=client, source=source, is_expected=is_expected):
                    return (f"10.244.{source[1]}.0/24" in self.birdc(client, "show route protocol stratus")) == is_expected

                assert wait_for(has_followed, 60), f"{client} has missed `{verb}` on {source}"
        return [self.net.sh(host, "ss -Htn state established dst 198.18.0.1").split()[2:] for host in self.birds]

    def require(self, claim, without=(), keeps_sessions=True):
        """The same cluster is whole again, with the same configuration."""
        assert (self.settle(without), self.ask("config", "history")) == (self.id, self.history), f"not the same cluster: {claim}"
        before, self.connections = self.connections, self.reflects()
        assert before == self.connections or not keeps_sessions, f"a session has ended: {claim}"
        say(claim)

    def evict(self, name):
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
        return self.plane.call("POST", f"{API}/pods/{name}/eviction", eviction)[0]

    def require_no_cluster(self, claim, disks=0):
        assert not wait_for(lambda: time.sleep(0.5) or self.cluster(), 15), f"a second cluster has formed: {claim}"
        assert all(pod.is_running() and not pod.is_ready for pod in self.pods.values()), claim
        assert len(list(pathlib.Path(self.net.files).glob("data-*/state"))) == disks, f"a pod has created a cluster: {claim}"
        say(claim)


def install(site):
    site.follow_guide("Installing")
    site.id = site.settle()
    site.start_birds()
    site.connections = site.reflects()
    doctor = site.pods[PODS[1]].run("stratus", "doctor").stdout
    # A namespace cannot raise the machine's socket buffers.
    assert "has moved to it" in doctor and not re.findall(r"FAILED(?!.*mem_max)", doctor), doctor
    with open(site.folder / "stratus.toml", "a") as file:
        file.write('\n[[peer]]\naddress = "203.0.113.0/24"\ngroup = "hosts"\n')
    site.plane.kubectl(f"create secret generic stratus-config --from-file {site.folder}/stratus.toml --from-file {site.folder}/hosts.key"
                       " --dry-run=client -o yaml | kubectl replace -f -")
    pod = site.pods[PODS[0]]
    assert wait_for(lambda: "203.0.113" in pod.run("cat", "/etc/stratus/stratus.toml").stdout, 20)
    applied = pod.run("stratus", "config", "apply", "/etc/stratus/stratus.toml")
    assert "Version 2 is in force" in applied.stdout, applied
    site.history = site.ask("config", "history")
    site.require("the cluster has formed, and takes a change")


def lose_pods(site):
    for name in PODS:
        pod, starts = site.pods[name], site.pods[name].starts
        pod.signal("KILL")
        assert wait_for(lambda pod=pod, starts=starts: pod.starts > starts, 20)
        site.require(f"{name} was killed")

    pod, starts = site.pods[PODS[1]], site.pods[PODS[1]].starts
    pod.signal("STOP")
    assert wait_for(lambda: pod.starts > starts, 40), "the liveness probe has not noticed a frozen node"
    site.require("a frozen node was restarted")

    founder = site.pods[PODS[0]]
    site.plane.kubectl(f"label node {founder.host} stratus-")
    site.kubelet.has_power = False
    assert wait_for(lambda: site.evict(PODS[0]) == 201, 10), "the budget allows no eviction"
    assert wait_for(lambda: site.pods[PODS[0]] is not founder, 60)
    assert site.evict(PODS[1]) == 429, "the budget allows a second eviction"
    site.kubelet.wipe(PODS[0])
    site.kubelet.has_power = True
    site.require("the founder was evicted, and is on another host with an empty disk", [founder])
    assert site.pods[PODS[0]].host != founder.host

    for claim, words in ("every pod was updated", "rollout restart statefulset stratus"), ("all pods were deleted at once", "delete pods --all --wait=false"):
        before = list(site.pods.values())
        site.plane.kubectl(words)
        site.require(claim, before)
    assert site.kubelet.exits == [0] * 7 and len(site.net.log(r"\bdrained .stratus")) == 7, "a pod has stopped undrained"


def lose_everything(site):
    site.kubelet.dns.send_signal(signal.SIGSTOP)
    site.kubelet.cut_power()
    site.require("the cluster has started without DNS", keeps_sessions=False)
    site.kubelet.dns.send_signal(signal.SIGCONT)

    site.kubelet.cut_power(PODS[:1])
    site.require("the cluster has started without the founder's disk", keeps_sessions=False)

    site.kubelet.cut_power(PODS[1:])
    site.require_no_cluster("with one disk, the pods wait", disks=1)
    site.follow_guide("Restoring")
    lost_id, site.id = site.id, site.settle()
    assert site.id != lost_id and "203.0.113" in site.pods[PODS[2]].run("stratus", "config", "show").stdout
    site.reflects()
    say("the operator has restored the cluster from that disk")

    site.kubelet.cut_power(PODS)
    site.plane.kubectl(f"apply -f {site.folder}/stratus.yaml")
    site.require_no_cluster("with no disk, the pods wait")
    site.plane.kubectl("delete secret stratus-id")
    site.kubelet.cut_power()
    site.require_no_cluster("with no disk and no id, they wait too")

    site.plane.kubectl("create secret generic stratus-id --from-literal founder=stratus-1")
    assert site.settle() != site.id
    site.reflects()
    say("the operator has created a new cluster")


def uninstall(site):
    def running():
        return [pod for pod in site.pods.values() if pod.is_running()]

    connections = site.reflects()
    site.plane.kubectl("delete statefulset stratus")
    assert wait_for(lambda: len(running()) == 2, 60), "no pod has stopped"
    assert not wait_for(lambda: len(running()) < 2, 10) and site.reflects() == connections, "a pod that was needed has stopped"
    running()[0].run("stratus", "cluster", "stop", "--force")
    assert wait_for(lambda: not site.plane.get(f"{API}/pods")["items"], 60), "pods are left"
    say("the last two pods have served until `cluster stop`")


def check(net):
    site = Site(net)
    try:
        for step in install, lose_pods, lose_everything, uninstall:
            step(site)
    except AssertionError as failure:
        print(*net.log(r"\[stratus-\d.log")[-40:], sep="\n")
        return [repr(failure)]
    return []


main(check, 900)
