# Bug 1020: `--force` turned the loss guard off

**Who found it.** A tester of the manual's caveats.

**How it showed.** `--force`, given for a fresh file, let a typo take 1,000 of 1,000 routes.

**The cause.** It implied `--allow-loss`, for the sake of scripts from 0.1.0.

**The fix.** It no longer does.

**The tests.** `force_allows_no_loss`, in the API's tests of the loss guard, fails without the fix. Older tests, and the lab, that used `force` to skip the preview now ask for that by name. The case is `force_for_a_fresh_file_skips_the_loss_guard.py`.

**The cost.** A script that means to lose routes, or to skip the preview, must add `--allow-loss`.
