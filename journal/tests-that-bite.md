# Tests that bite

A review put seven old bugs back, each of which had its seeds in `sim/tests/failed-seeds.txt`. One failed those
seeds, and four passed every test. Three new bugs passed too: no back-pressure on the feed, a hold timer that runs
while we withhold ACKs, and leases granted with no recent quorum. A seed names a sequence of throws, not a situation. Any change of
timing gives it another story, so it guards its bug for a few commits at most.

## What guards an old bug

| option | |
| --- | --- |
| More seeds | Several of these bugs showed once in 10,000 to 50,000 runs, which is hours of processor time. |
| Find new seeds after each change | The same cost, each time. |
| Unit tests of the line that was mended | Quick, but they go with the code when it is rewritten. |
| **A script that goes straight to the corner** | A second for all of them, under the same checkers. It knows only packets, messages and faults. |

The scripts are in `sim/src/script/stories` for whole nodes, and in `cluster/tests/faults/corners.rs` for the log's
members. Each runs with several timings. A bug that already had a unit test which bites has kept that.

Each bug also has a patch in `sim/teeth/old-bugs`, which takes its fix out and names its test. `put-back.sh` applies them one at
a time, and fails unless that test then fails. It takes some minutes, so `make test` checks only that the patches
still apply. The faults of the simulator itself, which the list of seeds also has, are no bugs of Stratus and have no patch.

Seeing a test fail was worth the trouble. Our first two patches for the deposed owner's reset changed nothing that a peer could
see. And the test for leases shows why none had bitten: a leader that hears no majority resigns before its leases matter.
The rule counts only when answers do arrive, but are old, as for a leader that wakes from a pause.

## Features

Each new feature used to get a range of seeds, so that old seeds kept their stories. They did not keep them anyway, and
the price was that signatures never met a change of rules, nor filters `routed` steering. Now each feature is drawn by a throw of its own
(`sim/src/features.rs`), and `--with` picks the seeds that draw some. A test counts that every feature
is tried at least 20 times with, and without, every other. It failed at once: we had seeded one generator for each feature, and the first throws of
such related generators were so alike that IPv6 never met filters.

## Attacks on real processes

The simulator cannot see resident memory, socket buffers or a kernel's filter. So `poison` and `noisy-neighbour`
[attack real clusters](../docs/lab.md#scenarios). Each part has a cluster of its own, so that one failure hides no other, and its sizes are drawn
from the seed. Witnesses keep a digest of each route, as the attributes come to gigabytes. Against commit 6876ea5, with seed 1:

| part | what failed |
| --- | --- |
| `wide-update` | 15 of 41 sessions timed out. |
| `extended-update` | A node held 934 MiB of 512. |
| `policy-edit` | 43 of 78 sessions timed out, and a node held 1,061 MiB of 1,024 (seed 2). |
| `heavy-churn` | A node held 383 MiB of 256. |
| `bad-attributes` | A client was passed a malformed Prefix-SID. |
| `strangers` | 5 of 33 sessions ended, at 1.5 million packets a second. At 770,000, none did. |
| `strangers-routed` | 1 of 33 sessions ended. |
| `full-shard` | Another peer's prefixes were not advertised within 30 s. |
| `tombstones` | All three slow clients were closed. |
| `forged-syns` | A peer was reset in its handshake. |
| `idle-nodes-lost` | Changes had not arrived after 5 s. |
| `far-standby` | The cluster had not settled after 30 s. |

Three parts passed against that commit at first, and so showed nothing. Large attributes alone pack well into extended messages: the
blow-up needs a route that nearly fills one, which is why that sender has AS numbers of two bytes. A client had to stay slow for half a
minute after the attack, as that is how far the horizon lags. And the flood needed a third of a 32-core machine, so on a small one
`strangers` is too weak to tell.

The kernel that we test on has no `netem`, so `far-standby` delays frames in a thread of the rig.
