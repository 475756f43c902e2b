# Bug 147: a route with a malformed SRv6 service was passed on without it

**How it showed.** A second reader held the check of the Prefix-SID against section 7 of RFC 9252, and a test of the codec showed it. An SRv6 service that is longer than its attribute, or a bad one beside
another fault, only had the attribute discarded. The route must be treated as withdrawn. Clients got it without its SID, and with a label field that may be a part of that SID. It was not run on real processes.

**Cause.** The first fault that was found gave the verdict, and a TLV that was cut short counted as a fault of the attribute, whatever its type.

**Fix.** The services are checked first, also one that is cut short. From eBGP the attribute is still only discarded.

**Test.** `rfc_9252_a_bad_srv6_service_withdraws_whatever_else_is_wrong` fails without the fix.

**Cost.** None.

**A second reader** ran the codec's tests, read the change, and found no hole. Nothing was run on real processes. A route still goes on without its SID in two cases, both as [the standards](../../../docs/standards.md#attributes-that-reset-routers) say: if the
service is sound and another TLV is not, and if it comes from eBGP, even where `attributes.allow` lists 40.
