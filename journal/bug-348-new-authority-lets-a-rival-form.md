# Bug 348: after a change of authority, former or restored nodes could found a rival

**Who found it.** A tester of the operator's tools.

**How it showed.** The stories of bugs 217 and 219, with the certificate authority replaced in between. Two clusters answered for one address, and a client's session was reset. No link was cut.

**The cause.** Nodes tell each other their standing only after mutual TLS. A call that failed for its certificate counted as absence.

**The fix.** A running node that sees its certificate replaced by one of another authority keeps the old one, with its key, in its data folder (`links/retired.rs`). When a call fails for a certificate, it gives notice under the old one.
It makes no link that way, takes no call, and believes no answer. So a thief of the old authority gains nothing, and a stranger still holds nobody. The procedure is the same as before.

**The test.** `a_key_is_kept_only_once_…`, `a_machine_that_trusts_only_an_earlier_authority_…`, and the case `new_authority_lets_a_rival_form`, also with `restored`.

**The cost.** A thread that reads the certificate once a second, and a key that is no longer in use in the data folder. Whoever answers at such an address under the old authority learns what a removed node does.

**What is left.** It takes a member that ran while its certificate was replaced, and has kept its disk. Once there is none, no member has anything that the old machine could tell from a stranger's word.
The case's form `stopped` shows that, and is expected to fail. To keep a copy of the present key all along would mend that form, but put a key that is in use into every backup.

**Wrong guesses.** That the members must give up the old key, when they need only give up trusting it. To sign the new authority with the old would need the old one's key, and would change the procedure.
