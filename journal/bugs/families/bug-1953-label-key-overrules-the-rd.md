# Bug 1953: `ambiguous_labels` made VPN routes that were not ambiguous unreadable

**Who found it.** A tester of the fix of [bug 912](bug-912-label-without-bottom-bit.md), which caused it. No release had it.

**How it showed.** With `"stack"`, a VPN withdrawal whose label lacked the bottom-of-stack bit left its route, although that label means nothing. With `"single"`, a VPN route with two labels became another route.

**The cause.** The key came before the test of the route distinguisher, and a group has one key for all its families.

**The fix.** In a VPN, the key decides only where the route distinguisher does not.

**The test.** `bug_1953_the_groups_key_does_not_overrule_a_route_distinguisher`.
