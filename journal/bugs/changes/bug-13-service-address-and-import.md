# Bug 13: a new service address was not applied to old routes

**How it showed.** After the IPv6 service address changed, a route through the new one stayed advertised, and one through the old stayed missing
(`testing/cases/service_address_change.py`).

**Cause.** Import refuses a route whose next hop is a service address, but the addresses were not in the import fingerprint.

**Fix.** They are. We held all else that import reads against it: our AS, router id and cluster id, each peer's policy, filters and role, and the locations. A peer's own
`role` and `asn` end its session, which is [bug 5](../deciding/bug-05-leak-of-an-ended-peer.md). All that export reads is in its group's fingerprint.

**Test.** A row of `the_import_fingerprint_follows_what_decisions_depend_on`.

**Cost.** Such a change has every shard read again.

**A second reader** reran the case, and held what import reads against the fingerprint. Nothing came of it.
