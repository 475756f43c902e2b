# Routed steering

Across racks no address can move by ARP, and no frame can be handed on by changing its MAC.

## Handing on

A packet must reach the owner with its TTL and signature, and with the vnet header that says whether its
checksum was ever computed. It may be 64 KB long. And since the owner trusts that TTL, nobody but a node
may be able to send one.

UDP was the first plan. It needs a second port, fragments or segmentation of our own, and a key to
authenticate each datagram, since a source address proves nothing. The nodes already have authenticated
connections that carry whole messages of any size, so the frame simply goes on one of those, in a lane of
its own. The lane drops frames once 8 MiB are waiting, so a flood cannot break a link. The price is TCP
inside TCP: a loss between two nodes delays all the packets behind it. UDP was not built, so the two were
not compared.

## A dead node's route

A node that dies silently keeps its share of the traffic until its router's hold timer runs out, which is
ten times as long as the cluster needs to move its sessions. That share has packets of every owner in it.

Nobody can withdraw another's route, but anybody can beat it. The map counts the tenures that have ended,
and each node announces a MED that falls with that count. The dead node is left with the worse one.
