# Bug 483: many slow readers of large routes are closed at the least budget

Mended. It came with the exact export: f675947c passes the same case.

`reviews_pass_the_budget.py` has 480 clients on three nodes with 256 MiB. They read 100 KB/s, while 1,000 routes with 2 KB of attributes change at 320 KB/s. All 65,000 routes have one origin AS. No node fails.

| | sessions closed for unread output | peak of a node, MiB |
| --- | --- | --- |
| f675947c | 0 | 88 |
| the exact export | 341 to 410 | 154 to 214 |

The old export kept such peers in one cached pass. Now they come to hold different views, so by our reading each gets chunks of its own: 512 KiB, or up to 4 MiB inside one home. All three copies of its session keep those until it has read them.

It also costs time. In `reviews_freeze_slow_clients.py`, 240 clients lag in a table of a million routes when their export policy changes. On four busy cores the last was right after 15, 17 and 33 s,
against 2.4 and 4.3 s at f675947c in turns, and the case missed its 30 s in two runs of four. By our reading each client's old view names a step of its own, so the whole table is rendered under both policies once for each.

## What was tried first

[`small-offers.patch`](../../../experiments/small-offers.patch) offers a session what it reads in half a second, and cuts steps to that, while chunks take over an eighth of their budget. Each run was on a busy machine.

| steps | outcome |
| --- | --- |
| 32 KiB, or eight times that inside one home | 465 closed |
| 32 KiB | None was closed, and no node took over 110 MB at the end. But each used three quarters of a core, and only 446 clients had connected after 200 s. |
| 128 KiB | The case had not got past connecting after 110 s. |

The likely cost is that a step, and each cut on the way to it, reads and hashes its whole page, which inside one home has up to 32,768 rows. Small steps need a page whose rows can be found by position.

## The fix

Each row adds to the one above. They are single runs on four cores of a busy machine.

| change | `reviews_pass_the_budget.py` |
| --- | --- |
| A step is what the peer reads in half a second, or its even share of a twelfth of the room for routes. A cut in the cache stays valid when its page changes. | 17 closed: the first to connect, whose shares were still large |
| Shares are reckoned for at least 64 sessions. | None closed, with 190 to 213 MiB. Nodes used 0.8 cores, 37% of that to find rows by position. On starved cores connecting took 88 s. |
| Changes overtake a backlog only if they fit one step. | None closed. All had connected after 10 s, with 81 MiB. |

Overtaking was what kept the clients apart. At 160 changes a second the table counted as calm, although the changes were three times what a client read. Each punched a hole of its own into the
client's ranges, and a step with holes is shared with nobody. That is also why the first patch was slow.

For new rules, the step from the *present* table under the former rules is the same for all peers. Where it is empty, a peer needs only the routes that changed since its view. Where the page has not changed since, it is the
peer's own step. With that the last client of `reviews_freeze_slow_clients.py` was right after 10 s.

## Not built

- **Common marks.** All lagging peers would step to the same past index, which needs differences between two past states. A mark cannot be older than the floor, about 2 s, and a round here takes 20 s.
  On paper that leaves 24 distinct chunks of 700 KB for each owner, or 50 MB on each node, where 54 close peers. It also bounds nothing for clients with policies of their own.
- **A page in two parts,** its unchanged routes for all and its changed ones for each peer. So a lagging peer still renders a page for itself if the new rules change a route there and another has changed since its view.
