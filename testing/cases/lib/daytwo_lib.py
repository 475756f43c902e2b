"""What the cases about drains, own routes and receipts share: commands with their default settings, and routers."""

from pathlib import Path

from operating import *

for name in "STRATUS_NO_WAIT", "STRATUS_ALLOW_LOSS":
    os.environ.pop(name, None)
HOW = ENV("HOW")
BLACKHOLE = "--next-hop", "192.0.2.1", "--community", "blackhole"
SHUTDOWN = b"\xff\xff\0\0"


def attempt(lab, *words, node=0, author=None, timeout=150):
    """One command. Each author has an account's notes of its own."""
    env = dict(os.environ, XDG_STATE_HOME=f"{lab.files}/notes-{author}")
    env.pop("SUDO_USER", None)
    env.pop("USER", None)
    if author:
        env["STRATUS_AUTHOR"] = author
    command = [STRATUS, "--socket", f"{lab.files}/n{node}.sock", *map(str, words)]
    return subprocess.run(command, capture_output=True, text=True, timeout=timeout, env=env)


def do(lab, *words, quiet=False, **options):
    done = attempt(lab, *words, **options)
    if not quiet:
        say("$", *words, "\n        " + said(done).replace("\n", "\n        "))
    assert not done.returncode, said(done)
    return done.stdout


def tried(lab, *words, **options):
    done = attempt(lab, *words, **options)
    say("$", *words, "\n        " + said(done).replace("\n", "\n        "))
    return done


def ask(lab, *words, **options):
    return json.loads(do(lab, "--json", *words, quiet=True, **options))


def show_into(lab, name, author=None):
    """`config show >FILE`, as the manual advises."""
    path = f"{lab.files}/{name}"
    env = dict(os.environ, XDG_STATE_HOME=f"{lab.files}/notes-{author}")
    with open(path, "w") as file:
        subprocess.run([STRATUS, "--socket", f"{lab.files}/n0.sock", "config", "show"], stdout=file, env=env, check=True)
    return path


def rewrite(path, edit):
    text = Path(path).read_text()
    assert edit(text) != text, "the edit changes nothing"
    with open(path, "w") as file:
        file.write(edit(text))


def fill_the_table():
    """Two further sources, so that one prefix is a small part of what any peer holds."""
    for n in 0, 1:
        source = Speaker(f"198.19.0.{101 + n}")
        source.send(source.announcement([(V4, bytes([24, 40 + n, k, 0])) for k in range(200)]))


def communities(*values):
    return attribute(0xC0, 8, b"".join(struct.pack("!HH", *it) for it in values))


def target(n):
    return attribute(0xC0, 16, struct.pack("!HHI", 2, 65000, n))


def is_drained(found):
    field = found.get(8, b"")
    return any(field[n : n + 4] == SHUTDOWN for n in range(0, len(field), 4))


def hops(client, *keys):
    """The next hops of the paths that a client holds to these routes."""
    return sorted(socket.inet_ntoa(it[3][-4:]) for key in keys for it in list(client.table.get(key, {}).values()))
