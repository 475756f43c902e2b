# Where is the audit trail kept, and who is an author?

All administrators shared one token, the history did not say who had made a change, and a drain or a cleared session left no trace of who had asked.

**An author is what the node can verify, and then what the caller claims.** The kernel names the account behind the Unix socket, which under `sudo` is always root, and the token is shared.
So the command adds a name, which is shown after "for". [A named token](access.md#named-tokens) is an author that the node can verify.

**The trail is not in the log.** Each entry there would be a new version, sent and parsed whole, and would need a majority with room on its disks.
But the actions that matter most, `cluster recover` and a rollback on full disks, are taken when there is none. So the node that is asked tells all others
before it acts and again after, each keeps a file, and a node that returns asks for what it missed. Nothing waits for that. An action is lost from the trail only if
its node dies before the first message has left, and a change of configuration is in the history even then, with its author.

**It is recorded in one place.** Every request that is not a GET passes one layer of the router, so a new operation cannot be left out. The shelved patch ran the request in a task of its own, so that a caller who hung up could not
cancel it between the change and its record. But then Ctrl-C during a preview would no longer stop an `apply`. The record is now written when the request is dropped. A request that lacks a valid token is not recorded: a stranger could push the trail out.
