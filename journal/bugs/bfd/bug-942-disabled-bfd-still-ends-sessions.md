# Bug 942: disabled BFD still ended sessions

**Who found it.** A tester of graceful restart and BFD.

**How it showed.** BIRD closed after a second of loss, or 4 s after `peer clear`.

**The cause.** We still said Down, and fell silent when BGP ended.

**The fix.** While BFD is disabled, a connected peer is told nothing but Up, and one without a connection AdminDown. AdminDown to a connected peer was tried: BIRD 2.0.12 closes for it.

**The test.** `once_bfd_is_switched_off_the_router_is_not_told_down_for_its_silence`, and the case `disabled_bfd_still_ends_sessions`.

**The cost.** None. Bug 1156 remains.
