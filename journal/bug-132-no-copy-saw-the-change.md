# Open: bug 132, a takeover after a change of policy can still repeat routes

**How it shows.** A client is behind when the export policy changes. Then all three nodes restart in turn. When it reads on, it is sent all 20,000 routes that it holds again (`FAULT=each takeover_after_a_change`).
`overlaps.py 25 3 4` shows repeats too, when import and export rules change together just as a node pauses. No session ends. P1 promises no duplicates.

**Cause.** A cursor only names the update group under which its peer holds routes. Since [bug 124](bug-124-takeover-after-a-change.md) a copy keeps that group if it saw the change, but a later copy did not.
Nor is a group kept that stands for two policy versions: in one traced run of `overlaps`, a node began a pass from such a group without knowing it.
And, by reading only, a pass that changes group scans the table, and so does not recall what the peer holds of entries that were decided again since its last.

**What was weighed.** No fix was built. A new copy would need the old configuration's text from the owner, and would have to compile it beside the present one, within the budget.
Each node could instead keep its last few sets of export rules, which would serve all but a restarted one. That holds whole configurations, which no budget counts.
