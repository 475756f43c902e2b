# Bug 540: IPv6 fragments were never reassembled

**Seen.** After [bug 475](bug-475-fragments.md) was mended, an IPv6 peer whose segments came in fragments still got none through, and its session timed out.

**Cause.** `etherparse` 0.19.2 takes the More Fragments flag of an IPv6 header from the top bit of its fourth byte, and the offset from the lowest five. RFC 8200 has the flag in the lowest bit.
Our unit test wrote its headers with the same library, so the two agreed, and the case on real processes had only IPv4.

**Fix.** We read those two bytes ourselves, and the test writes them by hand.

**Test.** `ipv6_fragments_are_misread.py`, which fails before the fix, and the tests of `wire/src/fragments.rs`.
