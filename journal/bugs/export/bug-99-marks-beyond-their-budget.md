# Bug 99: with no fault, many slow clients were sent announcements twice

**How it shows.** In the first phase of `reimport`, 100 clients join four nodes while a million prefixes still come in. At ee09c2a, 40 of them were sent a route that they already held (P1).
`many_closing_passes` is smaller: 36 clients on three nodes read more slowly than 300,000 prefixes change. 28 of them were sent 1,480,120 repeats. With 6 clients there was none.
No session ended.

**Cause.** Such a client's End-of-RIB follows [a closing pass](../../end-of-rib.md), and the session keeps a mark for each route that this sent early. `Resources::lend_marks` gives out none
once a node has 1.3 million, and the next pass then repeats those routes. Sessions that share a pass share its lists too, but a list is counted once for each of them.

**Fix.** A chunk of a closing pass now scans its shards when it is made, and so has every route of its stretch of keys that has changed by then. One index for the chunk then says which routes the peer has had,
where each needed a hash. This is the wrong guess of [bug 87](bug-87-repeats-after-a-takeover.md), made true: no route is missing from a plan that was made earlier.

**Test.** `any_number_of_slow_peers_is_sent_nothing_twice_after_their_closing_passes`.

**Cost.** The record `SentEarly` changes its form, and is far shorter. A closing pass sends more routes early, and so takes longer. Hashes, and their budget, remain for passes of one chunk, for shards with over 32,768 entries,
and for chunks with a quarantined path.

**Wrong guesses.** To count a shared list once would have helped only clients that share their closing pass. And the repeats at Kestrel's size have [another cause](../../doubts.md#advertisements-of-what-a-client-already-held).

**A second reader** saw the test fail without the fix, and reran the case. The model had hardly two routes in a shard, so no chunk of a closing pass ended inside one.
`closing_passes_over_few_shards_lose_no_route_whatever_happens` now has them end there, and has shards become crowded in mid-pass. It passed 4,000 seeds.
