#!/usr/bin/env python3
"""TCP-AO against Linux's own, in a guest: `tcp_ao.py FOLDER`, where the folder has bzImage, gobgp and gobgpd.

Under load, peers of both IP versions roll over through three algorithms, with a node killed at each step and across a hand-over.
Sequence numbers wrap in both directions. A real GoBGP stays up throughout, and each kind of wrong key is named.

STRATUS_SECOND_BIN=PROGRAM, of a release without TCP-AO: the hand-over must be refused, and cost no session.
"""

import base64
import dataclasses
import json
import os
import pathlib
import re
import socket
import struct
import subprocess
import sys
import time
import xmlrpc.client
import xmlrpc.server

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "cases"))

import linux_ao
import machine
from common import LAB, ROUTER, SERVICE, STRATUS, background, wait_for
from linux_ao import Key
from machine import HOST, NETWORK, NETWORK6
from operating import cli, fetch, owner, said
from speakers import SERVICE6, Load, Speaker, run_lab, say, settle, sign

# As the peers have them.
KEYS = {
    1: Key("hunter1", "hmac-sha-1-96", 1, 1),
    2: Key("hunter2", "aes-128-cmac-96", 102, 202, include_options=False),
    3: Key("hunter3", "hmac-sha-256-128", 3, 3),
    4: Key("hunter4", "hmac-sha-256-96", 4, 4),
}
SOURCE, WRAPPING, CALLED, GOBGP, REBOOTING = (f"{NETWORK}{n}" for n in range(1, 6))
CLIENTS = [WRAPPING, f"{NETWORK}6", f"{NETWORK6}7"]
FOLDER, PORT, HOLD_S, BEFORE_WRAP = os.path.abspath(sys.argv[1]), 8000, 30, 1 << 20


def configuration(ids, preferred=None):
    def entry(number):
        key = KEYS[number]
        ids = f"send_id = {key.receive_id}, receive_id = {key.send_id}, include_options = {json.dumps(key.include_options)}"
        return f'key.{number} = {{ password = "{key.password}", algorithm = "{key.algorithm}", {ids} }}\n'

    peers = {f"{NETWORK}0/24": "pes", f"{NETWORK6}/64": "pes", CALLED: "pes", GOBGP: "first"}
    group = f'role = "client"\nhold_time = {HOLD_S}\n'
    return (
        f'{ROUTER}[group.pes]\n{group}key_chain = "pes"\n'
        + f'[group.first]\n{group}passive = true\nkey_chain = "first"\n[key_chain.first]\n{entry(1)}'
        + "".join(f'[[peer]]\naddress = "{address}"\ngroup = "{name}"\n' for address, name in peers.items())
        + f"[key_chain.pes]\npreferred = {preferred or max(ids)}\n"
        + "".join(map(entry, ids))
        + "# The end.\n"
    )


class Operator:
    """What the guest may ask of the lab."""

    def __init__(self, lab):
        self._lab, self._asked, self._output = lab, 0, []

    def peer(self, address):
        return json.dumps(fetch(self._lab, f"/v1/peers/{address}", self._asked) or {})

    def show_peer(self, address):
        self._output.append(said(cli(self._lab, "show", "peer", address, node=self._asked)))
        return self._output[-1]

    def set_keys(self, ids, preferred):
        chain = re.compile(r"\[key_chain.pes\].*# The end", re.DOTALL)
        file, shown = pathlib.Path(self._lab.files, "shown.toml"), cli(self._lab, "config", "show", node=self._asked).stdout
        file.write_text(chain.sub(chain.search(configuration(ids, preferred))[0], shown))
        self._output += [shown, said(cli(self._lab, "config", "apply", file, node=self._asked))]
        return self._output[-1]

    def kill_owner_of(self, address):
        self._dead = owner(self._lab, address)
        self._lab.fault("kill", self._dead)

    def revive(self):
        self._lab.fault("restart", self._dead)
        return settle(self._lab)

    def hand_over(self):
        done = subprocess.run([LAB, "fault", "upgrade"], check=False, capture_output=True, text=True)
        self._asked = 3 if done.returncode == 0 else 0
        return said(done)

    def shows_a_secret(self):
        return bool(self._lab.log("hunter")) or any("hunter" in it for it in self._output)


