#!/usr/bin/env python3
"""Bugs 1940 and 1941. An edited copy of `config show` may remove another's peer, unless that came after the copy.
A job that names its file may do so from any path, and two jobs at one path are told apart by their names."""

from asking import *

PEER = '\n[[peer]]\naddress = "198.18.2.1"\ngroup = "clients"\n'


def check(lab):
    os.environ["XDG_STATE_HOME"] = f"{lab.files}/notes"
    found = []

    def applies(path, text, name=""):
        os.environ["STRATUS_FILE_NAME"] = name
        file = edited(lab, lambda _: text, path)
        for verb in "diff", "apply":
            say(said(done := cli(lab, 0, "config", verb, file)))
        return not done.returncode

    def show_into(path):
        with open(f"{lab.files}/{path}", "w+") as file:
            subprocess.run([STRATUS, "--socket", f"{lab.files}/n1.sock", "config", "show"], stdout=file, check=True)
            file.seek(0)
            return file.read()

    def expect(what, holds):
        found.extend([what] * (not holds))

    whole(lab)
    plain = show_into("early.toml")
    assert applies("job.toml", plain + PEER)
    expect("a copy from before the peer came deleted it", not applies("early.toml", plain))
    assert show_into("backup.toml") == plain + PEER
    expect("a backup excused the master file", not applies("master.toml", plain))
    expect("an edited copy is refused", applies("copy.toml", show_into("copy.toml").replace(PEER, "")))

    assert applies("run-1.toml", plain + PEER.replace("2.1", "2.2"), "pipeline") or found
    expect("a job cannot undo its own change from another path", applies("run-2.toml", plain, "pipeline"))
    assert applies("same.toml", plain + PEER.replace("2.1", "2.3"), "job") or found
    os.remove(f"{lab.files}/same.toml.version")
    expect("a job deleted the peer of another at its path", not applies("same.toml", plain, "pipeline"))
    return found


run(check, config(), seconds=120)
