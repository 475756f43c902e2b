# Bug 1881: on a VLAN, Debian 12's kernel refused every large frame

**Who found it.** A second reader of Linux's source, who then measured it in QEMU.

**How it showed.** On Linux 6.1.176, with a VLAN on virtio-net, BIRD took 49 s or more for 20,000 routes, against 2 to 5 s elsewhere. The log repeated `Cannot allocate memory`, and `doctor` found nothing.

**The cause.** `packet_snd` takes the IP header to begin after the device's `hard_header_len`. On a VLAN of a card that cannot insert tags that was 18, so segmentation looks four bytes too late and fails.
In the source of 6.1.197 and 6.12.124 it is 14.

**Can the frame be built otherwise?** No, by that source. The kernel corrects the offset only for a tagged frame, which the VLAN would tag again. A datagram socket would place the header rightly, but has no `virtio_net_hdr`.
Sending on the parent interface would bypass the VLAN's queue and filters.

**The fix.** When the kernel refuses a frame that asks for segmentation, the thread cuts that frame and all later ones itself, so nothing is lost. That covers forwarded and relayed frames too. `doctor` sends one such frame, and reports a refusal.

**The test.** `bug_1881_a_frame_is_cut_as_the_device_would_cut_it`. The refusal itself needs that kernel, so no case has it.

**What is left.** Behind a qdisc on the VLAN itself the kernel would drop the frame later, with no error (read, not tried). Nodes cannot learn that from the send, so `doctor` watches for its frame on a second socket, and fails if that never leaves.
In `doctor_finds_dropped_segments.py`, a qdisc that drops the frame stands in for that kernel.
