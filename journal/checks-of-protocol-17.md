# All cases and the audit, around protocol 17

Both ran on a machine that was busy with other work, so a pass counts for more than a failure.

## The cases

All 845 `mended` rows ran at c5727c33, ten at a time on 20 cores, at a load average of 100 to 180. 29 failed, and were run again on later commits, still under load.

| rows | result |
| --- | --- |
| 1220 | A real bug, [1412](bugs/flow/bug-1412-own-changes-keep-a-burst-waiting.md). |
| 45, 97, 117, 120, 315, 344, 436, 483, 611, 619, 620, 624, 715 (two), 729, 743, 901, 915 (two), and 714 `manual` | Passed again. Most had hit a limit of time. 611 and 619 race with a first start's votes. |
| 285 `router_loses_its_address`, 504, 699 | Passed again. No cause was found. 285 had ended all sessions, 504 had sent needless UPDATEs, and 699 had taken nodes out. |
| 99, 210 with `TERMS=2500`, 212 | Failed again: a time-out, late acknowledgements, and a worker that counted as stuck. They need a quiet machine. |
| 714 `busy` and `flood` | The hand-over gave up in time, and harmed no peer. Not run again. |

## The audit

It was split over eight labs beside the simulator, at a load average of up to 300, and stopped after ten minutes. That was a mistake, as it showed mostly starvation.
`attacks`, `all-at-once`, `crowd-sessions` and `full-policy` had nodes taken out. In `all-at-once` bystanders also lost their sessions, and one prefix was wrong after 30 s, as in bugs 542 and 686.
In `named-tombstones` a bystander got a Cease, as in bug 495, and so it did at c5727c33. The audit has not passed in one piece.
