# A machine for each node

On one machine, all nodes and peers share 32 cores, and threads of the lab supply the distance between sites. That leaves two questions open.

1. **Does a node's own hardware add capacity?** On one machine three nodes beat sixteen, but there a new node brings no processor.
   We expect that sending and encoding scale with the nodes, and that loading a table does not, as every node applies every decision.
2. **Do the figures for sites and deaths hold on a real network?** `kestrel-sites` has a burst p99 of 888 ms on one machine, against a target of 250.
   If processors are what it lacks, that falls to about 150 ms once each node has its own. If the protocol is the cause, it stays.

## Plan

3, 6 and 12 nodes, each on its own virtual machine: the fewest that put one, two and four nodes in each of three sites.
`apart-sites` runs signed, with the sites 20 ms apart and as many clients as the links carry. `apart-policies` makes encoding the limit.
Kernel TCP between the same machines gives the links' own limit. We aim at three runs of each figure.

After the first runs there is a third question. With 1,200 clients the burst has a tail of seconds, though neither processors nor links are full.
Is that [the common window](one-window.md#on-a-machine-that-is-short-of-processors), or lost packets? A build with the window switched off takes turns with the usual one.

The second set of machines was short of processors, and several runs were cut off. A third set, if it is quiet, is to repeat `apart-policies`, and to give 12 nodes with 300 clients and the comparison of windows.
