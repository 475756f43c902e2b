# Doubts that were tried

## A flood by one who can read sequence numbers

A peer flooded 1 and 300 sessions of its own with the right numbers, while blind forgeries made twenty bystanders count as flooded (`flood_with_known_numbers`). At up to 250,000 packets a second no bystander lost its session.
A test of a door did show that they could be stopped, which is [bug 120](bug-120-flood-with-known-numbers.md).

## Advertisements of what a client already held

An outside checker counted 9,208 and 29,527 at Kestrel's size, and all of the first came in phases with no fault of a node. Three nodes with 12 clients and no fault gave 1,381 while full feeds came in, and none, twice, when the same feeds had no MED.
With MED, a new path can make an earlier winner the best again. If a big pass has left that route out, the next does not know which decision the client has, and sends the newest. So two changes were merged into one UPDATE where one
reflector would have sent two, and the lab's checker allows just that. Some 3,700 came in phases with both churn and a partition, where a backup that comes and goes does the same; we did not trace those one by one.
