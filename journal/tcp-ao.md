# How does a session with TCP-AO move?

Carriers' designs ask for RFC 5925, and TCP-MD5 can change its key only where the peer allows that. A MAC depends on more than a secret:
on both ISNs, on how often the sequence numbers have wrapped, and on which key each side asks for.

## What is state

The left column is the first design. The code is the crate `ao`, `node/src/authentication.rs` and `session/signer.rs`.

| first design | built | why |
| --- | --- | --- |
| 64-bit sequence numbers in every transmit and segment | A signature carries the ISNs and one offset for each direction | The extension of any number within 2 GB follows from those, so TCP is unchanged. A successor and the hand-over already have them. |
| Keep traffic keys in the session | Derive one for each transmit and each segment that arrives | There is nothing to invalidate, and sender threads need only the master key. It is most of what an ACK costs below. |
| Journal the key that the peer asks for, and then switch | Switch at once, and journal | As with [TCP-MD5](key-chains.md), a successor without the record sends with every key after one timeout. |
| Give ingress nodes each flow's ISNs, to check resets | They keep a reset for replay if its KeyID is known | The owner checks it anyway. A forger who knows the ports can displace a real reset during a failover, and the hold timer then ends that session. |
| Leave 16 bytes for the option | 20, as for TCP-MD5 | One size fits all algorithms, and costs 0.3% of a segment. |

Each direction has its own key. Only ours is journalled, and the owner reports the peer's, so that `config apply` refuses to remove either.
A change of `preferred` is sent at once in a KEEPALIVE. A chain may mix TCP-MD5 and TCP-AO, and a connection keeps the kind of its SYN.

## Resets

Neither end can sign a reset for a connection whose ISNs it has lost.

- A SYN, and the segments that begin right after it, give both ISNs. So ingress nodes answer with cookies, and a successor resets a handshake that it does not know.
- An owner remembers its slot's last 64 connections, as a reset that misses the peer's position needs a second one. After a takeover or the loss of the cluster, the peer waits for its hold timer.
- A peer that has rebooted answers our probe with nothing. Its first new connection is refused as a collision. The next one wins if the probe has stalled meanwhile, which took 4.2 s against Linux in place of the hold time.

We ignore ICMPv4 "fragmentation needed" on these connections (section 7.8), and find the size by probing.

## Cost

These are ns of processor time with cutting and copying, from `cost_of_each_kind_of_signature` in `wire/batch.rs`. Each is the worst of three runs' best rounds, on an EPYC whose cores were all busy.

| | a full segment of ten | sending an ACK | checking one | a burst, against TCP-MD5 |
| --- | --- | --- | --- | --- |
| TCP-MD5, in lanes | 535 | 728 | 778 | 1 |
| HMAC-SHA-1-96 | 1,755 | 1,621 | 1,056 | 1.09 |
| HMAC-SHA-256 | 1,917 | 1,749 | 1,209 | 1.10 |
| AES-128-CMAC-96, eight segments side by side | 2,389 | 2,360 | 1,738 | 1.14 |

**The last column is computed, not measured,** as the lab's peers have no TCP-AO. It adds the differences to [the nodes' own 13.6 µs](signing.md#the-roofline-and-whose-cost-it-is) for a segment of a TCP-MD5 burst, with an ACK for ten segments.
Sender threads have 4 of those µs, so their own time grows by 31 to 46%. The aim was at most half as much again.

AES-CMAC one segment at a time took 3,718 ns, in a test build. [Lanes inside one call of the cipher](../experiments/cmac-in-one-call.patch) took 3,172 to 3,612. On a quiet core the AES chain alone once took 288 in lanes, so there is room left.
`ring`'s HMAC-SHA-1 took four times as long as RustCrypto's, which uses the SHA instructions.

## Tests

RFC 9235's vectors, three stories and the feature `ao` in the simulator, and `make guest`. The last passed against Linux 6.12 and GoBGP 4.13, with no wrong MAC in 7,800 segments once routes flowed.
Its clients' routes paused for at most 0.48 s through six deaths and a hand-over. No vendor's router has been tried.

The simulator's own sequence numbers wrap only on the peers' side. For ours, the guest calls until the cluster picks an ISN within 1 MB of the wrap. The first six bits follow from the ports, so that takes about 130 calls.
In three of eight runs Linux counted one wrong MAC on that socket. Counted separately, it came before any route, so we took it for a late segment of the call before, from the same port.
A second reader confirmed that. After three quick calls, 47 of 80 sockets on the same port counted one, and none of 80 on a fresh port. In the three captures that were read, it was our reset of the call before.

Against Linux, a peer's reset while its owner was frozen withdrew its routes in 0.2 s, in six tries of six. In four of four it was lost, as the frozen node also held the service address. No node can replay that one, so the hold timer must end the session.
**A wrong guess** was that the guest could time a burst. It takes 3 MB/s, and the nodes' idle time hides the rest.
