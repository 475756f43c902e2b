# Bug 273: While the authority is replaced, curl cannot verify the new certificates

**Who found it.** A tester of the commands and the API.

**How it showed.** With the old and the new authority in `ca.pem`, curl refused the new certificates (`curl_fails_with_both_authorities`).

**The cause.** Every authority had the same name, and OpenSSL tries only the first of a name.

**The fix.** Each authority gets a name of its own, which also differs from those of earlier releases.

**The test.** `no_two_authorities_have_one_name`.

**The cost.** None.
