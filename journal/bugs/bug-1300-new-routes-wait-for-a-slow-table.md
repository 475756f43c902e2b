# Bug 1300: a burst of new routes waits for its turn in a slow first table

**Open, and no fix has been tried.** **Found** by a developer, beside [bug 1222](bug-1222-burst-waits-for-a-slow-refresh.md).

**Seen.** 600 prefixes from 50 origins appeared in the 20th second of a first table that was read at 60 KB/s. The client lacked 360 of them 30 s later. With 50 prefixes it lacked none.

**Cause (read).** The table remembers no places of a burst of over 512 changes ([bug 902](bug-902-changes-wait-for-a-slow-table.md)). In the unsent part, nothing else tells a new route from an old one.

**Lead.** Remember a burst by its homes, as returned routes are. A burst that is scattered over more homes than a peer may have ranges would still wait.

**Test.** `new_routes_wait_for_a_slow_table.py`.
