# Bug 3145: a key that sessions used was deleted without `--force`

**Mended.** A tester of access found it.

**How it showed.** Six routers lost their sessions for good, when a file replaced all keys, when it also changed `families`, and after a rollback.

**The cause.** The guard left out sessions that were listed as reset anyway, and ran only for files. But a reset router can return, and one without a key cannot.

**The fix.** A file or rollback is refused if any session's key of a named chain is absent afterwards. `peer add` already refuses every reset.

**The test** is the case `key_in_use_goes_unrefused`, in its three forms. The peer of the Rust tests cannot sign.

**The cost.** Replacing a chain's only key needs `--force`. So does a rollback that deletes a key while some node does not answer.
