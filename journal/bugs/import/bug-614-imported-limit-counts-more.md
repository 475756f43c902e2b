# Bug 614: an imported limit counted more routes, without a word

FRR's `maximum-prefix`, BIRD's `import limit` and Junos's `accepted-prefix-limit` count the routes that pass the filter. `max_prefixes` counts all that are sent, and `import` did not say so.
With a limit of 10, and 20 routes that the filter refuses, FRR 8.4.4 kept the session and Stratus ended it. The other two routers were not tried.

**Test.** Among the tests of the crate `migrate`.
