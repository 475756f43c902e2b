# Bug 186: sixteen long explanations at once took a node past its budget

**How it showed.** A peer announced 34 paths of 60 KB to one prefix, which import refused. Sixteen readers asked one node to explain it, and that went from 33 MiB to 274 of its 256.

**Cause.** There is room for one answer as text, at up to an eighth of the budget. Since [bug 152](../deciding/bug-152-route-on-its-way.md), `explain` let other requests run after each refused path, while it held the text so far.

**Fix.** It first finds all the reasons, taking turns as before, and then makes the text in one go.

**Test.** The case `many_long_explanations` fails without the fix. In a debug build the node reached 335 MiB without it, and 111 with it. It needs real processes, and is not part of `make test`.

**Cost.** Other requests wait while the text of refused paths is made, as they always did for that of accepted ones. With and without the fix, many of these answers break off, by [the bound](../../bounds.md) on what is unread.

**Wrong guess.** The doubt had been about the time that one such answer takes. No promise limits that.

**A second reader** only read the fix, and did not rerun the case. Nothing is awaited once the first text is made, and the paths keep their order.

**Another reader** reran the case in a release build, also with 100 readers, with 17 accepted paths, and with 34, which are refused as too long. No node passed 103 MiB of its 256. It was not run without the fix again.
