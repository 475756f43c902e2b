# Bug 969: pre-policy routes had a well-known attribute 255

**Seen.** A tester of the connectors found it. It stood in place of AIGP or an unknown non-transitive attribute, and made the UPDATE malformed.

**Cause.** The Adj-RIB-In appends a private list of dropped attributes to each set, for import policy. BMP encoded the stored bytes.

**Fix.** BMP's encoder takes only `WireAttrs`, whose one constructor leaves the list out. The other readers of stored sets run import or parse them first.

**Test.** `the_list_of_dropped_attributes_is_not_sent`, and `bmp_sends_a_private_attribute.py`.

**Cost.** None. The dropped attributes' values are not stored, so a collector still does not see them.
