#!/usr/bin/env python3
"""Bug 1823. A peer is refused for its AS, and then resets our further connections, as BIRD does while it waits after an error.
`Last error` must still name the AS. HOW=collision is bug 1824: a connection that loses a collision is no error of a session that is up."""

from asking import *

PEER = "198.19.0.1"


def is_refused(**options):
    try:
        Speaker(PEER, **options)
    except (OSError, AssertionError):
        return True
    return False


def check(lab):
    def error_after(event):
        assert until(lambda: event in cli(lab, 0, "events", "--peer", PEER).stdout, 10)
        shown = fetch(lab, 0, f"/v1/peers/{PEER}")
        say(shown["state"], shown["last_error"], shown["last_error_time_ms"])
        return shown["last_error"]

    def reset_a_connection():
        with socket.create_connection((SERVICE, 179), 5, (PEER, 0)) as connection:
            connection.recv(4096)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))

    whole(lab)
    if os.environ.get("HOW") == "collision":
        session = Speaker(PEER)
        assert is_refused()
        error = error_after("collision")
        assert not session.ended
        return [f"a session that never fell has the last error `{error}`"] * bool(error)
    reset_a_connection()
    if "reset" not in (error_after("reset the connection") or ""):
        return ["a peer that only resets has no last error"]
    assert is_refused(asn=64999)
    error_after("wrong AS")
    reset_a_connection()
    assert until(lambda: cli(lab, 0, "events", "--peer", PEER).stdout.count("reset the connection") == 2, 10)
    error = error_after("wrong AS")
    return [f"the last error is `{error}`"] * ("wrong AS" not in error)


run(check, config(), seconds=90)
