# Six changes of tests, read by somebody else

A test that is changed to pass must stay as strict. A second reader, who wrote none of these, checked each.

## Three that made tests steady

| commit | what it does | as strict? |
| --- | --- | --- |
| 47a3cf4, `interop` | FRR gets `coalesce-time 0`. | Yes. No check, limit or route changes. FRR now sends its first routes a second sooner, and not in one batch. That batch was no case of its own for Stratus, whose peers send whole tables in every other scenario. |
| d7c926d, `backbone` | The capture reads all that has arrived before closes are excused, or blamed. | Yes. The same peers are excused at the same steps. A close of one of those peers in the wait, which is some 20 ms on a quiet wire, is now excused with them. `blame_closes` is stricter: a reset that had not been read could be excused later. |
| ef0f0ac, the watchdog | It also counts the bytes that the thread has read from disk. | Yes: it changes the program and no test. A loop that keeps reading from disk is not condemned, as one that kept faulting was not before, and no guarded stage reads files. Without `/proc/thread-self/io` it is as it was. |

These three were read, and not run again.

## Three that covered less

Each was undone on ef0f0ac, and run. **None hid a failure in these runs.**

| commit | what it gave up | undone |
| --- | --- | --- |
| 953867f, overload comes last | Large routes never meet an expired Restart Time, a partial fault or a dismissal. | The 150 first seeds with `overload` pass in either order. The old one takes 28% more processor time. |
| 48ea06a, a lighter `policy-edit` | Sixty feeds no longer load one after another, so a prefix is not decided and sent again for each path. | Seeds 1 and 2 pass on eight cores, with no session lost and at most 447 MiB of 1,024. Seed 1 takes 67 s against 29, and the peers are sent 11.8 GB against 3.1. |
| 2fab6ac, a longer excuse after loss | After 40% loss, a node may be taken out for up to 3 s longer without blame, and a deaf peer be closed as much later. | The first 500 seeds, and the first 300 with `partial`, pass without it. |

The first two traded cover for time. What the old `policy-edit` shows is a price: a group that gets all paths is sent four times as much when feeds arrive in turn.
The third is right on its face, since a connection does stand still until its lost packet is resent. The seed that called for it was not recorded, and we found none.
