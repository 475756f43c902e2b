# One key names a peer's software

## The problem

Six bugs had one shape: a route or a capability is valid, other clients need it, and one program fails on it.

| bug | program | what happens | remedy before |
| --- | --- | --- | --- |
| [1851](bugs/families/bug-1851-valid-evpn-route-resets-frr.md) | FRR 8.4 | resets over an EVPN tunnel type above 7, or an IPv6 endpoint or originator | none for the tunnel's type |
| [1072](bugs/families/bug-1072-valid-flowspec-rule-resets-frr.md) | FRR 8.4 | resets over a complex flowspec rule | an export term |
| [354](bugs/families/bug-354-gobgp-crashes-on-an-srv6-service.md) | GoBGP 3.10 | crashes on an unknown SRv6 sub-TLV | discarding the attribute for every client |
| [1073](bugs/families/bug-1073-reflected-default-ends-gobgp.md) | GoBGP 3.10 | crashes on the default membership | a group without `rt-constrain` |
| [1498](bugs/families/bug-1498-path-ids-that-gobgp-cannot-read.md) | GoBGP 3.10 | cannot read path ids in three kinds of family | `add_path.families` |
| [524](bugs/families/bug-524-vpls-withdrawal-lacks-its-block.md) | GoBGP 3.10 | keeps a replaced VPLS block | `vpls_block_in_key` |

An operator had to find five remedies on three pages, each after an outage. Those pages show why no default can serve.

## What fails

We sent 30 valid routes, one at a time, to each real router (`routers_fail_on_valid_routes.py`). The key withholds just those that ended the session.

| route | FRR 8.4.4 | GoBGP 3.10.0 | ExaBGP 4.2.21 |
| --- | --- | --- | --- |
| PMSI tunnel of type 10 or 11 | fails | | |
| ingress replication to an IPv6 address | fails | | fails |
| EVPN type 3 or 4 from an IPv6 originator | fails | | |
| EVPN with an IPv6 next hop | | | fails |
| SRv6 service with one SID, or an unknown Prefix-SID TLV | | | fails |
| SRv6 L3 service with two SIDs, or an unknown sub-sub-TLV | fails | | fails |
| SRv6 service with an unknown sub-TLV | fails in L3 | fails | fails |
| extended community 800b, 810b or 820b | | fails | |
| flowspec rule with eight ports, or an offset | fails | | |

We had guessed wrong three times. FRR fails on SRv6 forms that no bug named, GoBGP takes an unknown sub-sub-TLV, and ExaBGP fails on every SRv6 service.
A table from memory would have missed 17 resets, and withheld two harmless routes.

## Options

| option | verdict |
| --- | --- |
| More policy conditions (a tunnel's type, an originator's IP version), and terms in the manual | Each fault adds a key that stays for ever, and policy cannot shape an OPEN. |
| Built-in terms in front of the group's policy | They shift the terms' numbers and indexes, and judge a route before policy has removed the harmful attribute. |
| A check in the encoder | `why`, previews, counts and every shared form of export would each need it too. |
| Removing the harmful part | It keeps the route, but a tunnel or a SID that is cut forwards wrongly, and the group loses the stored bytes. |
| **A check after the last term of the export policy** | Chosen. It is part of the policy's fingerprint and classes, so export, hand-over and previews needed no change. |

- **A value names a version.** A later GoBGP that follows RFC 4761 would lose VPLS routes under `vpls_block_in_key`, so `"gobgp"` alone would become wrong in silence.
- **GoBGP is not offered `rt-constrain`.** To withhold only the default membership would cost its sender the PE's routes, and our own default crashes GoBGP when a VRF is deleted.
  To refuse the pair of keys would leave a peer no way to differ from its group. So the family is left out, with a warning, and `config diff` names the reset.
- **An explicit `vpls_block_in_key` wins.** `add_path.families` does not, as a peer inherits it.
- **`ambiguous_labels` stays apart.** It changes how input is read, and would make adding the key reset every GoBGP session.

## The cost

A group with the key has a policy that is not constant. So each attribute set is parsed once for its update group, and FRR's keys are classed if the group has EVPN or flowspec.
That is the cost of a one-term filter, and was not timed. Other groups pay one test of an `Option` in a run of policy.

## What is left

The table holds what was tried, and proves nothing about other forms. Tunnel Encapsulation (23) was not searched, although `standards.md` says that some of its forms harm all three.
