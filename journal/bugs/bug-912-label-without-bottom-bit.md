# Bug 912: a label without its bottom-of-stack bit made a default route

Fixed in part. 10.0.1.1/32 is still misread.

**Who found it.** A tester of the documented caveats.

**How it showed.** 11.1.3.0/24 and 10.0.1.1/32 reached a client as 0.0.0.0/0 and 1.0.0.0/8 (`label_without_bottom_bit_makes_a_default.py`).

**The cause.** In labelled unicast the reading as a stack won whenever it fitted, against RFC 8277.

**The fix.** Without the capability, and in every withdrawal, there is one label if a further one would have a traffic class. That settles seven of eight such prefixes, or more.
A withdrawal may still repeat a stack. So its other reading is a *conditional* withdrawal, which removes a route only if that has the very same labels. Parsing one twice, as a new owner does, changes nothing.
A hand-over now reads its routes with the capability, as it already wrote them.

**The test.** `adj_in/withdrawal_tests.rs`.

**What is left.** 10.0.1.1/32 with label 100 has the very bytes of 1.0.0.0/8 with the labels 100 and 40960, and neither sender's OPEN says which it means. No rule serves both.

**The wrong guess** was to follow RFC 8277 unless one label left a martian prefix ([the patch](../../experiments/one-label-first.patch)). The case passed, but real routers' stacks were misread ([bug 1192](bug-1192-birds-stack-makes-a-phantom.md)). No real router is known to omit the bit.

A second reader agreed that no rule can tell the two readings apart. A setting for a group that follows RFC 8277 strictly could, so the bug stays open.
