# Bug 406: `events` left out those of a node that served and did not answer, without a word

**Who found it.** A tester of the operator's tools.

**How it showed.** A follower's main thread hung. One of its sessions ended, and five seconds later another node's `events` still ended with "session established".

**The cause.** The word of any one other node was enough. A silent node was taken for one that had just died.

**The fix.** A node in service that is still silent after a second is named in a last line: "the latest events of n1 may be missing, as it does not answer".

**The test.** `events_say_so_if_a_node_in_service_has_not_told_its_own`, and the case `events_omit_a_silent_node`, which takes that line as the word that it asks for.

**The cost.** While a node in service is silent, `events` takes 1.2 s.
