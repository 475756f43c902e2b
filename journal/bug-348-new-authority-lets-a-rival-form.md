# Bug 348: after a change of authority, former or restored nodes can found a rival

**Who found it.** A tester of the operator's tools.

**How it showed.** The stories of bugs 217 and 219, with the certificate authority replaced in between. Two clusters answered for one address, and a client's session was reset. No link was cut.

**The cause.** Nodes tell each other their standing only after mutual TLS. A call that fails for its certificate counts as absence.

**The fix.** None. The old machine trusts only the old authority, and the members have given up every key that it signed, on purpose. So all that they can send it, any stranger can send too. To heed that would let anybody who reaches the port keep a cluster from forming after a loss of power. The procedure now says to take the old keys off such machines, which is a warning and no fix.

**The test** is the case `new_authority_lets_a_rival_form`, which is expected to fail.

**The cost.** None.

**Not tried.** The new authority could be signed by the old one as well, so that members stay believable to old machines. That changes the procedure and `stratus init`, and needs the old authority's key.
