# Bug 200: a rack that had lost one IP version was never tried in the other

**How it showed.** By reading, and then in the simulator. Under `routed`, a rack lost IPv6 and went on announcing IPv4. Its port then dropped one IPv4 peer's flow too, and that session ended. It takes two faults in one rack.

**Cause.** The map has such a rack as withdrawn, so no silence could [accuse](bug-93-routed-port-deaf-to-peers.md) it, and its nodes ignored accusations.

**Fix.** The owner tells those nodes of the peer's rack that have a proven fault. Each then withdraws the peer's IP version too, until it has its role back. Better nodes announce meanwhile, or it would not have lost that role.
The messages are the same as before, and an older node ignores them.

**Test.** `a_rack_that_has_lost_ipv6_is_tried_for_a_peer_over_ipv4` lost a session before.

**Cost.** A peer that dies silently, or pretends to, can have a rack that is already faulty withdraw its other IP version: once, until the repair. That is beside the two racks that it can have tried.

## What a second reader broke

The test fails without the fix. No story withdrew all racks: not with IPv6 lost in two racks or in all, not if it never worked, and not when the last sound rack died. But these ended sessions, with a hold time of 9 s:

| timings of 6 that lose a session | before the fix | with it | now |
| --- | --- | --- | --- |
| A silent peer has the rack withdraw, and others' packets go on to a rack that drops them. | 0 | 6 | 0 |
| The same, and both other racks drop them. | 0 | 6 | 6, and [0 later](#the-rack-comes-back) |
| The rack with both faults is restarted. | 6 | 6 | 0 |
| It drops the peers' packets first, and IPv6 1 to 4 s later. | 6 | 5 or 6 | 0 |

The map does not show that such a rack has withdrawn or come back, so the owners went on accusing the rack by which a peer was last heard. Now:

- A peer that was last heard through it, and is still silent 1.5 s after accusing it, has other racks tried.
- A peer that fell silent as routes changed accuses it too, wherever it was last heard.
- A node whose trial ends with a fault in one IP version keeps the other withdrawn.
- It withdraws only while two other racks have no proven fault, as a lone rack cannot be tried.

The tests are the stories that follow the first in `racks.rs`. No message has changed.

**The cost.** One silent death can now have the faulty rack withdraw wherever that peer came in, and two sound racks tried as well. So one pretender can have all three withdraw, though never together, and the faulty one only once.
The other two then behave as if it were dead: with a pretender and a real fault in one of them, they took turns eight times in 75 s, and the last trial had grown past 16 minutes. No session ended.

Bringing the rack back whenever another is on trial would let any silent peer send packets back to its fault, and was not built.

## The rack comes back

That left the second row, which the fix had caused: nothing but a repair brought the rack back, though it was the only one that worked.

**The fix** is `steering/half_rack.rs`. The rack comes back if two peers are silent when it has been away for 2.5 s. One silence counts towards that only once. After 1.5 s any silent peer can have it withdraw again,
but one that has outlasted a withdrawal must first have been silent twice as long. As the map shows none of this, owners now tell such a rack of every silence, and of its end. No message has changed.

**The tests.** `nor_at_two_deaf_racks` now passes unchanged. `nor_when_both_go_deaf_later` and `a_rack_without_ipv6_withdraws_again_each_time_that_two_pretenders_bring_it_back` are new, as are the bounds in `half_rack.rs`.

We also drew stories at random, and did not keep them: three or six nodes, with and without `wake_peers`, and rack 0 without IPv6.

| runs that lose a session, with a hold time of 6 s | before | after |
| --- | --- | --- |
| Rack 0 is the nearest. Both others are deaf, from the start or later, and a peer dies or pretends. | 50 of 50 | 2 |
| Rack 0 drops one flow or all, and up to two peers die or pretend. Or one other rack is deaf. | 2 of 260 | 0 |
| Rack 0 and another go deaf together. | 8 of 20 | 8 |
| All racks are equally near, and both others are deaf. | 50 of 50 | 50 |

The last row lost every run before this bug's first fix too, with a hold time of 9 s. The two losses in the first had `wake_peers` off and pretenders that kept having the rack withdraw.
With 9 s, 210 runs of the first three rows lost two sessions, both a pretender's own, without `wake_peers`. They are the two that the second row lost before.

**The cost.** Two peers that die together bring the rack back to its fault once, and the peers that it hits are cut off again until they have it withdraw. Two that pretend could repeat that every few seconds, until it was [damped](#an-attack-on-the-return).
One peer alone still has it withdraw only once.

**A wrong guess.** At first a silence could have the rack withdraw only twice. By reading, a peer that no rack reached for a while could then have been left at the faulty one for good.

## An attack on the return

A second reader drew stories with pretenders that aim at each withdrawal, peers that die together, and restarts of an owner or of one of the rack's two nodes.
With hold times of 6, 9 and 30 s, none of 240 runs lost a session, before or after. With 3 s, which `routed` does not support, 11 of 80 did, and 4 before: a return to a real fault can outlast that hold time.
With old and new behaviour mixed in one cluster, no kind of story lost more often than with the old alone. A rack whose node is old does not come back.

On real processes, with rack 0 nearest and without IPv6, both others dropped the clients' packets, and rack 0 those of one eBGP peer, for 22 s. No session ended, and the longest pause was 3.1 s. Without the return, 26 ended.

**Two pretenders had the route flap** 13 times in 70 s, though every other trial is damped. Now after every three returns the next takes twice as many peers, and every 320 s one is forgotten: 3 flaps in those 70 s, and 14 in an hour.
A majority of the peers always suffices, so pretenders cannot use up the return that all need. Doubling without that end lost 6 of 8 runs in which both other racks were deaf and pretenders kept having the rack withdraw; now none is lost.
The tests are `two_pretenders_bring_a_rack_without_ipv6_back_only_three_times` and the last two in `half_rack.rs`.

**The cost.** After three returns, two or three peers that every other rack drops no longer suffice. And pretenders that are a majority are still not damped.

## What is open

- A lone peer whose flow every other rack drops does not bring the rack back: `nor_a_lone_peer_whose_flow_both_others_lose` is expected to fail. It looks like one pretender, who could then keep sending all packets to the fault.
  It takes a fault in every rack and another silent peer, while the old bug took one wrong ACL, so the fix stays. So does the exception to G40.
- With a hold time of 6 s or less, the 2.5 s can be too long.
- With only one other sound rack, the old bug remains.

A node whose fault is proven during its trial can stay `Unheard` in the map, and then counts as sound.

**What is still open, in short.** Under `routed`, a silent peer can have a rack that has lost one IP version withdraw the other. It comes back only after 2.5 s, and for two silent peers, or for more if it has lately come back three times. So if every other rack drops packets unnoticed, a session that it served can end: that of one peer or a few, or one with a hold time of 6 s or less. If only one other rack is sound, it is never tried, so a second fault there ends the sessions that it hits.
