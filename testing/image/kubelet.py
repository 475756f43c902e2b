"""Kubernetes' real control plane, and a stand-in for the kubelets and the cluster's DNS.

The stand-in runs each scheduled pod in the unpacked image, as the first process of a PID namespace, and as its specification says:
command, user, capabilities, volumes, probes and grace period. It uses no container runtime, resource limits or seccomp profile.
"""

import base64
import contextlib
import json
import os
import pathlib
import shutil
import signal
import ssl
import subprocess
import time
import urllib.error
import urllib.request

from common import background, proc, wait_for

SERVER, PORT, TOKEN = "192.0.2.1", 6443, "admin"
API = "/api/v1/namespaces/stratus"
CONTROLLERS = "statefulset,disruption,serviceaccount,endpointslice,persistentvolume-binder,garbagecollector"
# A volume follows its Secret so late. A real kubelet takes up to a minute.
SECRET_LAG_S = 3


class ControlPlane:
    def __init__(self, net):
        self.net, self.files = net, pathlib.Path(net.files)
        net.sh(None, f"ip address add {SERVER}/24 dev inner")
        self.authority, key = self.files / "api/apiserver.crt", self.files / "account.key"
        net.sh(None, f"openssl genrsa -out {key} 2048")
        self.start("etcd", f"--data-dir={self.files}/etcd", "--unsafe-no-fsync")
        self.start(
            "kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", f"--cert-dir={self.authority.parent}",
            f"--advertise-address={SERVER}", "--authorization-mode=RBAC", "--service-cluster-ip-range=10.96.0.0/24",
            "--token-auth-file=" + net.write("tokens", f"{TOKEN},admin,0,system:masters\n"),
            f"--service-account-key-file={key}", f"--service-account-signing-key-file={key}", "--service-account-issuer=test",
        )
        os.environ.update(KUBECONFIG=f"{self.files}/kubeconfig", KUBECACHEDIR=f"{self.files}/cache")
        assert wait_for(self.authority.exists, 60), "the API server does not start"
        self.kubectl(f"config set-cluster c --server=https://{SERVER}:{PORT} --certificate-authority={self.authority}")
        self.kubectl(f"config set-credentials u --token={TOKEN}")
        self.kubectl("config set-context c --cluster=c --user=u --namespace=stratus")
        self.kubectl("config use-context c")
        assert wait_for(lambda: net.sh(None, "sleep 0.3; kubectl get --raw /readyz", check=False) == "ok", 60)
        self.tls = ssl.create_default_context(cafile=self.authority)
        common = f"--kubeconfig={os.environ['KUBECONFIG']}", "--leader-elect=false", "--secure-port=0"
        self.start("kube-controller-manager", *common, f"--controllers={CONTROLLERS}")
        self.start("kube-scheduler", *common)

    def start(self, *words):
        with open(self.files / f"{words[0]}.log", "a") as log:
            return subprocess.Popen(words, stdout=log, stderr=log)

    def kubectl(self, words):
        return self.net.sh(None, f"kubectl {words}")

    def call(self, method, path, body=None):
        """Returns the status and the answer."""
        kind = "merge-patch+json" if method == "PATCH" else "json"
        headers = {"Authorization": f"Bearer {TOKEN}", "Content-Type": f"application/{kind}"}
        request = urllib.request.Request(f"https://{SERVER}:{PORT}{path}", body and json.dumps(body).encode(), headers, method=method)
        try:
            with urllib.request.urlopen(request, context=self.tls, timeout=20) as answer:
                return answer.status, json.load(answer)
        except urllib.error.HTTPError as refusal:
            return refusal.code, json.load(refusal)

    def get(self, path):
        return self.call("GET", path)[1]

    def add_host(self, name):
        """A Node, which is never ready, as before its network has routes. It comes with a volume that any host can mount."""
        room = {"cpu": "8", "memory": "16Gi", "pods": "10"}
        self.call("POST", "/api/v1/nodes", {"metadata": {"name": name}, "status": {"capacity": room}})
        volume = {"capacity": {"storage": "1Gi"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/unused"}}
        self.call("POST", "/api/v1/persistentvolumes", {"metadata": {"name": name}, "spec": volume})


class Pod:
    def __init__(self, kubelet, pod):
        self.kubelet, self.plane, self.spec = kubelet, kubelet.plane, pod["spec"]
        self.name, self.uid, self.host = pod["metadata"]["name"], pod["metadata"]["uid"], self.spec["nodeName"]
        [self.container] = self.spec["containers"]
        self.folder = self.plane.files / self.uid
        self.process, self.is_ready, self.kill_at, self.synced_at = None, None, None, 0
        self.starts, self.has_started, self.failed_probes = 0, False, 0

    def fill(self, volume):
        """Returns the folder of a volume, and brings a Secret's up to date."""
        claim = volume.get("persistentVolumeClaim")
        folder = self.plane.files / claim["claimName"] if claim else self.folder / volume["name"]
        files, mode = {}, 0o644
        if secret := volume.get("secret"):
            data = self.plane.get(f"{API}/secrets/{secret['secretName']}").get("data", {})
            files, mode = {key: base64.b64decode(value) for key, value in data.items()}, secret["defaultMode"]
        elif "projected" in volume:
            path = f"{API}/serviceaccounts/{self.spec['serviceAccountName']}/token"
            token = self.plane.call("POST", path, {"spec": {}})[1]["status"]["token"]
            files = {"token": token.encode(), "ca.crt": self.plane.authority.read_bytes(), "namespace": b"stratus"}
        group = self.spec["securityContext"]["fsGroup"]
        folder.mkdir(parents=True, exist_ok=True)
        os.chown(folder, 0, group)
        folder.chmod(0o2775)
        for name, content in files.items():
            fresh = folder / ".new"
            fresh.write_bytes(content)
            fresh.chmod(mode)
            fresh.rename(folder / name)
        for path in folder.iterdir() if secret else []:
            if path.name not in files:
                path.unlink()
        return folder

    def start(self):
        folders = {volume["name"]: self.fill(volume) for volume in self.spec["volumes"]}
        binds = [(folders[it["name"]], it["mountPath"], it.get("readOnly")) for it in self.container["volumeMounts"]]
        assert self.spec["hostNetwork"] and self.spec["dnsPolicy"] == "ClusterFirstWithHostNet"
        binds.append((self.plane.net.write("resolv.conf", f"nameserver {SERVER}\noptions ndots:5\n"), "/etc/resolv.conf", True))
        root, script = self.kubelet.image, []
        for source, path, is_read_only in binds:
            target = root / path.replace("/var/run/", "/run/").lstrip("/")
            if not target.exists():
                target.mkdir(parents=True, exist_ok=True)
            script.append(f"mount --bind -o {'ro' if is_read_only else 'rw'} {source} {target}")
        access = "ro" if self.container["securityContext"]["readOnlyRootFilesystem"] else "rw"
        script = [f"mount --bind -o {access} {root} {root}", f"mount -t proc proc {root}/proc", *script, f'exec chroot {root} "$@"']
        namespaces = ["unshare", "--mount", "--pid", "--fork", "--kill-child", "sh", "-ec", "\n".join(script), "sh"]
        self.starts, self.has_started, self.failed_probes = self.starts + 1, False, 0
        self.process = self.plane.net.spawn(self.host, self.name, *namespaces, *self.as_user(), *self.container["command"])

    def as_user(self):
        """The words before a command that give it the container's user, capabilities and variables."""
        user, rights = self.spec["securityContext"], self.container["securityContext"]
        [variable] = self.container["env"]
        assert variable["valueFrom"]["fieldRef"]["fieldPath"] == "metadata.name" and rights["capabilities"]["drop"] == ["ALL"]
        return [
            "setpriv", f"--reuid={user['runAsUser']}", f"--regid={user['runAsGroup']}", "--clear-groups",
            "--bounding-set=-all" + "".join(f",+{name.lower()}" for name in rights["capabilities"]["add"]),
            *["--no-new-privs"] * (not rights["allowPrivilegeEscalation"]),
            "env", "-i", "PATH=/usr/bin", f"KUBERNETES_SERVICE_HOST={SERVER}", f"KUBERNETES_SERVICE_PORT={PORT}", f"{variable['name']}={self.name}",
        ]

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def first_process(self):
        """Its id outside the container, or an empty string."""
        return proc(self.process.pid, f"task/{self.process.pid}/children").strip() if self.is_running() else ""

    def signal(self, name):
        if pid := self.first_process():
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(pid), signal.Signals[f"SIG{name}"])

    def run(self, *words):
        """As `kubectl exec`."""
        inside = ["nsenter", f"--target={self.first_process()}", "--mount", "--pid", "--net", "--root", "--wd", *self.as_user(), *words]
        return subprocess.run(inside, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False)

    def passes(self, probe):
        probe = self.container[probe]
        url = "http://{host}:{port}{path}".format(**probe["httpGet"])
        return self.plane.net.sh(self.host, f"curl -sf -m {probe['timeoutSeconds']} -o /dev/null {url} || echo no") == ""

    def follow(self, pod):
        """One turn. Returns whether the pod is still there."""
        grace_s = pod["metadata"].get("deletionGracePeriodSeconds")
        if grace_s is not None and not self.is_running():
            self.kubelet.exits.append(self.process and self.process.returncode)
            self.plane.call("DELETE", f"{API}/pods/{self.name}", {"gracePeriodSeconds": 0, "preconditions": {"uid": self.uid}})
            return False
        if grace_s is not None and self.kill_at is None:
            self.kill_at = time.monotonic() + grace_s
            self.signal("TERM")
        elif self.kill_at and time.monotonic() > self.kill_at:
            self.signal("KILL")
        elif not self.is_running() and self.kubelet.has_power:
            self.report(False)
            self.start()
        if time.monotonic() > self.synced_at + SECRET_LAG_S:
            self.synced_at = time.monotonic()
            for volume in self.spec["volumes"]:
                if "secret" in volume:
                    self.fill(volume)
        if self.has_started and self.is_running() and grace_s is None:
            self.failed_probes = 0 if self.passes("livenessProbe") else self.failed_probes + 1
            if self.failed_probes >= self.container["livenessProbe"]["failureThreshold"]:
                self.signal("KILL")
        self.has_started = self.is_running() and (self.has_started or self.passes("startupProbe"))
        self.report(self.has_started and self.passes("readinessProbe"))
        return True

    def report(self, is_ready):
        if is_ready != self.is_ready:
            ip, now = self.kubelet.hosts[self.host], time.strftime("%FT%TZ", time.gmtime())
            ready = {"type": "Ready", "status": str(is_ready), "lastTransitionTime": now}
            status = {"phase": "Running", "podIP": ip, "podIPs": [{"ip": ip}], "conditions": [ready]}
            self.plane.call("PATCH", f"{API}/pods/{self.name}/status", {"status": status})
            self.is_ready = is_ready


class Kubelet:
    """For all `hosts`, which are the addresses of network namespaces, by name."""

    def __init__(self, plane, image, hosts):
        self.plane, self.image, self.hosts = plane, image, hosts
        self.pods, self.exits, self.has_power = {}, [], True
        self.records = pathlib.Path(plane.net.write("records", ""))
        self.dns = plane.start(
            "dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--no-resolv", "--no-hosts", "--local=/#/", f"--addn-hosts={self.records}"
        )
        for name in hosts:
            plane.add_host(name)
        background(self.watch)

    def watch(self):
        seen = set()
        while True:
            for pod in self.plane.get(f"{API}/pods")["items"]:
                if pod["spec"].get("nodeName") and pod["metadata"]["uid"] not in seen:
                    seen.add(pod["metadata"]["uid"])
                    self.pods[pod["metadata"]["name"]] = Pod(self, pod)
                    background(self.keep, self.pods[pod["metadata"]["name"]])
            self.publish_names()
            time.sleep(0.5)

    def keep(self, pod):
        while pod.follow(self.plane.get(f"{API}/pods/{pod.name}")):
            time.sleep(0.5)

    def publish_names(self):
        lines = sorted(
            f"{endpoint['addresses'][0]} {endpoint['hostname']}.{part['metadata']['labels']['kubernetes.io/service-name']}.stratus.svc.cluster.local\n"
            for part in self.plane.get("/apis/discovery.k8s.io/v1/namespaces/stratus/endpointslices")["items"]
            for endpoint in part["endpoints"] or []
            if endpoint["conditions"]["ready"]
        )
        if "".join(lines) != self.records.read_text():
            self.records.write_text("".join(lines))
            self.dns.send_signal(signal.SIGHUP)

    def cut_power(self, lost_disks=()):
        """Kills every container, and starts them again, some with an empty volume."""
        self.has_power = False
        time.sleep(1)
        for pod in self.pods.values():
            pod.signal("KILL")
        assert wait_for(lambda: not any(pod.is_running() or pod.is_ready for pod in self.pods.values()), 20)
        for name in lost_disks:
            self.wipe(name)
        self.has_power = True

    def wipe(self, name):
        shutil.rmtree(self.plane.files / f"data-{name}")
