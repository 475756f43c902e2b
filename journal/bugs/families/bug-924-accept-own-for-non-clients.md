# Bug 924: `accept_own` sent nothing back to a non-client, and nobody said so

**Who found it.** A tester of the address families.

**How it showed.** The key was accepted, the manual named no role, and the PE never got its route back.

**The cause.** RFC 4456 section 6 reflects a non-client's routes only to clients. Export was right, and the manual was not.

**The fix.** The manual and the schema name the condition, and `config check` warns of such a group.

**The test.** `bug_924_accept_own_for_non_clients_is_warned_of`. `accept_own_does_nothing_for_a_non_client.py` now demands the warning exactly when the route does not go back.

**The cost.** None.

**Wrong guesses.** Refusing the key would break a use that 0.2.0 documents: marked routes from another reflector win only if its group has it.
