# Bug 2401: `node remove` let the node with the hook's route go before the route had moved

**Who found it.** A tester of the hook.

**How it showed.** The node had left after 0.3 s, and no peer was heard until the cloud obeyed, 3 s later. A slower cloud or failing hooks would have ended every session (P7).

**The cause.** Only the peer check waited for the hook, and a removed node gets none.

**The fix.** A removed node that is in service is neither retired nor released until peers' packets reach a node that stays.

**The test.** `hook_steers_in_a_cloud.py removal`.

**The cost.** A removal takes as long as a move of the route.
