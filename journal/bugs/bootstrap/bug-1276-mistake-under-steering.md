# Bug 1276: a mistake under `[steering]` kept a cluster from forming

**Who found it.** A tester of the operator's tools.

**How it showed.** After a loss of power no cluster formed, if the files had no `id` and lacked a bracket in `steering.gateways`.

**The cause.** A regression of the fix of bug 1142, which takes a file for blank unless the node's entry can be read. That needed `steering.interface`.

**The fix.** The entry is read without the interface if need be, and the node then keeps its saved interface.

**The tests.** `a_mistake_under_steering_hides_only_the_interface` fails without the fix. The case is `mistake_under_steering_keeps_all_down.py`.

**The cost.** None.
