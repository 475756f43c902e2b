# Bug 1670: an announcement in another VLAN kept the cluster down

**Who found it.** A tester of the latest fixes.

**How it showed.** A host in a tagged VLAN announced the same address. After a loss of power, the nodes waited for ever.

**The cause.** The socket of `Segment` gets the frames of all VLANs without their tags, and did not drop them as the workers do. [A fix of bug 348](bug-348-new-authority-lets-a-rival-form.md#images-that-no-member-reaches) had every starting node listen on it.

**The fix.** That fix is undone. The socket's filter drops other VLANs, for a first start, `cluster create`, `upgrade force` and `doctor`.

**The test.** The case `other_vlan_keeps_the_cluster_down.py`, and with `HOW=first` for the filter.

**The cost.** Bug 348 was open again, until it got another fix.
