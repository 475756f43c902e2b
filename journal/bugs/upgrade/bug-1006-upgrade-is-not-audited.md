# Bug 1006: `stratus upgrade` was in no audit trail

**Who found it.** A tester of access and certificates.

**How it showed.** Neither cluster listed `upgrade run` or `upgrade force`, and the version that a hand-over made had no author.

**The cause.** Only the HTTP API wrote the trail, and these commands use the nodes' own port.

**The fix.** That service records the offer, the copy, the release, the takeover and `force`, with the caller's key and address. The version has the same author.

**The test.** The case `upgrade_is_not_audited`.

**The cost.** A step is noted when it has ended, so a node that dies in it leaves no entry.
