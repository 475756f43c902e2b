# Bug 1202: a node's own `interface` barred the hand-over

**Who found it.** A tester of the fixes of restores and upgrades.

**How it showed.** The command said that it could not try the interface.

**The cause.** The probes of [bug 992](bug-992-hand-over-to-a-dead-data-path.md) used the name in the running configuration.

**The fix.** They were taken out.

**The test.** The case `own_interface_bars_the_hand_over`.

**The cost.** That bug is open again.
