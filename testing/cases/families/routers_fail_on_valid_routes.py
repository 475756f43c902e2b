#!/usr/bin/env python3
"""Sends a real router each of `defects.samples()` in turn, with no `software` key. It must fail on just those that the key withholds.

So the key withholds no route without cause. The argument is a value of the key. This check fails once a newer router is installed."""

from defects import *

SOFTWARE = sys.argv[1]


def check(lab):
    router, source, complaints = RealRouter(lab, SOFTWARE), Router("198.19.0.1", FAMILIES), []
    try:
        for it in samples():
            router.revive()
            source.send(it.announcement())
            has_failed = wait_for(lambda: time.sleep(0.05) or not router.session(), 1)
            source.send(it.withdrawal())
            time.sleep(0.3)
            say(result := f"{it.name} {'ends the session' if has_failed else 'does no harm'}")
            complaints += [result] * (has_failed != (SOFTWARE in it.harms))
    finally:
        router.stop()
    return complaints + ["the source lost its session"] * bool(source.ended)


run(check, config(offer(*FAMILIES)), nodes=1, seconds=240)