def on_host(lab):
    for name in "STRATUS_NO_WAIT", "STRATUS_ALLOW_LOSS":
        del os.environ[name]
    os.environ["XDG_STATE_HOME"] = f"{lab.files}/notes"
    machine.attach()
    server = xmlrpc.server.SimpleXMLRPCServer((HOST, PORT), logRequests=False, allow_none=True)
    server.register_instance(Operator(lab))
    background(server.serve_forever)
    flags = ["--guest"] + ["--old"] * (os.environ["STRATUS_SECOND_BIN"] != STRATUS)
    return [] if machine.run(f"{FOLDER}/bzImage", [*sys.argv, *flags], 540) else ["the guest has failed"]


def service_for(address):
    return SERVICE6 if ":" in address else SERVICE


def connect(address, key=KEYS[1], port=0, isn=None, seconds=5):
    sock = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET)
    (linux_ao.add if isinstance(key, Key) else sign)(sock, service_for(address), key)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    if isn:
        linux_ao.next_number(sock, linux_ao.SEND_QUEUE, isn)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    sock.bind((address, port))
    sock.settimeout(seconds)
    sock.connect((service_for(address), 179))
    return sock


def connect_near_wrap(address):
    """Calls until the cluster picks a high ISN. Its first six bits follow from the ports."""
    port = 20_000
    while True:
        sock = connect(address, port=port)
        left = (1 << 32) - linux_ao.next_number(sock, linux_ao.RECEIVE_QUEUE)
        if left < BEFORE_WRAP:
            return sock
        sock.close()
        port += left > 1 << 26


