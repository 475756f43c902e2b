# Bug 202: two commands reported success after a failed write

**How it showed.** On real processes. With EPIPE injected into the TLS handshake, `config apply --credentials` printed nothing and exited with 0, though it had sent no request. Any command over TLS would.
And when `init` could not write a token, as on a full disk, it said so but left an empty file. The next run exited with 0 and left it empty. Certificates and the first configuration are written the same way.

**Cause.** A broken pipe is forgiven, as a reader such as `head` may stop early, and the check also looked beneath an error's context. `init` takes a file that exists for done.

**Fix.** Only a bare broken pipe is forgiven, which is how output fails. `init` removes a file that it has just made and could not fill.

**Tests.** `a_broken_pipe_to_the_node_is_no_success` in `stratus/src/cli/mod.rs`, and `stratus/tests/init.rs`. In the two cases above, the command now fails with its reason, and the second `init` writes the token.

**Cost.** None. A key whose certificate could not be written stays, and the next `init` fails with its name, as it never overwrites a key.

**A second reader** closed the output of a dozen commands, and found two older faults. `completions` complained of the broken pipe. `init` panicked between `ca.key` and `ca.pem`, and every later run then failed at that key.
Now both end quietly, and `init` does all its work (`a_reader_that_has_left_stops_no_work_and_gets_no_complaint`). `init` removed neither a dangling link nor an old key that stood in its way.
