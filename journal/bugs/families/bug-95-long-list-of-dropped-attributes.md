# Bug 95: a long list of dropped attributes was sent to peers

**How it showed.** A second reader of [bug 15](bug-15-attributes-that-filters-never-saw.md) sent a route with 100 unknown non-transitive attributes. A client was sent it with a well-known
attribute of type 255, for which a router resets its session (RFC 4271, section 6.3).

**Cause.** The list of dropped attributes is known by its flags and type. With 86 entries it is longer than 255 bytes, and gains the flag for an extended length. It then
passed for an attribute that is kept: filters did not read it, and import did not take it off.

**Fix.** That flag is ignored.

**Test.** `any_number_of_dropped_attributes_is_seen_and_leaves_no_trace`.

**Cost.** None.
