# Bug 1564: the manual promised 3,000 sessions with 1,024 MiB, and three nodes admit fewer

**Who found it.** A tester of the core, who connected addresses of a range until one was refused, at about 2,950.

**The cause.** `most_sessions` (crates/node/src/memory/ranges.rs) divides 576 MiB of route memory by 200 KiB, which gives 2,949. docs/configuration.md had rounded that up.

**The fix.** The manual has the exact figure. The product is unchanged, and there is no test.
