# Bug 680: groups that shared their first table were not sent our default route

Mended, and never released. It was found by reading.

If three or more update groups with `default_originate` differed only in their locations or filters, and their peers came up together, the shared encoder
took each peer to hold what its group makes of an empty table. That includes our default route, so none was sent it.

A first table now has no former group there either. The test is `groups_that_share_their_first_table_are_sent_our_default_route`.
