# Open: bug 132, a takeover after a change of policy can still repeat routes

**How it shows.** A client is behind when the export policy changes. Then all three nodes restart in turn. When it reads on, it is sent all 20,000 routes that it holds again (`FAULT=each takeover_after_a_change`).
`ONLY=nothing,apply,pause,client overlaps.py 25 3 8` shows repeats too, when import and export rules change together just as the client's owner pauses. No session ends. P1 promises no duplicates.

**Cause.** A cursor only names the update group under which its peer holds routes. Since [bug 124](bug-124-takeover-after-a-change.md) a copy keeps that group if it saw the change, but a later copy did not.

**What was weighed.** No fix was built. A new copy would need the old configuration's text from the owner, and would have to compile it beside the present one, within the budget.
