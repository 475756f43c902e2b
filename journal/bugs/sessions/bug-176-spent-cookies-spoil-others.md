# Bug 176: one range's spent cookies spoilt those of other peers

**How it showed.** [Bug 167](bug-167-cookie-spent-twice.md) had left it as a doubt. In a test of a worker, 100 addresses of one range opened 2,500 sessions by cookie in half a second, in the slot that makes the tags.
A cookie that another entry's peer had been given just before, in another slot, was then refused. So under a flood of SYNs such a range could keep far peers from connecting (I11).

**Cause.** Every 1,024 spent cookies replaced the key, with no limit on the rate. Two changes spoil a cookie, and all slots follow the one that makes the tags.

**Fix.** A key is not replaced early before it is 5 s old. While it waits, each address may spend one more cookie, and from 4,096 on only 64 addresses of each `[[peer]]` entry may. Any other draws a reset.
A slot's own early change can still come just before one of the tags. That spoils the cookies that are on their way then, once in 5 s, and their peers call again.

**Test.** `a_range_that_spends_cookies_fast_spoils_none_of_another_entry`. It fails without the fix.

**Cost.** A slot keeps up to four times as many spent cookies, some 200 KB with the addresses, and with both sets full about one honest cookie in 4,000 is taken for a spent one.
A range that spends 4,096 from 3,072 addresses in one slot keeps its own other peers' cookies out of that slot until the key is 5 s old. No format changes.

**A second reader** found that the first fix kept honest peers out. From 4,096 on it allowed one cookie for each entry, so one range could hold every other range to one call in that slot for each key.
Now each entry has 64 (`nor_does_it_keep_the_peers_of_another_range_out_of_its_slot`). A range with more callers than that in one slot still waits for the next key, 5 s at most. The first test fails on the old code.

**Another reader** saw the second test fail under the first fix, and let a range spend 1,800 cookies a second for 12 s in the slot that makes the tags. Another range's cookies, each a second old, all opened,
and no spent one did again (`a_range_that_keeps_spending_cookies_keeps_no_other_out_and_spends_none_twice`).
