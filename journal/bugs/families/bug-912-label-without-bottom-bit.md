# Bug 912: a label without its bottom-of-stack bit made a default route

**Who found it.** A tester of the documented caveats.

**How it showed.** 11.1.3.0/24 and 10.0.1.1/32 reached a client as 0.0.0.0/0 and 1.0.0.0/8 (`label_without_bottom_bit_makes_a_default.py`).

**The cause.** In labelled unicast the reading as a stack won whenever it fitted, against RFC 8277.

**The first fix.** Without the capability, and in every withdrawal, there is one label if a further one would have a traffic class. That settles seven of eight such prefixes, or more.
A withdrawal may still repeat a stack. So its other reading is a *conditional* withdrawal, which removes a route only if that has the very same labels. Parsing one twice, as a new owner does, changes nothing.
A hand-over now reads its routes with the capability, as it already wrote them.

**The test.** `adj_in/withdrawal_tests.rs`.

**What that left.** 10.0.1.1/32 with label 100 has the very bytes of 1.0.0.0/8 with the labels 100 and 40960, and neither sender's OPEN says which it means. No rule serves both.

**The wrong guess** was to follow RFC 8277 unless one label left a martian prefix ([the patch](../../../experiments/one-label-first.patch)). The case passed, but real routers' stacks were misread ([bug 1192](bug-1192-birds-stack-makes-a-phantom.md)). No real router is known to omit the bit.

A second reader agreed that no rule can tell the two readings apart. A setting for a group that follows RFC 8277 strictly could.

## What real routers do

Each was asked to send labelled routes, and was then sent the case's bytes, `38 000640 0a000101`.

| router | Multiple Labels in its OPEN | sets the bit on one label | sends 0.0.0.0/0 with two labels as | reads the case's bytes as |
| --- | --- | --- | --- | --- |
| BIRD 2.0.12 | no | yes | `30 000640 03e811` | 1.0.0.0/8, labels 100 and 40960 |
| GoBGP 3.10 | no | yes | the same | the same |
| FRR 8.4 | no | yes | not tried | 1.0.0.0/8, "label stack 2 deep" |

So all three read these bytes as Stratus does, and two send NLRI that are just as ambiguous. They follow RFC 3107. A sender that omits the bit breaks both that and RFC 8277, which says that it must be set.

| default | 10.0.1.1/32 without the bit | BIRD's and GoBGP's stacks |
| --- | --- | --- |
| a stack | another prefix | right |
| one label, unless the capability was exchanged | right | another prefix (bug 1192) |
| treat-as-withdraw | lost | lost: IPv4 up to /8, and IPv6 up to /104, all of which 0.2.0 accepts |

The bytes and the OPENs are the same, so every default is wrong for one of the two senders. 

## The fix

A refusal with a log line does less harm than a prefix that nobody announced, so the default is now the third row. The group's `ambiguous_labels` selects one of the others, and changing it resets the group's sessions, as every replica must parse alike.
The traffic class no longer decides an announcement. In a VPN, a reading without a valid route distinguisher still does not count.

Without the key or the capability, a withdrawal has one label, as RFC 8277 says. Its reading as a stack stays conditional, which removes a route that came by a hand-over.

**The cost.** BIRD's and GoBGP's stacks on IPv4 prefixes up to /8, and IPv6 prefixes up to /104, need `ambiguous_labels = "stack"`. A refused route also removes the sender's route for the other reading.
