"""The queue decides whether CI passes, so it must lose no job and no failure."""

import os
import tempfile
import unittest
from pathlib import Path
from unittest.mock import patch

from jobs import Job, Queue
from suite import counts

ALL_CORES = len(os.sched_getaffinity(0))


class QueueTest(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def run_jobs(self, *jobs):
        return {result.job.name: result for result in Queue(list(jobs), self.folder).results()}

    def test_a_job_whose_need_failed_does_not_run_and_counts_as_failed(self):
        results = self.run_jobs(Job("build", "exit 3"), Job("user", "true", 1, after=["build"]), Job("other", "true"))
        self.assertEqual({name: result.status for name, result in results.items()}, {"build": 3, "user": None, "other": 0})
        self.assertEqual(counts(results["user"]), (0, 1))

    def test_jobs_that_want_the_whole_machine_take_turns(self):
        alone = f"mkdir {self.folder}/taken && sleep 0.1 && rmdir {self.folder}/taken"
        results = self.run_jobs(*(Job(f"job {n}", alone, ALL_CORES + n) for n in range(3)))
        self.assertEqual([result.status for result in results.values()], [0, 0, 0])

    def test_only_a_job_without_cores_runs_at_idle_priority(self):
        results = self.run_jobs(Job("background", "chrt --pid $$"), Job("timed", "chrt --pid $$; nproc", 1, pinned=True))
        self.assertIn("SCHED_IDLE", results["background"].output())
        self.assertNotIn("SCHED_IDLE", results["timed"].output())
        self.assertEqual(results["timed"].output().splitlines()[-1], "1")

    def test_on_a_busy_host_the_background_stands_still_until_the_timed_jobs_have_ended(self):
        pid = self.folder / "pid"
        background = Job("background", f"echo $$ >{pid}; until [ -e {self.folder}/done ]; do sleep 0.1; done")
        build = Job("build", f"until [ -s {pid} ]; do sleep 0.1; done", 1)
        stopped = f"for _ in $(seq 300); do grep stopped /proc/$(cat {pid})/status && break; sleep 0.1; done"
        timed = Job("timed", f"{stopped}; touch {self.folder}/done", 1, after=["build"])
        with patch("jobs.Host.is_busy", return_value=True):
            results = self.run_jobs(background, build, timed)
        self.assertIn("stopped", results["timed"].output())
        self.assertEqual(results["background"].status, 0)

    def test_a_job_can_make_further_jobs(self):
        results = self.run_jobs(Job("list", "echo made", then=lambda result: [Job(result.output().strip(), "false")]))
        self.assertEqual(results["made"].status, 1)

    def test_the_status_decides_whatever_the_output_says(self):
        says = "echo 'test result: ok. 5 passed; 0 failed'"
        results = self.run_jobs(Job("passes", says), Job("crashes", f"{says}; kill -9 $$"))
        self.assertEqual(counts(results["passes"]), (5, 0))
        self.assertEqual(counts(results["crashes"]), (5, 1))
