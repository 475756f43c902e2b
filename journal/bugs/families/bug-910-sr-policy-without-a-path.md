# Bug 910: an SR policy from eBGP lost its path, and replaced a good one

**Who found it.** A tester of the address families.

**How it showed.** The head end, and eBGP peers, were sent the policy without Tunnel Encapsulation (`sr_policy_from_ebgp_has_no_path.py`).

**The cause.** Only the decoder checked that a policy has a path and a head end. The border filter and policies removed attributes later.

**The fix.** Import and export apply the same check after their edits (`Attributes::suffice_for`). `why` gives the reason for a refusal on import.

**The test.** The two tests whose names begin with `bug_910`.

**The cost.** Until [bug 1850](bug-1850-ebgp-evpn-loses-its-tunnels.md) was fixed, an SR policy crossed eBGP only with `attributes.allow = [23]`.

**Not chosen.** Keeping the attribute in these families would let segment lists out of the AS under settings that are documented to stop them.
