# Three formats, and a file for each family

## The problem

[A type for each family](tables.md) gave us three families in three rounds. Each cost a field in every container and in serialised state, an arm in five macros,
and about 0.5 MB of code. A set of families held 15, and operators need 17. A payload was one label, so a stack was misread ([bug 461](bugs/families/bug-461-label-stacks.md)).

## The choices

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| How many types? | `Ipv4`, `Ipv6` and `Opaque`. A family is a `Spec` with a `Codec`, called through a pointer. | One for each family, or one for all. | Unicast keeps its small keys, and no other family adds code to `rib`. |
| How long is a key? | 32 bytes, with 30 inline and its family among them. Longer ones are behind an `Arc`. | 40, which would hold a MAC with an IPv6 address too. | Every VPN route would pay for that. As the key knows its family, no table has to. |
| What is a payload? | 20 bytes that are `Copy`, of which 19 can be used. | 16 bytes with a heap behind them, which was the first plan. | Alignment would have eaten the gain, and every path would need a destructor and a charge to its peer. EVPN type 5 fits only because it may not have both a segment and a gateway. The price is a limit of six labels. |
| What travels between nodes? | The family, the key and the payload, each with its length. | The NLRI. | An NLRI is parsed once. Parsing it again needs its session's capabilities, and a stack that begins with label 524,288 looks like a withdrawal. |
| Which tables exist? | All, but the unused ones are stored once, as a blank that is forked at a family's first route. | See below. | |
| Small state for each family? | An array in memory, serialised as the usual value and a list of exceptions by AFI and SAFI. | A sparse list in memory too. | It stays `Copy`, and is read for every route. |
| Which shard has an EVPN route? | A hash of its key without the route distinguisher. | With it, as in VPNs. | Both halves of a MAC's move are then decided in one place. |
| A route that is bounded but makes no sense? | It is dropped, or withdrawn if its key can be read. | A reset, which RFC 7606 allows. | Nothing after it is hidden, and one PE's new route type must not end its other services. |
| A key's text? | A text is shown only if it parses back to the same bytes, and otherwise hex. | Trusting each codec. | Flowspec can write one rule in many ways, and each is another route. |

### Tables of unused families

A table has state even when it is empty: each shard's owner states policy versions, depths and barriers for it. These lost, on paper:

- **All 17 always.** Every step of a worker and every change of policy would visit 17 tables of 256 shards, where it visited 3.
- **One table for all opaque families.** A flowspec client would walk ten million VPN routes, and wait behind their changes.
- **Those that the configuration names, or made empty at the first route.** Nodes learn of a family at different times. An owner that has no such table yet states a new version
  only for the others, and the new table waits for ever. A copy of the Loc-RIB has the same race.

The blank has no such race, since it changes only how the 17 are stored. An owner's statements for its blank list the families that it has opened, and a node applies them to all others.

### Two more steps of best path

EVPN compares MAC mobility before LOCAL_PREF, and labelled unicast compares AIGP after it. Both must be in the few bytes that a path holds itself, which settle most choices.
No family has both, so they share two words with LOCAL_PREF, and a unicast path grows by 4 bytes (119 to 123), not by 8. AIGP is therefore summed with the reflector's own IGP cost, also for other locations.

## What it costs

Instructions by cachegrind, for the whole of each unicast benchmark in `crates/rib/examples`, without LTO, before the seam and after it with the new steps:

| | before | after |
| --- | --- | --- |
| `input_bench 1` | 6,290M | 6,356M |
| `export_bench` | 32,138M | 32,618M |

Half of the second difference was two functions that were no longer inlined. They now are, which was not measured again.

VPNv4 with 120 PEs, 294,000 routes and 34M advertisements, on three nodes that shared four cores of a machine with a load of 100. The PEs connect, and the largest dies and returns.
These are two runs of each, in turn, built alike, so they show only that no large change is there:

| | before | after |
| --- | --- | --- |
| all connect | 3.4 s, 3.1 s | 3.6 s, 3.0 s |
| CPU of all nodes | 7.6 s, 7.7 s | 8.7 s, 6.7 s |
| peak of the largest node | 197, 157 MiB | 260, 166 MiB |

A first comparison with the released program, built apart from ours, showed 45% more CPU in one run with a burst. The table above does not reproduce that, but has no burst.
The certain loss is memory: a VPNv4 entry of the Loc-RIB takes 72 bytes where it took 32, and one of an Adj-RIB-In 40 where it took 20. A fourth format with 16-byte keys and one label would win that back.

The dispatch macros went from five to three, and no longer name families. Their uses did not get fewer: there are about 170.

## What the tests found

- `1:1:2001:db8::/32` is both a VPN route and an IPv6 prefix. The prefix wins, and such a route is shown with `vpnv6:` in front.
- Our checks of nested attributes were right only for unicast. They would have withdrawn every SR policy, whose tunnel has no endpoint, and EVPN's ingress replication over IPv6. A family can now have its own rule for one attribute.
- GoBGP 3.10 keeps a VPLS route that we withdraw ([bug 524](bugs/families/bug-524-vpls-withdrawal-lacks-its-block.md)).
- With 36 PEs, VPNv4, VPNv6 and EVPN, a black-box checker found every byte right, also with a node killed in each step. Without a death no client saw a gap while MACs moved.
  With one, clients saw 34 gaps among 13,376 changes. One shard for both halves of a move is therefore not enough. [The cause](outside-check.md#families-answers-and-the-interface) is the review of a shard after its takeover.
