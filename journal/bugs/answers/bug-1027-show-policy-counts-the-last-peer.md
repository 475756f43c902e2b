# Bug 1027: `show policy` counted for a group's last peer alone

**Who found it.** A tester of the commands' answers.

**How it showed.** A term that withheld 100 IPv4 routes showed 0, as the last entry had only IPv6.

**The cause.** One entry's families, location and ADD-PATH stood for all that share a policy.

**The fix.** The census takes the rules of every entry, and counts a path once if any of them is offered it.

**The test.** `bug_1027_a_path_is_one_hit_if_any_peer_of_the_group_is_offered_it`, and `show_policy_counts_for_the_last_peer.py`.

**The cost.** The command runs the policy once for each distinct set of rules in a group.
