# Bug 1885: `fq_codel` drops frames and reports no overflow

Measured, and left as it is.

**Who found it.** A second reader of Linux's source.

**The fear.** A node learns of a full queue from ENOBUFS, which Debian's default qdisc never returns. That qdisc also drops at a standing queue of 5 ms, below our target of 8.

**The measurement.** The test machine's kernel has no `fq_codel`, so one node ran on Debian's 6.1.197 in QEMU, behind a token bucket of 16 Mbit/s. Four clients fetched 3 MB each, twice under each qdisc, in turns.

| `link_mbit` | qdisc | seconds | frames dropped |
| --- | --- | --- | --- |
| 16 | `pfifo` | 7.6, 7.6 | 0, 0 |
| 16 | `fq_codel` | 7.6, 7.5 | 24, 27 |
| unknown | `pfifo` | 7.2, 7.0 | 0, 0 |
| unknown | `fq_codel` | 7.3, 7.0 | 85, 125 |

The tables took about 8,400 segments. So the drops are real, and cost no time that this can show.

**Why.** The overflow that ENOBUFS reports is not reached: a node bounds what the kernel holds far below `fq_codel`'s 10,240 packets. CoDel's early drops are single losses, which SACK repairs.

| option | why not |
| --- | --- |
| A target below 5 ms | It is part of pacing and congestion control for every link, and nothing measured asks for it. |
| A finding of `doctor` | It would warn on every default installation, of no measured harm. |
| Bypass the qdisc | The operator's own shaping and filters would be skipped. |

**Not measured.** A small change's delay beside such a table, where a dropped last segment waits for a tail-loss probe; a fast link; a real card.
