# Bug 178: the lab blamed the reset of a connection that the peer had given up

**How it showed.** `power` failed once in CI, with "was sent a RST" for most of the listening peers, once each. The start of its report was cut off.

**The cause** is in the check. If an outage lasts long enough, a peer's hold timer expires and it closes its socket. Its FIN waits behind a KEEPALIVE that nobody has acknowledged, so the capture never sees it.
The peer calls again, the phase converges, and the closes so far are excused. Its kernel still resends that KEEPALIVE, 13 and 25 s after the first try. The new cluster does not know the connection and resets it, as TCP must.
If that falls in a phase where no session may drop, it was blamed. The lab takes 3 to 5 s to power six nodes off, so a slow run of `power` comes close to the hold time of 9 s.

**The fix.** When a phase with `may_drop` ends, a connection that its peer has replaced by then counts as closed. Each peer's newest connection is watched as before, and so is one that is replaced in any other phase.
The scenario, its limits and its seed are unchanged. The capture now lists five of its findings and counts the rest, and `make test` repeats its failures at the end, so that a cause is not cut off again.

**The test** is `after_a_drop_only_a_connection_that_was_replaced_in_it_may_be_reset`. On real processes we took `power`'s phase `all` with the restart at 14 s, and then 20 s of churn.
The old lab failed twice of twice, with 29 and 11 such lines and no other. The new one passed three times of three.

**What we do not know.** The run in CI cannot be repeated, so this is the likely cause and not a proven one. `power`, or its last phases, with one restart delayed by up to 8 s, failed in this way once in 22 runs.

**A wrong guess.** We first took it for a run that had ended early, because a node had lost the confirmed configuration. That would print the same last lines.
288 power cuts of the phase `corrupt-disk` on an overloaded machine showed nothing of the kind.

**The cost.** None: the program is unchanged.

**A second reader** read the change, and [found the check as strict](../../changed-tests.md) as before.
