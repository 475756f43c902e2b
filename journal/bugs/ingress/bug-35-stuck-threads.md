# Bug 35: a stopped forwarder ended sessions while the node said that it was live

**How it showed.** `testing/cases/stuck_forwarder.py` stops that one thread on the door's holder. A third of the sessions or more ended.

**Cause.** Workers vouch for each other, but nothing watched the threads beside them.

**Fix.** Those threads have a pulse (`stratus/src/pulse.rs`). While one has stopped, the node reports no progress, so it is taken out like one with a stuck worker, and `/live` says 503.

| thread | if it stops |
| --- | --- |
| forwarder | noticed after 0.1 s |
| filter, bfd, admin | after 4 s. Frames reach steering all the same, and a router gives up a route without BFD by itself. |
| dialer | after 32 s, as it parses long configurations. A link that it fails to make anew is a faulty link sooner. |
| control, workers | as before: the node is silent, or stuck |
| main | `/live` does not answer. No session waits for it. |
| disk, logs, pins | not watched. They wait for a disk, a pipe or the kernel so that no other thread must, and a save that does not end fails its command. |
| heap, watchdogs | not watched. No packet waits for them. |

**Tests.** The case is the test of the whole. The pulse has a unit test.

**Cost.** An idle forwarder wakes 20 times a second.

**A second reader** ran the case again, which passed, and read each thread's loop for a sleep that its pulse does not end. None was found.

**A second reader** added `no_progress_is_reported_while_the_forwarder_stands_still` in `stratus/src/threads/worker.rs`, which fails if the pulse is ignored. That the forwarder itself beats, only the case shows.
