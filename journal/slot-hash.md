# Which node gets which peer

## The problem

A slot was the address modulo 251, and its home the slot modulo the number of nodes. The prime spreads any spacing of addresses over
the slots, but the second modulus undid that. Sixty peers in /30s used 5 of 16 nodes. Of sixty numbered 10.0.N.1, 50 were on one of 5.

## Options

The figure is the busiest node's peers over its fair share, rounded up. It is the worst for 60 peers on 3, 4, 5, 7, 8 and 16 nodes, from 26 first addresses.

| spacing | 1 | 4 | 256 | 2^16 | any power of two |
| --- | --- | --- | --- | --- | --- |
| two moduli | 1.25 | 4.0 | 4.25 | 1.67 | |
| a random permutation of the slots, as a mixing hash would give | 2.0 | 2.0 | 2.25 | 2.0 | |
| the address times 38, modulo 251; a block of slots for each node | 1.25 | 1.25 | 1.25 | 1.25 | 1.75 |
| **the same, times 96** | 1.33 at most | 1.33 at most | 1.33 at most | 1.33 at most | 1.5 |

A mixing hash is equally mediocre for all spacings, and would also put Kestrel's 1,260 consecutive peers at 79 ± 9 a node. A multiplicative
hash keeps even spacing even. We tried all multipliers, and took the one whose worst power of two is best.

The price is that some other spacings are bad. Of the 250 that differ modulo 251, 16 give more than twice the fair share, and the worst, such as 34,
four times. Addresses 251 apart share a slot, as they always did. Placing slots by measured load would mend both.

No other linear hash does better: whatever the multipliers, also one for each byte, some spacing times them comes out near a multiple of the
modulus. And no hash without a secret keeps somebody who chooses addresses from choosing one slot. So we keep the one that suits the usual plans.

The modulus has since been raised, as peers 251 apart all shared one node: see [bug 78](bugs/ingress/bug-78-peers-251-apart.md).
