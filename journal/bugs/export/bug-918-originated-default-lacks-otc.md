# Bug 918: the originated default route lacks ONLY_TO_CUSTOMER

**Found** by a tester of export.

**Seen.** With `local_role` "provider", "peer" or "route-server", every route had attribute 35 but that of `default_originate`.

**Cause.** Its attributes are built with the configuration, and that code did not apply the role.

**Fix.** It calls `Relation::release`, as export does for other routes. The limit of size is checked before that, so every saved configuration stays valid.

**Cost.** A hand-over from 0.2.0 does not compare the originated route, so such a peer gets the attribute only with a refresh.

**Test.** `an_originated_default_route_is_marked_as_our_role_requires`, and `default_route_lacks_only_to_customer.py`. The first fails without the call of `release`.
