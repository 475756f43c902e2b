# Bug 1008: the manual's change of tokens left a node without any

**Who found it.** A tester of access and certificates.

**How it showed.** On a node, `init` failed for lack of `ca.key` after the tokens had been deleted, and the node did not start again.

**The cause.** `init` made the tokens last, and the manual did not say where to run it.

**The fix.** It makes them first, and the manual names the administration machine.

**The test.** `tokens_are_made_although_certificates_cannot_be`, and the case `new_tokens_cannot_be_made_on_a_node`.

**The cost.** None.
