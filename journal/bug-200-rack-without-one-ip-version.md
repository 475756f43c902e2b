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
| The same, and both other racks drop them. | 0 | 6 | **6** |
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

**What is open.** The second row: `nor_at_two_deaf_racks` is expected to fail. It takes a fault in every rack, while the old bug took one wrong ACL, so the fix stays.
Bringing the rack back whenever another is on trial would let any silent peer send packets back to its fault, and was not built. With only one other sound rack, the old bug remains.
A node whose fault is proven during its trial can stay `Unheard` in the map, and then counts as sound.
