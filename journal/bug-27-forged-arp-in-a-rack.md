# Forged ARP in each rack ended every session, although the routers were pinned

**How it showed.** `testing/cases/rack_stranger.py`: under `routed`, a stranger claimed the router's address, and every uplink went down.

**Cause.** `gateway_macs` covered only the frames that we address ourselves. The uplinks and BFD are the kernel's, which believes any ARP.
The nodes' own links may go through the same router.

**Fix.** Under `routed` a thread keeps each pinned gateway in the kernel's table as a permanent entry, and looks once a second that it is still there.
An entry is kept only while the gateway answers at that MAC. Otherwise a wrong pin, or a router that was replaced, would cut the node off from the
cluster, which alone can change the pin. Our entries are marked: an operator's are left alone, and a starting node removes those of its last process.

**Tests.** `the_kernel_believes_no_forged_arp_for_a_pinned_gateway` in `stratus/src/threads/pins.rs`, which fails if no entry is made, and
`the_kernel_is_given_a_pin_only_while_the_gateway_answers_at_that_mac` in `node/src/steering/door/tests.rs`. Only the case shows the two together.

**Cost.** It takes CAP_NET_ADMIN and a netlink socket, which the packaged unit now allows. A node without them, as in the container, logs an error that says how to
add the entries by hand. A node that has stopped leaves its entries behind. One that has not joined its cluster yet pins nothing.

**Not taken.** With CAP_NET_RAW alone we could watch for the kernel's frames to a wrong MAC, and send each again. The stranger would still get
the originals, and with them BFD's discriminators.
