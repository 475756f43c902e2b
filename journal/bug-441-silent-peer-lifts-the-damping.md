# Bug 441: while the only IPv6 peer is silent, a failing node is not damped

**Who found it.** A tester of faults.

**How it showed.** The one IPv6 peer had lost its power, and eight IPv4 peers answered. A node that failed seven times waited 2 s each time, and not up to 20 (P8). No session ended.

**The cause.** The fix of [bug 397](bug-397-damped-node-is-the-only-way.md) took the silence of either IP version for that of all peers.

**The fix.** Silence lifts the damping only if no peer of any version answers. What the probes show of one version still does.

**The test.** A row of `returns_to_service` in the detector's table, and the case `silent_peer_lifts_the_damping`.

**The cost.** A damped node waits even if it alone reaches one IP version, where no probe sees the others' fault.
