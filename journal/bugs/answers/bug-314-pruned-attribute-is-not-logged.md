# Bug 314: a bad tunnel or a repeated Prefix-SID TLV was taken out without a word

**Who found it.** A tester of the clients.

**How it showed.** The route was passed on without the bad part, and no node logged the fault.

**The cause.** The decoder reported only faults that cost the whole attribute.

**The fix.** An attribute that comes out shorter than it came is a fault too, `Problem::Part`.

**The test** is the case `pruned_attribute_is_not_logged`, which `make test` runs.

**The cost.** Those two attributes are read once more, and such an UPDATE counts as faulty in `show peer`.
