#!/usr/bin/env python3
"""Two separate clusters of one, on two machines, each with its socket at the same path, as the package has it. On machine 0 the operator forwards a
loopback port to the API of machine 1, as `ssh -L` does, and names that with `--api`. `show cluster` answers from machine 1, so `peer disable` and
`cluster stop` must act there too, or be refused. CONTROL=1 gives the sockets different paths. HOW=variable has no tunnel: `--api` names a port at which
nothing listens, while STRATUS_SOCKET is set."""

from machines import *

CONTROL, HOW = os.environ.get("CONTROL") == "1", os.environ.get("HOW")
FORWARD = """
import socket, sys, threading
def place(it): return (socket.AF_INET, ("127.0.0.1", int(it))) if it.isdigit() else (socket.AF_UNIX, it)
def pump(a, b):
    while data := a.recv(65536): b.sendall(data)
    b.shutdown(socket.SHUT_WR)
(family, here), (other, there) = map(place, sys.argv[1:])
server = socket.socket(family); server.bind(here); server.listen()
while True:
    a, b = server.accept()[0], socket.socket(other); b.connect(there)
    for pair in (a, b), (b, a): threading.Thread(target=pump, args=pair).start()
"""


def check(site):
    run_folder, pipe = site.path(0, "run"), site.path(1, "tunnel")
    os.mkdir(run_folder)
    sockets = [f"{run_folder}/api{i * CONTROL}.sock" for i in range(2)]
    spawn = lambda i, *words: subprocess.Popen([LAB, "exec", "--node", str(i), "--", *words], stderr=subprocess.DEVNULL, preexec_fn=die_with_parent)
    for i in range(2):
        site.prepare([i], site.text([i]).replace('"198.18.0.1"', f'"198.18.0.{i + 1}"').replace('"2001:db8::1"', f'"2001:db8::{i + 1}"'))
        # Each machine has a /run of its own.
        node = f"mount -t tmpfs run {run_folder} && exec {STRATUS} run --config {site.path(i, 'stratus.toml')} --node n{i} --data-dir {site.path(i, 'data')} --socket {sockets[i]}"
        site.running[i] = spawn(i, "unshare", "-m", "sh", "-c", node)
        assert site.settle(i, whole=False)
    site.running["far"] = spawn(1, sys.executable, "-c", FORWARD, pipe, "7180")
    site.running["near"] = spawn(0, sys.executable, "-c", FORWARD, "17180", pipe)
    time.sleep(1)

    def on_machine_0(*words):
        env = dict(os.environ, **({"STRATUS_SOCKET": sockets[0]} if HOW else {}))
        command = ["nsenter", "-t", str(site.running[0].pid), "-m", "-n", STRATUS, "--api", f"127.0.0.1:{17180 + bool(HOW)}", *words]
        done = subprocess.run(command, capture_output=True, text=True, env=env)
        say("stratus --api ...", *words, "->", done.returncode, (done.stdout + done.stderr).strip().split("\n")[:3])

    on_machine_0("show", "cluster")
    on_machine_0("peer", "disable", "198.19.0.7")
    complaints = ["`peer disable` changed the cluster that was not named"] * ("198.19.0.7" in site.do(0, "config", "show")[1])
    on_machine_0("cluster", "stop", "--force")
    time.sleep(2)
    say("still running:", [i for i in range(2) if site.is_running(i)])
    return complaints + ["`cluster stop` stopped the cluster that was not named"] * (not site.is_running(0))


on_site(check, nodes=2)
