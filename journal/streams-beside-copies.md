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

A takeover still ends each membership. All members then hold the same view, so one step brings a group to the new owner's stream. In the traces all were members again within 200 ms.

## What the simulator found

A member that had stopped reading just before its stream fell quiet held its slot's low watermark, so the joiner never had all the old values. Only later passes told a member that it had fallen behind.
The joiner used to hide that. Such a member now leaves when it has held the low watermark for half a second.

`a_joiner_carries_members_on_alone` fails if the joiner is reported before the members have recorded. **It does not notice** if members never wait for the joiner's passes, or if one may join too early. Those windows are shorter than the log's round trip.

## Figures

