# What a burst waits for

## Holds

A route that changes during three [withdraw barriers](one-quiet-barrier.md) in a row had its peers' input held. The skewed burst has about 400 hot UPDATEs, of which some count 60 times a second.
Between sites a barrier takes over 20 ms, so such a route disturbs three of four. Some route was always starved, and the busiest peers were [held half of the time](distance-and-credit.md#figures).

| option | why not, or why |
| --- | --- |
| Hold only when export says that a peer waits | A source waits whenever its own path wins again. On paper that still starves 25 routes a second. |
| Always wait for more barriers | A lone flapper would keep a withdrawn route alive for longer, when a hold costs nobody else anything. |
| Wait longer the more routes are decided | Built first. A flapper with 200 prefixes then put its own hold off (`a_flapper_puts_no_report_off_for_long`). |
| **Wait longer the more routes change that had rested** | Those are what a hold would delay. Each 150 a second add a barrier, up to 30 or about a second. |

The price: in a burst, a route that never rests keeps a hidden withdrawal back for up to 30 barriers more. `input_holds_total` counts the holds, and so does `stories/bursts.rs`.
