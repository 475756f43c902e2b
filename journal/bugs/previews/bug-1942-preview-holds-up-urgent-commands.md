# Bug 1942: a long preview held up `peer disable`

**How it showed.** With a policy of 16,000 terms under preview, `peer disable` on that node took 48 s. The dry run of a rollback waits for any preview, too.

**The cause.** A node has room for one large change, so those take turns. [Bug 1892](bug-1892-change-after-a-partial-preview.md) let a turn last five minutes instead of 15 s.

**The fix.** A preview that such a command waits for ends after 15 s, and its `apply` is refused. The same `peer disable` took 11 s. Another `diff` or `apply` ends no preview, or a periodic `diff` would starve every long one.

**The test.** `long_preview_holds_up_urgent_commands.py`. It also shows that a caller that hangs up, as a proxy does after its timeout, changes nothing.

**What a whole preview costs.** One run had a million prefixes from one peer, and 30 groups with an export policy each. Its three nodes shared four cores with a compiler and two other labs, so these are upper bounds.

| change | share that `diff` covered in 15 s | `apply` |
| --- | --- | --- |
| add a peer | needs no preview | 0.1 s |
| one group's export policy | 42% | 35 s |
| all 30 export policies | 34% | 24 s |
| the import policy | 20% | 35 s |
