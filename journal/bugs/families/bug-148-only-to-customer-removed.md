# Bug 148: a filter or a term could take ONLY_TO_CUSTOMER off, and so leak

**How it showed.** A second reader gave an update group with `local_role = "customer"` an export policy with `remove_attribute = [35]`. A route that was marked for customers only was then released to the provider.
Section 5 of RFC 9234 says that the mark must be kept, and that an operator must not be able to alter its procedures. It was not run on real processes.

**Cause.** Type 35 counted as removable. Export policy runs before the check on the way out, and `attributes.discard` before the check on the way in.

**Fix.** A new configuration in which any group has `local_role` is refused if it discards or removes type 35. Checking earlier would not do, as an iBGP group could still take off the mark that an eBGP group
relies on. Without roles the attribute stays removable, for routers that it harms. A configuration that is already in force is still read, and is refused at its next `apply`.

**Test.** `only_to_customer_cannot_be_taken_off_where_roles_are_in_use` fails without the fix.

**Cost.** Such a file must be changed before it is applied, and before a node with an empty disk starts from it. The leak stays possible until then, and after a rollback to such a version.

**A second reader** found that the fix kept an upgraded node from starting, as `stratus run` held the node's own file to the new rule. The refusal of bug 15 did the same. Now a node that has a saved configuration only warns:
`a_node_returns_with_a_file_that_is_now_refused_but_no_new_one_starts_from_it` fails without that. Three real processes were started on such a file by a build without the rule, and one was upgraded: it stayed down. With the mended program
they came back, also from a loss of power, and could disable a peer, apply a corrected file, roll back by hand and by the timer, and remove a node. A wiped node joined once its file was corrected. `node add` was only read.
So were other ways to lose or forge the mark, and none was found: a malformed one withdraws the route, of two the first counts, no edit can set it, and no eBGP group is sent the stored bytes unchecked.

A third reader only read `open`, and ran nothing: it asks whether a file is saved, not whether that is used, so a node whose saved file is corrupt, or that of a cluster of one that now grows,
gets only the warning and starts from the refused file. That, and the leak of a saved configuration, became [bug 184](../changes/bug-184-saved-configuration-strips-the-mark.md).
