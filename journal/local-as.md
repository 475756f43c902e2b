# How does one cluster peer in two ASes, and at several addresses?

An acquired network's routers got "wrong AS number". Each had to change its AS first, or use eBGP. Two of the Junos designs that we read also have fully meshed clients.

## iBGP in either AS

| option | verdict |
| --- | --- |
| Send the router's AS, and the other one on the next connection after Bad Peer AS (RFC 7705 section 4.2) | Not built. It costs each router a failed session and its error wait, a minute on BIRD. It also needs a memory for each address, which must move with its slot. |
| **Delay our OPEN, and take the peer's AS** | An iBGP peer's OPEN says which AS it needs. The choice is one record, `LocalAs`, before the OPEN's bytes. A successor that finds nothing written reads the peer's OPEN again, and chooses the same. |

A peer that delays its own OPEN gets the router's AS after 5 s. An eBGP peer's OPEN does not say what it expects, so eBGP has one AS for each peer.

The AS in use is no term of a session. Like a key, it only has to stay allowed. As a term, deleting `local_as` at the end of a merger would reset every router that had already moved.

**A trap:** a route with an empty path had its peer's AS as the neighbour AS. The MEDs of clients in the two ASes would then not have been compared.
A path with `local_as` is a loop only from eBGP peers. From a router that has moved, it is an ordinary customer's route. That made prefixes oscillate, so such a path is now [ranked last](bugs/deciding/bug-3186-acquired-customer-oscillates.md).

## Paths

`local_as` is prepended before import policy, as FRR does, so imported filters keep their meaning. Junos prepends later, and `import` lists a policy that could tell.
Both AS numbers of an eBGP group enter its sharing class. An iBGP peer's AS does not, as nothing that it is sent depends on that, so clients of both ASes share chunks.
ONLY_TO_CUSTOMER gets the AS of the session, which is what a lateral peer compares it with.

## Meshed clients

| option | verdict |
| --- | --- |
| The group gets no client's route | It loses the routes of other clusters' clients. |
| The group gets no route from its own peers | A path does not name its group, so export would look up each source in the configuration of the decision's version. |
| **No route from a client of its cluster** | The path has that id at the head of CLUSTER_LIST, and it is what RFC 4456 and Junos mean. |

A file in which the clients of one cluster disagree is refused, as some would silently lack routes. Memberships are still reflected: a client's may hide a non-client's.

## Further addresses

| option | verdict |
| --- | --- |
| More entries in `router.addresses`, which any peer may call | Not built. Each would be a VIP with a holder, probes and failovers of its own, and an old loopback is seldom on the nodes' subnet. A router with two old reflectors would have two sessions that collide. The directory and the packet filter would need our address in each flow. |
| **A group's `local_addresses`** | Our address follows from the peer's, so flows stay as they are. A further address goes wherever the router's own of that IP version does: the same node answers ARP, the same uplinks announce it, and the hook gets it. |

An uplink announces a further address on its running session. As one of its terms, a new address would have restarted all uplinks at once.
Nothing probes the route to a further address, so a router that lacks that route shows only in the sessions that fail to come up.

## Tests

`acquired_network.py` holds the paths against FRR 8.4, which has no `local-as` for iBGP. The simulator's feature `merger` mixes all of it with its faults.
`old_reflectors_address.py` tests further addresses, which the simulator does not have.
`mergers_at_random.py` holds 32 update groups against a model. It fails in its first round if `form_class` leaves out the meshed cluster.

In one run each, a tester also took further addresses through deaths and a hand-over with three doors, with a steering hook, and with three racks.
With racks, routes paused for up to 1.6 s, at the router's own address too, and for 1.2 s in a run without further addresses.
