# How `make test` shares the machine

## The problem

`make test` took 25 minutes on 32 cores, and everybody waited for it. It ran its phases one after another: five builds, the Rust tests, the cases, and then the scenarios, four at a time.
Each scenario reserved eight cores, because its hold timers are real. Five that were sampled used 0.4 to 1.3. The aim was 12 minutes from cold and 8 warm, with nothing weakened.

## The design

[One queue](../scripts/checks/jobs.py) holds every check, and has two kinds of job.

- **A job with real timers declares its cores,** and waits until that many are free. Scenarios declare 2 to 8, and cases 4.
- **A job that only computes declares none,** and runs under `SCHED_IDLE`: the simulators, most unit tests, the lints, and all builds but the one that the lab needs.
  The kernel preempts it as soon as a node wakes.

So a generous reservation costs nothing, as the simulator uses whatever a scenario leaves. Cases stay pinned to four cores, since some bugs show only on few.
Scenarios are not pinned: a node chooses its threads by the cores that it sees, so pinning would have stopped testing the threaded node.

`make cases` uses the same queue, and each row has [a subject](../testing/cases/README.md#subjects). Python files are linted unless they are listed as older, so a new one cannot be forgotten.

## Where the time goes

From one cold run at b276fbb6, in processor seconds:

| part | seconds |
| --- | --- |
| the simulator's 2,390 seeds | 10,300 |
| its 111 stories | 5,800 |
| builds: tests 3,050, release 2,250, the last release 1,240, clippy 360, fuzz 160 | 7,100 |
| scenarios, the audit and the tutorial | 3,300 |
| the cluster's simulations | 1,600 |
| all other Rust tests | 1,000 |
| 81 cases, without their nodes | 200 |
| all | 29,300 |

**The limit is that sum over 32 cores: 15.3 minutes cold, and 11.6 warm.** No schedule can reach 12 and 8. All scenarios and cases had ended after 11 minutes.
Cores were idle only while the release build had ended and the tests' build had not, for about 100 s, and then a fifth of them.

## Options

| option | figures | verdict |
| --- | --- | --- |
| The simulator at `opt-level = 3` with LTO | 16 seeds in 60 s against 69, and 900 s more to build | No net gain from cold. |
| The simulator without debug assertions | 10 seeds in 31.5 s against 35.4 (one run each, side by side) | It checks less. |
| Profiling the seeds | 77% is the nodes' own code, with no function over 1.5% | Boxing queued events gained about 3%. |
| Profiling the stories | Two checks were 49% of the costliest pair, which share 96 runs | Both were rewritten. The gain was not timed. |
| One process for each test, as `cargo-nextest` has | not tried | That pair would do its 96 runs twice, and the machine is full anyway. |
| Fewer seeds | 2,300 cost a third of the run | It checks less. |

What is left is to make a simulated second cheaper, which now costs 0.16 s. Any gain in the nodes' own code shows here too.

## A busy host

The second cold run, at 40db9618, took 21.4 minutes, with about a fifth of the processor time stolen. The first had shared the machine. In the second, the host took 67 to 86% of all cores for 50 s. `next-hop`, `bfd` and `blackout` failed in that time: links timed out, and nodes took over 30 s to join. At up to a third stolen, all scenarios passed.
A host divides a machine's share among all its busy cores, and cannot see that most of them run at idle priority. So the queue now stops its background jobs while over 35% is stolen, and for 15 s more.
No test is repeated or excused. Whether that carries a scenario through such a spell has not been shown, as we cannot make the host busy.
It costs time: with a quarter stolen on average, the background stood still for most of the scenarios, and about 40% of the machine idled.

## Wrong guesses

- The review guessed 8 to 9 minutes warm. It had timed a seed at 2.9 s, which is 4.3 when all cores are busy, and had not timed the stories.
- We expected scenarios to become unsteady beside a machine full of idle-priority work. In the first run one failed, for another reason: its frozen routers shared our process group, and the kernel woke them when that group was orphaned.
