# Open: bug 99, with no fault, many slow clients are sent announcements twice

**How it shows.** In the first phase of `reimport`, 100 clients join four nodes while a million prefixes still come in. At ee09c2a, 40 of them were sent a route that they already held (P1).
`many_closing_passes` is smaller: 36 clients on three nodes read more slowly than 300,000 prefixes change. 28 of them were sent 1,480,120 repeats. With 6 clients there was none.
No session ended.

**Cause.** Such a client's End-of-RIB follows [a closing pass](end-of-rib.md), and the session keeps a mark for each route that this sent early. `Resources::lend_marks` gives out none
once a node has 1.3 million, and the next pass then repeats those routes. Sessions that share a pass share its lists too, but a list is counted once for each of them.
That fits the two sizes of the case, but we have not watched the budget itself. It may also explain the repeats that were counted at Kestrel's size.

**Fix.** None was tried.
