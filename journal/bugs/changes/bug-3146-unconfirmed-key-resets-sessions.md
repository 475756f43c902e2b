# Bug 3146: a lapsed trial of a new TCP-AO key ended sessions that nothing had named

**Mended,** but for the cases at the end. A tester of access found it.

**How it showed.** A key was added with `--confirm-within`. The sessions moved to it by themselves, and the timer's rollback ended all six.

**The cause.** The timer deleted a key in use, and cannot be refused as [a command is](bug-3145-key-in-use-goes-unrefused.md).

**The fix.** The end of a trial keeps each key with which a session works, prefers the earlier one again, and says so in the history. A key with which all its sessions have stalled is mistyped, and goes.

| option | why not |
| --- | --- |
| Use no key that is on trial | The trial would try nothing. |
| Keep the whole chain | A trial that has replaced a key would strand the routers that lack the new one. |
| Sessions fall back to a remaining key | A node cannot tell this from a forced deletion, after which a router without that key would hang and get no Cease. |

**The tests.** `bug_3146_…` in `config/tests/keys.rs`, and the case `unconfirmed_key_resets_sessions`.

**What stays.** The timer still ends the sessions if the key does not fit the earlier chain (a fourth key, another secret under the same id, or no such chain), or if their node does not answer.
