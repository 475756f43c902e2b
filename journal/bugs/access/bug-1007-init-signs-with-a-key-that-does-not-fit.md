# Bug 1007: `init` made a certificate that no node accepts

**Who found it.** A tester of access and certificates.

**How it showed.** With the combined `ca.pem` of a rotation, `init` succeeded, and the new node never joined.

**The cause.** It signed in the name of the file's first certificate, whatever `ca.key` belonged to.

**The fix.** It takes the certificate whose public key is that of `ca.key`, and refuses if there is none.

**The test.** `a_certificate_is_issued_only_in_the_name_of_the_authority_whose_key_signs_it`, and the case `init_signs_with_a_key_that_does_not_fit`.

**The cost.** None. A bad certificate from before must be deleted with its key.
