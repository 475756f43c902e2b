# Bug 27: forged ARP in each rack ended every session, although the routers were pinned

**How it showed.** `testing/cases/rack_stranger.py`: under `routed`, a stranger claimed the router's address, and every uplink went down.

**Cause.** `gateway_macs` covered only the frames that we address ourselves. The uplinks and BFD are the kernel's, which believes any ARP.
The nodes' own links may go through the same router.

**Fix.** Under `routed` a thread keeps each pinned gateway in the kernel's table as a permanent entry, and looks once a second that it is still there.
An entry is kept only while the gateway answers at that MAC. Otherwise a wrong pin, or a router that was replaced, would cut the node off from the
cluster, which alone can change the pin. Our entries are marked: an operator's are left alone, and a starting node removes those of its last process.

**Tests.** `the_kernel_believes_no_forged_arp_for_a_pinned_gateway` in `stratus/src/threads/pins.rs`, which fails if no entry is made, and
`the_kernel_is_given_a_pin_only_while_the_gateway_answers_at_that_mac` in `node/src/steering/door/tests.rs`. Only the case shows the two together.

**Cost.** It takes CAP_NET_ADMIN and a netlink socket. The packaged unit allows the socket, and [routed.md](../../../docs/routed.md#the-nodes) shows how to add the capability.
A node without it logs an error that says so, or how to add the entries by hand. A node that has stopped leaves its entries behind. One that has not joined its cluster yet pins nothing.

**Not taken.** With CAP_NET_RAW alone we could watch for the kernel's frames to a wrong MAC, and send each again. The stranger would still get
the originals, and with them BFD's discriminators.

**A second reader** found that the unit gave CAP_NET_ADMIN to every node, against the promise of CAP_NET_RAW alone. Now only who pins under `routed` adds it.
A node that restarted also removed its pins before it had joined, and it may need them for that. It now keeps them for up to 20 s
(`a_node_that_starts_keeps_the_pins_of_its_last_process_until_it_knows_better`), so a router that was replaced meanwhile delays it by that long. After a reboot nothing is pinned until the node has joined.

The case passed again on the merged code, before these two changes.

## Without the capability

A node that could not pin only logged an error, and looked like any other. `show cluster` and the web page now call it `Unprotected` for as long as that lasts
(`a_node_whose_kernel_refuses_its_pins_says_so_until_it_needs_none`). That adds a field to the figures that nodes send each other.

We looked again for a way with CAP_NET_RAW alone. A packet socket cannot hand the kernel a frame, but it can have the router answer. We tried that in a namespace, with the router's
reply right behind each forged announcement. The entry was right at 4 of 300 looks: Linux takes an announcement at once, and no reply within a second of it.

**A second reader** read that change and ran its test, but no real node without the capability. The metrics do not have the flag, and the line names the capability whatever the kernel's error was.
