# Bug 912: a label without its bottom-of-stack bit made a default route

**Who found it.** A tester of the documented caveats.

**How it showed.** 11.1.3.0/24 and 10.0.1.1/32 reached a client as 0.0.0.0/0 and 1.0.0.0/8 (`label_without_bottom_bit_makes_a_default.py`).

**The cause.** In labelled unicast the reading as a stack won whenever it fitted, against RFC 8277.

**The fix.** Without the capability, and in every withdrawal, there is one label, unless that leaves a martian prefix and the stack does not.
A withdrawal may still repeat a stack. So its other reading is a *conditional* withdrawal, which removes a route only if that has the very same labels. Parsing one twice, as a new owner does, changes nothing.
A hand-over now reads its routes with the capability, as it already wrote them.

**The test.** `adj_in/withdrawal_tests.rs`.

**The cost.** Some bytes are valid both ways: a default route with the labels 100 and 16001 is also 3.232.17.0/24 with label 100. From a router without the capability, they are now read as RFC 8277 demands, where before they were read as RFC 3107 did. No rule serves both senders.
