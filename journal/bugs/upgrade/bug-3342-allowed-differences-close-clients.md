# Bug 3342: `upgrade run --allow-differences` succeeds, and the new cluster closes its clients

**Open.**

**Who found it.** A tester of the operator's tools.

**How it showed.** With 40,000 differing routes and a budget of 256 MiB, all 24 slow clients were closed two seconds later. That was 0.3.0.

**The cause.** By reading: The corrections become unread output, and the check for room counts only the backlogs.

**What is left.** No fix has been tried. The proposal: Count the corrections too.

**The test.** `allowed_differences_close_clients.py`, which is expected to fail.
