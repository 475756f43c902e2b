# Bug 1183: `memberships_at_random.py` can fail by itself

**Found** by a tester of export, with seed 8806. It is a fault of the test.

**Cause.** A PE that has hung up ignores the routes in its last read, but still judged an End-of-RIB there, and called it early.

**Fix.** It ignores that marker too. The tester showed the cause with a copy that stalls each new PE. That copy was not run again.
