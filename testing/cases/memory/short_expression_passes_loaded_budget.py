#!/usr/bin/env python3
"""Feeds fill 78% of the share for routes of three nodes with 256 MiB. The operator applies one term whose AS-path expression has 15 characters.
It may be refused; if not, no node may pass its budget. CONTROL=1 counts to 20, not 2000."""

from operating import *


def check(lab):
    share = lambda: max(map(int, re.findall(r"routes:(\d+)%", cli(lab, "show", "cluster").stdout)))
    feeds, keys, idle = [], many(2_000_000), [Speaker(f"198.18.1.{n + 1}", (V4,)) for n in range(40)]
    while (percent := share()) < 78:
        feed, at, step = idle.pop(), 20_000 * len(feeds), 20_000 if percent < 70 else 4000
        feed.send(b"".join(feed.announcement(keys[n : n + 4], tag(n // 4)) for n in range(at, at + step, 4)))
        feeds.append(feed)
        time.sleep(1.2)
    say("peak MiB before:", lab.memory_mib("VmHWM"))
    term = "[[policy.any.term]]\nmatch = { as_path = '(x{1000}){%d}' }\nthen = { local_pref = 90 }\n" % (20 if CONTROL else 2000)
    print(said(cli(lab, "config", "apply", "--force", edited(lab, lambda text: text + term)))[:120])
    peaks = lab.memory_mib("VmHWM")
    say("peak MiB after:", peaks)
    return [f"the nodes took {peaks} MiB of 256"] * (max(peaks) > 256)


run_lab(check, config(rest="[memory]\nbudget_mib = 256\n"), seconds=115)
