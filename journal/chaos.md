# An hour of faults

`chaos` runs seven nodes and 200 clients under 3,000 changes a second, and strikes one node at a time: a
power cut, a crash, a pause, a restart with a good, empty, old or corrupt disk, a drain, a partition, or
the loss of its peer-facing link. Three in ten are aimed at the leader. A fault lasts from 0.1 to 12 s, and the
next follows once the cluster has settled. Every client is judged every minute.

Its test of memory turned out to be weak: a node is restarted every minute or two, so a slow leak cannot
show. `soak` therefore runs the same churn for half an hour, with faults that restart nothing.
