# The promises, checked from outside

The lab and the simulator were written by those who wrote Stratus, and can share its blind spots. So
[`audit/`](../audit) was written from the RFCs, the requirements and `docs/` alone, without sight of any
source. It has its own peers on kernel TCP, its own best-path reference and its own judge, and uses only
`stratus-lab up`, `exec`, `fault` and `down`, and `stratus` commands. `audit/run` takes eight minutes, and over 10 GB
of memory for `door`. That part, `settled`, `rivals` and `limit` came later, with sight of the rig and of the
tests but not of the reflector; `rest` came after a reading of its changes.

Its peers record each message, when each UPDATE was TCP-ACKed, and every segment with the node that sent it.
Eight sources, client and eBGP, keep 50,000 prefixes of both families changing unevenly, about 2,000 a second.
The hold time is 9 s.

## What is promised, and the result

The tables below are from one run of the whole check at commit `5623545`. **Everything that it checks held.**
After three more fixes, to the election and to `settled`, it was run once more at `81bb41e`, one part after another,
on a virtual machine with 8 cores and 32 GiB. All 16 parts passed, and the slowest of the 95 comparisons of tables
took 7.9 s. One of those fixes could leave a cluster with no leader if a link was cut as well, which this check had not caught.
After that was mended it was run once at `e64eac4`, in the same way: all 16 parts passed, and the slowest comparison took 7.8 s.

| promise | how it was tried | part |
| --- | --- | --- |
| P1: no session ends; one unbroken stream; resent bytes are the same; no UPDATE with quiet input | Owners and the leader killed, crashed, paused for 0.25, 0.4 and 10 s, and restarted plainly, wiped, stale and by SIGTERM: under churn, with tables flowing both ways, with a stalled and a trickling client, and with no input | `three`, `five`, `sixteen` |
| P1 for two deaths at once, on five nodes or more | The leader and an owner together | `five`, `sixteen` |
| P1 for a half-dead node, one that fails again before it has recovered, and `routed` steering | Four kinds of cut link; faults at random times | `half-dead`, `storm`, `routed` |
| P1 to P5 with one door | 150 listeners and eight times the churn. The door's holder, the leader and the busiest source's owner are each killed, paused and cut off; then the holder and the leader die together, and return with corrupt disks | `door` |
| P1 after a long silence | Deaths, a pause and a cut, each after 13 s with no input | `rest` |
| `settled` can be trusted | Twelve times, one copy of the busiest session is paused, cut off, unplugged or killed. The other two die at the first `settled`, about 0.1 s later | `settled` |
| Too few nodes found no rival; adding and removing nodes ends no session | Five shrink to two, are refused one, and grow again. Three of five, two of three and one of two wake with the files and disks of those times, cut off for 12 s | `rivals` |
| P2: what was ACKed is kept, and leaves no gap (I8) | A kill after the ACK of half a message; a withdrawal the instant that another source's route is ACKed; winners withdrawn until none is left | `three`, `five`, `sixteen` |
| P3: the right tables within 30 s | Every client, prefix and attribute, at 95 quiet moments; the slowest took 9.0 s | all of the above |
| P4: nothing steps back, and one order explains all clients | Every advertisement, also from one session to the next, and while majorities die | all of the above |
| P5: a minority says nothing new; the majority converges; all is well after the heal | 1\|2, 2\|3 and 7\|9 with the leader cut off, and cuts that leave no majority | `three`, `five`, `sixteen` |
| RFC 4271, 4456, 4760, 6793 and 1997, with odd peers and routes | 2-byte AS, no capabilities, hold times 0 and 3, single bytes, tiny buffers, reboots, full and outgrown messages, refresh in mid-table, 600 peers at once | `odd`: 23 probes |
| Long messages, enhanced refresh, graceful restart, ADD-PATH | Each through its owner's death | `ext`: 5 |
| TCP-MD5, GTSM, active open and collisions, bare TCP, blind resets, a SYN flood | Likewise, but for the resets | `tcp`: 6 |
| RFC 7606 and bad OPENs; a log line names the peer; no panic | Each verdict, and 3,000 damaged UPDATEs | `bad`: 51 |
| The limits on a peer's paths to one prefix, attribute sets and weight in one shard; what it has replaced does not count | Each is approached, kept through the owner's death, and passed | `limit`: 4 |
| Changes apply at once or not at all, overwrite nothing unseen, and roll back though their node dies; non-clients, eBGP export, IPv6 sessions, IGP costs, `max_prefixes`, `send_hold_time`; drain, clear, disable; twelve similar export policies; listings and MRT; events outlive their node; no answers without a majority; the configuration outlasts all nodes | Under live sessions | `ops`: 17 |

