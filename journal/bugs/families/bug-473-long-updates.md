# Bug 473: UPDATEs were filled to 65,535 bytes, with no setting against it

**How it showed.** After FRR's issue 22423. FRR 8.4 with `delayopen` offers extended messages, and resets over the first. 2,000 ordinary prefixes with one set of attributes kept it down for good (`long_updates_reset_frr`).

**The options.** Offering them only on request, as BIRD does, would withhold long routes from peers that get them today. A setting alone leaves the default broken.

**The fix.** An UPDATE is filled to 4,096 bytes unless its first route needs more. For a peer that must never see a long one, its group can say `extended_messages = false`.

**The test.** `an_extended_message_is_sent_only_for_a_route_that_needs_it`, and that of [bug 474](../restart/bug-474-offered-but-refused.md) for the setting.

**The cost.** A set of attributes that has over a thousand prefixes is repeated every 4 kB: by arithmetic 2% more bytes for 80 bytes of attributes. Peers that do not offer extended messages always got that.
