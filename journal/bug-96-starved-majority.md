# Open: bug 96, a starved majority still costs some nodes their service

**How it shows.** Five of seven nodes are starved for 14 s. In three tries, none, two and one were taken out, once with a healthy node among them.
No session ended. Before the fix of [bug 31](bug-31-sick-zone.md) none was, in four tries. Trouble that most nodes share should take no node out (I15).
`starved_majority` shows it, though not every time.

**The likely cause.** That fix probes all links at the first doubt and reports more kinds of fault. A starved node's links then look faulty, most of all
to a node that runs well enough to complain. This was not confirmed.

**What was tried.** While most nodes are starved, no fault of a link counts as proven, and a removal waits 2 s longer. Within 14 s, at most two then went, against three to five. But over the case's 20 s, three or four still did, so it may only delay them.
The fix of bug 31 stays, since without it a sick zone ends sessions.
