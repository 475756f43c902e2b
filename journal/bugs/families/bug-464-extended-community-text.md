# Bug 464: an extended community was shown with a text that did not match it

**How it showed.** By reading. A route target of type 2 with an AS number under 65,536 was shown as `rt:65000:7`, which policy read as type 0. Those shown in hexadecimal could not be typed at all.

**The cause.** The API and policy each had their own idea of the text.

**The fix.** `bgp::ExtendedCommunity` shows each value in one way, with `L` after a small AS number in four bytes, as route distinguishers already had. Policy reads that, and hexadecimal.
To let `rt:65000:7` match both types was rejected: routers compare route targets by their bytes, and `add_community` would still have to choose.

**The test.** `an_extended_community_typed_as_it_is_shown_names_its_bytes` goes through all 65,536 types and subtypes.

**The cost.** That one form is shown differently, also in JSON.
