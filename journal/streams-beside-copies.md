# Streams that go on while copies are made

## The problem

A joiner was sent no passes, so the members of its slot left their [stream](shared-stream.md) until it was a standby. A suspended node counts as a joiner.
After one death of six, half of all slots have one, and after a site's loss all do. So clients went back to a want, an offer and a record for each pass just when the nodes had least to spare.
A trace of `carrier` showed 90 streams ending each second. Its prototype had a p99 of 4.5 s while copies were restored.

## The options

| option | why not, or why |
| --- | --- |
| Members wait for a joiner as for a standby | They must not wait for a suspended node, nor for a joiner behind a narrow link. On paper. |
| Send a joiner the passes, and wait for nothing | A record could overtake the pass that it names, and the joiner would drop passes that no record has named yet. It needs a fence in the outbox, a bound for a dead node's queue, and another rule for keeping passes. On paper. |
| Members leave once, when the joiner is promoted | Every slot's clients still pay for a step of their own. On paper. |
| **The journal carries a member's slices until the joiner is sent the passes** | A member records twice a second, or every 256 KiB. That record now names its slices too, which costs the standbys only their names. |

## The rules

- **Slices.** While some follower is not sent passes, `Took` goes ahead of each `Followed`. If such batches pile up before that link, members leave, and their offers wait for room as before.
- **The switch.** When commits begin to wait for the joiner, replication begins to send it passes. Once it has acknowledged an order after that, members wait for it with every later pass.
  It is reported whole when all members have recorded the earlier ones, and no session may join before those. So a copy that can be promoted holds every pass that was sent and not recorded (I2).
- **Replication chooses who gets a pass,** as the sessions have their maps from there, in order with the passes. An invitation used to be void under any new map, and a renewal makes 130 maps a second.
- **A full link delays a stream** for as long as it is full. It ends one after 100 ms only if some members do not use that link. Slow readers have the encoder meanwhile, where they used to yield to a pass that did not come.
- **A link has four shares:** passes and commits have two parts each, and chunks of offers and orders for joiners one each. Passes used to take turns with up to 64 slots that were being copied.
- **Input does not wait for the output that a joiner lacks.** Its first order has all that slow readers have not acknowledged, which is more than the room.

A takeover still ends each membership. All members then hold the same view, so one step brings a group to the new owner's stream. In a small run between sites, all were members again within 400 ms.

## What the simulator found

A member that had stopped reading just before its stream fell quiet held its slot's low watermark, so the joiner never had all the old values. Only later passes told a member that it had fallen behind.
The joiner used to hide that. Such a member now leaves when it has held the low watermark for half a second.

`a_joiner_carries_members_on_alone` fails if the joiner is reported before the members have recorded. It does not notice if members never wait for the joiner's passes, or if one may join too early, as those windows are shorter than the log's round trip.
So a tester wrote `partition/switch_tests.rs`, whose log takes no time, and which delays the link and the offers at random. Without `begin_switch` the next owner sends other bytes, and without `may_join_at` it loses the session.

## Figures

`carrier` with 6 nodes and 2,500 clients, but 210,000 prefixes and 40,000 updates a second, and slow readers at 0.15 to 0.3 MB/s. Three seeds in turns on 32 vCPUs, without LTO. All six runs kept every promise.
The new program had counters compiled in, and its first run lost 54 processor seconds to the host, against 23. The changes were not timed apart.

| p99, ms | 2ac45ee2 | with the changes |
| --- | --- | --- |
| `death` | 123, 108, 364 | 128, 111, 206 |
| the second around it | 123, 113, 135 | 188, 145, 111 |
| `return` | 115, 98, 144 | 119, 107, 148 |

**That shows no gain,** but perhaps on the busiest seed. At this size the cluster has room for wants and offers, and the copies are made in two seconds. We had guessed that lost streams were the main cost at any size.

What a death cost in the first two of those runs, summed over the nodes:

| seconds after it | what | against the time before |
| --- | --- | --- |
| 0 to 2, and again at each hand-over of slots | slow readers that have moved are encoded alone, probably as the new owner has yet to learn that they are slow | 18 to 43 MB of counted work a second, beside 60 to 100 of shared steps |
| 2 to 3 | slots are copied | sessions take 5.4 to 5.8 s a second, against 3.9 to 5.1 |
| 2 to 4 | 130 maps a second | 0.3 s a second, over all stages |
| throughout | old values for joiners; passes | no more than before |

At most nine streams ended in a second.

**Larger runs gave no figure.** Signed sites, `kestrel-kill --nodes 5` and `carrier` with 700,000 prefixes were each tried once, on a machine whose host took 15 to 17 of its 32 cores.
All three reached their time limits before any death. In the first, two healthy nodes were taken out during the load.

## What is left

[A trace at full size](after-a-death.md) later found that the maps cost most, and made copies yield.

- A dead node's update groups go to two nodes, until slots are evened out five seconds later.
- Clients may wait longer while a node returns behind a very narrow link. In `narrow_joiner_keeps_promises.py`, at 3 Mbit/s on busy cores, the longest pause was 3.8 to 5.3 s in five returns of six, against 0.5 to 3.8 s (median 1.7) at 2ac45ee2.
  That is [bug 2620](bugs/flow/bug-2620-long-pauses-beside-a-narrow-joiner.md). No session ended in three runs, while 2ac45ee2 lost some in two of three.
