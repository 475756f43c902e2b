# Bug 1891: under systemd `doctor` skipped the check of forwarding

**How it showed.** By reading. The unit's `ProcSubset=pid` hides `/proc/sys`, and a setting that could not be read counted as off.

**The fix.** `doctor` asks by netlink, and says `unproven` if the kernel does not answer. Dropping `ProcSubset` would have been shorter, but weakens the unit.

**The test.** `doctor_is_blind_under_the_unit.py` mounts such a `/proc`, and fails on 4833e38c. systemd itself was not run.