| part | nodes | peers | sessions | UPDATEs in | advertisements judged | resent segments compared |
| --- | --- | --- | --- | --- | --- | --- |
| `three` | 3 | 30 | 30 | 128,937 | 5,225,672 | 838 |
| `five`, with five doors | 5 | 34 | 34 | 127,714 | 6,332,284 | 1,118 |
| `sixteen` | 16 | 56 | 73 | 150,383 | 14,414,408 | 783 |
| `storm` | 5 | 33 | 319 | 227,835 | 18,296,800 | 404 |
| `settled` | 7 | 34 | 34 | 98,814 | 5,131,352 | 532 |
| `door` | 8 | 158 | 158 | 186,911 | 53,164,364 | 3,192 |
| `half-dead` | 3 | 26 | 26 | 43,110 | 2,104,488 | 274 |
| `routed` | 6 | 35 | 35 | 78,160 | 4,029,908 | 3,836 |
| `rest` | 5 | 30 | 30 | 70,226 | 2,959,876 | 224 |
| `rivals` | 5 | 30 | 30 | 102,418 | 4,552,624 | 455 |

Sessions ended only where they may: in the partitions of `sixteen`, and in the part of `storm` in which
majorities die and clients leave on purpose. "UPDATEs in" also counts a lost session's routes as withdrawals.
The judge can fail: each of the first three records is forged in eleven ways, and it found all eleven.
`settled` was once run without waiting for the word, and `rivals` once with both nodes of the old two, which the
guarantees say is a rival. Both failed, as they should.

**Not checked:** speed, memory and anything at Kestrel's size; places; roles; IPv6 next hops for IPv4; path MTU;
most of the policy language; the API under TLS; new certificates and upgrades; a full disk; a full shard; a narrow
link; the loss of a rack; the propagation metric; the package. Segments are compared for IPv4 sessions only, and the order of two paths that differ only
from MED on is judged loosely under P4, though exactly under P3.

## What it found

All four were fixed before the last run, and each is now a probe.

1. **A peer that reconnected stepped back (P4).** A new session was sent a shared table over a second old, and
   so got routes that it had already seen replaced. No fault was needed. Ten of ten runs in which clients came
   and went showed it, and none of thirty after the fix.
2. **A peer with hold time 0 that rebooted was locked out.** Each new connection lost the collision with the
   old one, which nothing probed.
3. **A route whose next hop was the service address was reflected,** against RFC 4271, section 6.3.
4. **A peer could have 1,025 paths to a prefix,** one more than the documents say, as path id 0 was not counted.

## Where the checker was wrong

The judge accused Stratus wrongly in three ways, all about a source whose session the cluster had given up
while it still wrote. It forgot blocks whose withdrawal was never ACKed; it applied the loss to earlier
comparisons of tables; and it took the first withdrawal in order for the earliest in time. A second reader
found the corrected judge too lenient, as a loss could be dated before its fault, and that was tightened.
The capture also mistook a reused port for one connection, and two forgeries were sometimes no forgery.
The first `rivals` counted a `[[node]]` in a comment as a sixth node.

**One doubt remains.** One `storm` with seed 7, before the first fix above and before the third correction of
the judge, reported 116 steps back, the first of them at the very start of a session. The judge printed no
timeline for it, and neither cause clearly explains it. Nothing like it showed within a session in 85 further
storms, on three to nine nodes. If it comes again, the judge now prints all that was sent about the prefix.
