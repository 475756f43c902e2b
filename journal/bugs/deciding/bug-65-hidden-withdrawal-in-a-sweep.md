# Bug 65: during a sweep, hidden routes were kept for seconds

**How it showed.** While an ended feed was swept out, a client kept a route for 1 to 5 s after it was replaced by one with NO_ADVERTISE (`testing/cases/hidden_withdrawal_in_sweep.py`).

**Cause.** That withdrawal waits for the owners' reports of the [barrier](../../withdraw-barrier.md). A report waited for all shards that were still to be swept, and sweeps are paced.

**Fix.** A report is only about decisions that have not passed yet. Those routes are looked up in the Loc-RIB, and get their turn at once if the sweep would change them. The report waits for nothing else.

**Wrong guess.** Not waiting at all leaves a gap: the hidden path may be the ended session's, with a backup that the peer would be sent.

**Test.** `a_report_waits_for_no_paced_sweep_but_for_what_that_would_do_to_its_own_routes`.

**Cost.** During a sweep, each report scans the entries of those of its shards that have new decisions and are still to be swept.

**A second reader** reran the case, and read how a report meets a review that is half done. Nothing came of it.

## It still took too long

The promised 30 ms were measured at 98 to 151 ms on a busy machine. On virtual time, with a millisecond for each step, a change waited up to 42 ms for its report during a sweep. So part of it was the code.

**Cause.** A report overtook the sweep only when the next report was due, 20 ms after it had begun. A change that just missed one thus waited for two whole intervals.

**Fix.** It overtakes the sweep as soon as its barrier has finished. That costs nothing more.

**Test.** `a_hidden_route_waits_no_more_than_30_ms_for_its_report_also_in_a_sweep`.

**On real processes,** with four cores of a busy machine, the longest of 30 hidden routes in a sweep took 169 to 189 ms, against 210 to 212 before. Plain withdrawals took 95 to 133 ms in the same runs, as they queue behind the sweep.
A hidden route goes through those queues twice, once for its decision and once for the report. On the quiet cluster it took 12 to 19 ms.

**A second reader** read this change too, and saw its test fail without it. Nothing came of it. The times were not measured again.
