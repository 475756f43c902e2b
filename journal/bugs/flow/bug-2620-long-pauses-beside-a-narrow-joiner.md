# Bug 2620: clients wait seconds while a node returns behind a very narrow link

**Open.** It costs only time, and no session ended.

**How it shows.** `narrow_joiner_keeps_promises.py` prints the longest pause of any client. At 3 Mbit/s its median is 3.6 s, where it was 1.7 before [streams went on beside joiners](../../streams-beside-copies.md). `MOST_PAUSE=2` makes the case fail for that.

**What a trace showed.** In one return, the joiner's backlog had used up the slot's room for output for four seconds, and over half of that backlog was input.

**What failed** (`experiments/narrow-joiner-rooms.patch`). Each figure is the longest pause of one return, in seconds, with three labs on four cores.

| | |
| --- | --- |
| as it is | 3.2, 5.6, 3.4, 2.9 |
| input does not count against the room for output | 4.0, 3.8, 4.6, 3.8 |
| on a narrow link the joiner may lag by its credit, and not by 256 KiB | 0.2, 2.0, 4.5, 2.4 |
| both | 4.1, 3.2, 3.8, 1.7 |
| the second, and input waits for the output too, as it used to | 5.3, 4.1, 1.1, 1.7 |
| all three | 2.1, 3.3, 4.0, 1.9 |

The smaller lag may be worth a second, but none removes the long pauses, so their cause is not known. The returned node's own clients were not traced apart. Their passes must cross that link twice.
