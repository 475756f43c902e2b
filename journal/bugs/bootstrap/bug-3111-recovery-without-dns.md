# Bug 3111: without DNS, `cluster recover` misses running nodes

**Open.**

**Who found it.** A tester of upkeep.

**How it showed.** Under `routed` steering, it created a new cluster while two named nodes served a session, although their addresses were saved.

**The cause.** By reading: The command asks only DNS, and takes a failed lookup for a machine that is off.

**What is left.** No fix has been tried. The proposal: Try the saved addresses too, and say so if a name has neither.

**The test.** `recovery_without_dns_misses_a_running_node.py`, which is expected to fail.
