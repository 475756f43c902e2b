# Bug 148: a filter or a term could take ONLY_TO_CUSTOMER off, and so leak

**How it showed.** A second reader gave an update group with `local_role = "customer"` an export policy with `remove_attribute = [35]`. A route that was marked for customers only was then released to the provider.
Section 5 of RFC 9234 says that the mark must be kept, and that an operator must not be able to alter its procedures. It was not run on real processes.

**Cause.** Type 35 counted as removable. Export policy runs before the check on the way out, and `attributes.discard` before the check on the way in.

**Fix.** A new configuration in which any group has `local_role` is refused if it discards or removes type 35. Checking earlier would not do, as an iBGP group could still take off the mark that an eBGP group
relies on. Without roles the attribute stays removable, for routers that it harms. A configuration that is already in force is still read, and is refused at its next `apply`.

**Test.** `only_to_customer_cannot_be_taken_off_where_roles_are_in_use` fails without the fix.

**Cost.** Such a file must be changed.