def gobgp(*words):
    done = subprocess.run([f"{FOLDER}/gobgp", *words], check=False, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def start_gobgp():
    subprocess.Popen([f"{FOLDER}/gobgpd", "--api-hosts", "127.0.0.1:50051", "--pprof-disable", "-l", "warn"], stdout=subprocess.DEVNULL)
    secret = pathlib.Path("/run/key")
    secret.write_bytes(base64.b64encode(KEYS[1].password.encode()))
    assert wait_for(lambda: time.sleep(0.2) or socket.socket().connect_ex(("127.0.0.1", 50051)) == 0, 60)
    gobgp("global", "as", "65000", "router-id", GOBGP, "listen-port", "1179", "listen-addresses", GOBGP)
    gobgp("keychain", "add", "c", "--key", f"1,1,hmac-sha-1-96,file:{secret}")
    subprocess.run(["ip", "route", "add", SERVICE, "via", HOST, "src", GOBGP], check=True)
    gobgp("neighbor", "add", SERVICE, "as", "65000", "tcp-ao-keychain", "c", "tcp-ao-send-id", "1")


def in_service(operator):
    def claim(holds, failure):
        failures.extend([] if holds else [failure])

    def session_of(address):
        return json.loads(operator.peer(address)).get("session") or {}

    def each_socket():
        return [(it.socket, service_for(it.address)) for it in load.sources + load.listeners]

    def all_use(number):
        name = f"key {number} of pes, TCP-AO {KEYS[number].algorithm}"
        peers_do = lambda: all(linux_ao.info(sock)[0] == KEYS[number].send_id for sock, _ in each_socket())
        return wait_for(lambda: peers_do() and all(session_of(it).get("key") == name for it in (SOURCE, CALLED, *CLIENTS)), 20)

    def replace_owner_of(address):
        operator.kill_owner_of(address)
        time.sleep(1)
        assert operator.revive()

    def has_wrapped():
        acked_and_received = lambda it: struct.unpack("120xQQ", sockets[it].getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 136))
        return min(acked_and_received(SOURCE)[0], acked_and_received(WRAPPING)[1]) > BEFORE_WRAP

    failures = []
    for number, (key, words) in enumerate([
        (dataclasses.replace(KEYS[1], password="wrong"), "MAC is wrong for KeyID 1;"),
        (dataclasses.replace(KEYS[1], include_options=False), "MAC is wrong for KeyID 1;"),
        (dataclasses.replace(KEYS[1], algorithm="hmac-sha-256-128"), "MAC is wrong for KeyID 1;"),
        (KEYS[2], "KeyID is 102;"),
        (KEYS[1].password, "it has TCP-MD5;"),
    ]):  # fmt: skip
        address = f"{NETWORK}{10 + number}"
        try:
            claim(not connect(address, key, seconds=0.5), f"{key} was accepted")
        except TimeoutError:
            claim(words in operator.show_peer(address), f"{key} was not named: {operator.show_peer(address)}")

    start_gobgp()
    sockets = {WRAPPING: connect_near_wrap(WRAPPING), SOURCE: connect(SOURCE, isn=(1 << 32) - BEFORE_WRAP)}
    listener = socket.create_server((CALLED, 179), backlog=1)
    linux_ao.add(listener, SERVICE, KEYS[1])
    sockets[CALLED] = listener.accept()[0]
    # A late segment of an earlier call from the same port has that call's MAC. No route has been sent yet.
    time.sleep(1)
    strays = linux_ao.info(sockets[WRAPPING])[2]
    load = Load([SOURCE], [CALLED, *CLIENTS], prefixes=50, padding=1000, hold=HOLD_S, connect=lambda it: sockets.get(it) or connect(it))
    load.start()
    claim(all_use(1), "the first key is not named")
    assert wait_for(lambda: session_of(GOBGP).get("state") == "established", 20), operator.show_peer(GOBGP)
    gobgp_since = time.monotonic()
    say("all are up")

    claim("No session is reset" in operator.set_keys([1, 2], 1), "a second key resets somebody")
    replace_owner_of(SOURCE)
    for sock, service in each_socket():
        linux_ao.add(sock, service, KEYS[2])
        linux_ao.ask_for(sock, KEYS[2])
    replace_owner_of(WRAPPING)
    claim("TCP-AO aes-128-cmac-96; the peer signs with key 1" in operator.show_peer(SOURCE), "the two directions are not told apart")
    refusal = operator.set_keys([2], 2)
    claim(refusal.startswith("[exit 1]") and f"{SOURCE} (key 1)" in refusal, f"a key in use was removed: {refusal}")
    operator.set_keys([1, 2], 2)
    replace_owner_of(CLIENTS[2])
    claim(all_use(2), "the second key is not in use")
    for sock, service in each_socket():
        linux_ao.delete(sock, service, KEYS[1])
    replace_owner_of(GOBGP)
    claim("No session is reset" in operator.set_keys([2, 3, 4], 3), "removing an unused key resets somebody")
    say("all have rolled over")

    claim(wait_for(lambda: time.sleep(0.5) or has_wrapped(), 120), "the sequence numbers have not wrapped")
    for address in SOURCE, WRAPPING:
        replace_owner_of(address)
    for sock, service in each_socket():
        linux_ao.add(sock, service, KEYS[3])
    for sock, _ in each_socket()[::2]:
        linux_ao.ask_for(sock, KEYS[3])
    outcome = operator.hand_over()
    say("the hand-over:", outcome.strip().splitlines()[-1:])
    claim(outcome.startswith("[exit 0]") != ("--old" in sys.argv), f"the hand-over went wrong: {outcome}")
    for sock, _ in each_socket():
        linux_ao.ask_for(sock, KEYS[3])
    claim(all_use(3), "the third key is not in use")
    time.sleep(3)
    failures += load.verdict()
    counts = [linux_ao.info(sock)[1:] for sock, _ in each_socket()]
    say(f"right and wrong MACs by Linux: {counts}, with {strays} strays; the longest pause in a client's routes: {load.longest_pause:.2f} s")
    claim(sum(wrong for _, wrong in counts) == strays, "Linux has counted wrong MACs")
    claim(session_of(GOBGP).get("uptime_s", 0) > time.monotonic() - gobgp_since - 2, "GoBGP lost its session")
    claim("Destination: 50, Path: 50" in gobgp("global", "rib", "summary"), "GoBGP lacks routes")

    # A socket that is closed in repair mode sends nothing, as after a power cut.
    rebooting = Speaker(REBOOTING, hold=HOLD_S, connected=connect(REBOOTING, KEYS[4]))
    rebooting.socket.setsockopt(socket.IPPROTO_TCP, linux_ao.REPAIR, 1)
    rebooting.hang_up(reset=True)
    since = time.monotonic()
    for _ in range(3):
        time.sleep(2)
        try:
            again = Speaker(REBOOTING, hold=HOLD_S, connected=connect(REBOOTING, KEYS[4]))
            say(f"{again.address} is back {time.monotonic() - since:.1f} s after its reboot")
            break
        except OSError as error:
            say(error)
    else:
        failures.append("a peer that has rebooted must wait for the hold time")
    claim(not operator.shows_a_secret(), "a secret was shown")
    return failures


if "--guest" not in sys.argv:
    os.environ.setdefault("STRATUS_SECOND_BIN", STRATUS or "")
    run_lab(on_host, configuration([1]))
complaints = in_service(xmlrpc.client.ServerProxy(f"http://{HOST}:{PORT}"))
print(*(f"FAIL: {it}" for it in complaints), sep="\n", flush=True)
os._exit(1 if complaints else 0)
