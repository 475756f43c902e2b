# The first version

Commit `a37f003`, tagged `first-version`, is the first that passed `smoke`, `takeover` and `kestrel`.
It is the baseline for all later work on speed. `make bench` builds its `stratus` and runs it under
today's lab, in turn with today's, and [the performance page](../docs/performance.md) has that comparison.

Its first `kestrel` on a quiet machine (32 vCPUs of an AMD EPYC, seed 9100, one run, all checks passed):

| | |
| --- | --- |
| 4M paths in | 4.1 s |
| full table to 1,200 clients | 1.85 s |
| p99, skewed and even burst | 43 and 24 ms |
| 900,000 prefixes withdrawn, and announced | 4.2 and 3.2 s |
| peak memory of a node | 546 MiB |
