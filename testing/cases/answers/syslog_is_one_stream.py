#!/usr/bin/env python3
"""rsyslog gets every event under one number, through the deaths of leaders and its own restart. Its number names no bug.

It listens on the loopback of the script's own namespace, on TCP and on UDP, while a peer flaps with a new message each time.
"""

import collections
import contextlib

from access import *

SERVERS = '[[syslog]]\naddress = "127.0.0.1:5140"\n[[syslog]]\naddress = "127.0.0.1:5141"\ntransport = "udp"\nfacility = "local7"\n'
RSYSLOG = """module(load="imtcp") module(load="imudp")
input(type="imtcp" address="127.0.0.1" port="5140") input(type="imudp" address="127.0.0.1" port="5141")
template(name="line" type="string" string="%inputname% %pri-text% %hostname% %app-name% %structured-data% %msg%\\n")
*.* action(type="omfile" file="FOLDER/syslog" template="line")
"""


class Scene:
    def __init__(self):
        self.cluster, self.flaps = Cluster(), 0
        self.folder = self.cluster.folder
        write(f"{self.folder}/rsyslog.conf", RSYSLOG.replace("FOLDER", self.folder))
        write(f"{self.folder}/syslog", "")
        self.start_server()
        self.cluster.found(text(rest=SERVERS))

    def start_server(self):
        self.server = subprocess.Popen(["rsyslogd", "-n", "-f", f"{self.folder}/rsyslog.conf", "-i", f"{self.folder}/rsyslog.pid"])
        time.sleep(1)

    def ask(self, *words):
        node = next(name for name, it in self.cluster.running.items() if it.poll() is None)
        return self.cluster.do("--json", *words, node=node, quiet=True)[1]

    def flap(self, times):
        for _ in range(times):
            self.flaps += 1
            with contextlib.suppress(OSError, AssertionError):
                peer, note = Speaker(f"198.19.0.{1 + self.flaps % 20}", [V4]), f"flap {self.flaps}".encode()
                time.sleep(0.05)
                peer.send(message(3, bytes([6, 2, len(note)]) + note))
                time.sleep(0.05)
                peer.hang_up()

    def stream(self, name):
        """Each number's lines."""
        found = {}
        for priority, sequence, number, words in re.findall(rf'(?m)^{name} (\S+) 198.18.0.1 stratus \[meta sequenceId="(\d+)"\] #(\d+) (.*)', read(f"{self.folder}/syslog")):
            assert sequence == number
            found.setdefault(int(number), []).append((priority, words))
        return found

    def complaints(self, name):
        events = [json.loads(it) for it in self.ask("events").splitlines()]
        due = collections.Counter((f"{it['peer']} on {it['node']}: " if it["peer"] else "") + it["text"] for it in events if "not listed" not in it["text"])
        stream = self.stream(name)
        got = collections.Counter(lines[0][1] for lines in stream.values())
        found = [f"number {number} means {lines}" for number, lines in stream.items() if len(set(lines)) > 1]
        found += [f"the numbers {sorted(stream)} have a gap"] * (sorted(stream) != list(range(1, len(stream) + 1)))
        found += [f"{words} has {count} numbers" for words, count in got.items() if "flap" in words and count > 1]
        return [f"{name}: {it}" for it in found + [f"{words} is missing" for words in due - got]]

    def judge(self, when, *names):
        wait_for(lambda: not time.sleep(0.3) and not any(map(self.complaints, names)), 20)
        stream = self.stream("imtcp")
        say(f"{when}: {len(stream)} numbers in {sum(map(len, stream.values()))} messages")
        return [f"{when}: {it}" for name in names for it in self.complaints(name)]

    def leader(self):
        return json.loads(self.ask("show", "cluster"))["cluster"]["leader"]


def check():
    scene = Scene()
    scene.flap(3)
    found = scene.judge("at first", "imtcp", "imudp")
    for number in signal.SIGKILL, signal.SIGSTOP, signal.SIGKILL:
        leader, flapping = scene.leader(), background(scene.flap, 12)
        time.sleep(0.6)
        scene.cluster.running[leader].send_signal(number)
        flapping.join()
        time.sleep(2)
        if number == signal.SIGSTOP:
            scene.cluster.running[leader].send_signal(signal.SIGCONT)
        else:
            scene.cluster.running[leader].wait()
            found += scene.judge(f"without {leader}", "imtcp", "imudp")
            scene.cluster.start(leader)
        scene.cluster.wait(leader)
        found += scene.judge(f"with {leader} again", "imtcp", "imudp")
    scene.server.terminate()
    scene.server.wait()
    scene.flap(5)
    time.sleep(1)
    scene.cluster.stop(scene.leader(), signal.SIGKILL)
    time.sleep(2)
    scene.start_server()
    found += scene.judge("after the server's restart", "imtcp")
    lines = read(f"{scene.folder}/syslog")
    print("\n".join(it for it in lines.splitlines()[-40:] if it.startswith("imtcp")))
    due = r"daemon\.warning .*session ended.*flap", r"daemon\.notice .*session established", r"daemon\.err .*n\d is down", r"local7\.notice .* leads"
    return found + [f"no line is like {it}" for it in due if not re.search(it, lines)]


if not shutil.which("rsyslogd", path=os.environ["PATH"] + ":/usr/sbin"):
    print("this needs rsyslogd", file=sys.stderr)
    sys.exit(2)
main(check, 280)
