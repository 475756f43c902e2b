# Bug 1101: a change of AIGP repeats routes on eBGP

**Found** by a tester of the families.

**Seen.** Each change of only the AIGP of labelled routes sent them to an eBGP peer again, unchanged.

**Cause.** AIGP was removed as the UPDATE was written, after the old and the new attributes had been compared.

**Fix.** It is removed with the other attributes that stay inside the AS. Listings and previews use that code too, which mends bug 1029.

**Test.** `a_change_of_aigp_alone_is_not_sent_over_ebgp`, and `aigp_change_repeats_routes_on_ebgp.py`.
