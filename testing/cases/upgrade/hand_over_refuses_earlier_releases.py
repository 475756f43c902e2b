#!/usr/bin/env python3
"""A hand-over from a release before 0.3.0, which STRATUS_SECOND_BIN names, is refused with the way to go, and ends no session."""

import os
import sys

import speakers
import wiring
from upgrade import begin_with, pair_of

begin_with(os.path.abspath(os.environ.get("STRATUS_SECOND_BIN") or sys.exit(2)))


def check(net):
    pair = pair_of(net, deferral_time=1)
    pair.start()
    peer = net.peer("198.19.0.1", [speakers.V4])
    refusal = pair.hand_over()
    claims = {
        f"it is not refused with the way to go: {refusal}": refusal and "by way of release 0.3.0" in refusal[0],
        "the session has ended": not peer.ended,
    }
    return [failure for failure, holds in claims.items() if not holds]


wiring.main(check)
