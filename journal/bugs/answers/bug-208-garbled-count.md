# Bug 208: `make test` counted a failure although every test had passed

**How it showed.** CI ended with "1340 passed, 1 failed" at `a45dbd7`, and named no failure. The same commit gave "1342 passed, 0 failed" here.

**The cause** is in the count. Fifteen tests run themselves again in a network namespace, and those processes all wrote to the same output. Rust's test harness writes its last line in three pieces.
So two that end together can leave `test result: test result: okok. 1 passed; 0 failed`. `scripts/test.sh` added up the fourth and sixth words of such lines, which there makes no pass and one failure, in place of two passes.
The newest of them made that likely: there were now four such tests, close in order, that end at once. Run 1,500 times, those four always passed, and 22 times a failure was counted. In 20 of them exactly two passes were missing, as in CI.

**The fix.** A test now keeps the output of its second run, and shows it if it fails. It also checks that the second run was of exactly one test, which it did not before.
And whether the tests failed is now decided by cargo's status alone, so no stray line can do that again. In 1,500 runs the count was then always the same. The total is fifteen lower, as those tests had counted twice.

**The test** is `a_test_that_runs_again_in_a_namespace_reports_once`. It fails with the shared output.

**What we do not know.** CI's log of the tests was not kept. But any step that fails is printed again at the end, and none was.

**The cost.** None: the program is unchanged.
