# Bug 371: A graceful restart wipes the timer of an unfinished refresh, and routes that were not sent again outlive their 360 s

A neighbour of bug 248, which needs three refreshes. This needs one.

**Who found it.** A tester of the clients.

**Promise.** S8. docs/standards.md: "Routes that a peer does not resend after its own BoRR are withdrawn at its EoRR, or after 360 s."

**Trigger.** A peer sends a BoRR and some of its routes, and no EoRR. Within the 360 s its connection is lost, and it restarts gracefully.

**Seen.** The route was still at the client 386 s after the BoRR, when the script stops (2 runs of 2; the control lost it after 360.1 s).
In a further run, with four such peers, VPN routes and takeovers, whose connections were lost for good after 300 s with a Restart Time of 120 s, all four lost theirs after 422 to 424 s.
By the code the most is 360 s, the Restart Time, and another 360 s.

**Cause.** `Staleness::lose` gives up only the families that await an End-of-RIB. For one that awaits an EoRR it overwrites `begun` and `left_s`, and clears `overtaken`, so routes that were stale already start afresh with the others.

**How ordinary.** Rare: a router that hangs in a refresh, and is then restarted. Its End-of-RIB ends the routes in any case.

**The fix.** A refresh that a restart overtakes keeps its deadline, like one that another refresh does ([bug 248](bug-248-stale-timer-shared.md)). That deadline ends routes, and not the restart.

**The test.** `nor_does_a_restart_whether_or_not_the_peer_is_back`, and the case `restart_prolongs_a_refresh`.

**The cost.** None beyond that of bug 248.
