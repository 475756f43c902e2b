# Bug 1884: pinning a VRRP gateway removed its protection from floods

**Who found it.** A second reader.

**The cause.** The manual says to pin the virtual MAC. The kernel's filter compared that with the frame's source, which in a VRRP router's answer is its physical MAC (RFC 9568 sections 8.1.2 and 8.2.2).
The answers then shared a queue with all other ARP, where a flood could crowd them out.

**The fix.** The filter compares the MAC that the message names, as `wire` always did: ARP's sender, or an advertisement's one option. Without an option, the frame's source counts.
A forger can write either field, so the pin protects as much as before.
A first form tried both places for each gateway, and took the largest program too near the kernel's limit. The place is now chosen once, in five instructions, for which the Bloom filters give up two of their 993 words.

**The test.** `bug_1884_a_pinned_vrrp_gateway_may_answer_from_its_physical_mac` runs the program in the kernel. No real VRRP router was tried.

**What is left.** Such a router's IPv6 solicitations, and advertisements with further options, still share the common queue.
