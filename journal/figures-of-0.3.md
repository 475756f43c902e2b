# The figures of 0.3

[The tables](../docs/performance.md) have the runs, and [where the time goes](where-the-time-goes.md) their rooflines.
