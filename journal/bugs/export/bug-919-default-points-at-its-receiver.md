# Bug 919: a router was sent a default route to itself

**Who found it.** A tester of the manual's caveats.

**How it showed.** The client that `default_originate.next_hops` names got that route too, against RFC 4271 section 5.1.3.

**The cause.** The originated route had no source, so no peer was left out.

**The fix.** Its next hop counts as its source, in export, listings, counts, `why` and previews. The hand-over format defines what a peer holds of originated routes: what 0.2.0 sends.
A departing session ends with the UPDATEs that bring that about, and a later release drops them. A session from 0.2.0 is sent the opposite ones. That also gives it ONLY_TO_CUSTOMER (bug 918) without a refresh.

**The test.** `our_default_route_is_not_sent_to_its_next_hop`, `bug_919_our_default_route_is_not_listed_for_its_next_hop`, and `own_routes_follow_a_hand_over.py` in both directions.

**The cost.** One field in the hand-over format. A router whose session uses another of its addresses is still sent the route, as we cannot know that address.

**Wrong guesses.** A first fix changed only export, and caused bugs [1181](../upgrade/bug-1181-hand-over-strands-a-default-route.md) and [1182](../answers/bug-1182-unsent-default-is-listed.md).
