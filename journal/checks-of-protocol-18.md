# The last checks, around protocol 18

## What was fixed, tried and left

| | bugs |
| --- | --- |
| Fixed, of those known before | 1451, 1457, 1462, 1491 and 1515. 1513 is shorter, but still misses P3. |
| New, and fixed | 1560 to 1562, 1564, 1581, 1583, 1585, 1587, 1588, 1600 to 1613, 1630, 1631, 1650 to 1652, 1673, 1675 and 1701. 1584 and 1589 are fixed but for 1691 and 1660. |
| Fixes that did more harm, and were undone | 348 (caused 1670 and 1671), 1456 (1674), 1580 (1681 and 1682), 1582 (1690) and 1586 (1680). The fix of 1587 caused 1692, and was mended. |
| Attempts that failed | 205 and 730. |
| Attempts that pass a case, but were too new or too costly to keep | 812, 992, 1120, 1196, 1345, 1470 (one form), 1541, 1542 and 1563. [The experiments](../experiments/README.md) have them. |
| Not tried | 1660, 1691, 1710, what is left of 542 and 1461, and the form `unicast` of 1470. |

Every fix that added a state to the core had passed its own case, and a tester broke it within twenty minutes. The fixes that only moved a value, or refused, held.

## The checks

| check | commit | result |
| --- | --- | --- |
| All 973 `mended` cases, three to each four cores | 260a25da | 27 failed, mostly the longest, which had all run at once. |
| Those 27, on four cores each | 4b9042f1 | 26 passed. The case of bug 1024 was [out of date](changed-tests.md#with-protocol-18). |
| `make audit` in one piece | 260a25da | Only `all-at-once` failed, for [bug 542](bugs/sessions/bug-542-late-after-crowded-routes.md). |
| All its parts, in five labs on 16 cores | 4b9042f1 | The same. `paths` failed too, for a race in its own set-up, and passed once that was mended. |
| Seeds from 640000000 on | 260a25da | 1,750 passed. |
| Seeds from 641000000 on | 4b9042f1 | 999 of 1,000 passed. The other is [bug 1710](bugs/health/bug-1710-former-owner-repeats-old-acks.md). There were no cores for 10,000. |
| An independent referee's partitions of 16 nodes, at the reference load | 4b9042f1 | Passed. |
| `kestrel` and `kestrel-kill` | 4b9042f1 | [Passed three times each](cost-of-protocol-18.md). |
| A tester's record of 96 faults and 1.4 million routes, against the promises | before the fixes of 1561, 1562 and 1589 | Passed. |

The cases of 730 and 558 are listed as open, but have not shown those bugs.
