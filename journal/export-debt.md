# Export debt, and the first load

**The problem.** A flood may be acknowledged only as far as clients can have it within 30 s (P3, [bug 149](bugs/flow/bug-149-flood-outruns-export.md)). Two rules saw to that, and both wasted much.

- The shards postponed 8 s of the rate that pacing tokens had shown in the flood's best second, and 65,536 routes before that. The rest was decided as it came: unproven, in no order, and often several times.
  A study found that to be 8 to 21% of a flap. Lifting the limit saved 14 to 19% of a load's processor time.
- While prompt clients had a backlog, a flood got 2,000 routes a second, whatever export managed ([bug 1780](bugs/export/bug-1780-many-talkers-never-converge.md)). First tables did not count at all.

A cold start also decided each prefix several times, and sent each result to 2,500 clients. `carrier` sent 372 GB without finishing.

## What we do

- **One quantity.** The *debt* is the postponed routes and those that prompt clients lack, first tables included, divided by export's rate. It may be 15 s (`flow/export_debt.rs`).
- **It is counted at the clients.** At each tick every group of sessions reports 8 peers. The node holds a peer's last two Adj-RIBs-Out against the present Loc-RIB, and the difference is what it has been sent.
  Bytes that TCP has yet to send are taken off in proportion. So the rate covers policies, signatures and links alike. Only ticks in which the peer lacked 1,024 routes count.
- **Nodes tell each other their room,** as any node's shards postpone for every node's clients.
- **When the room is used up, floods get no credit and the round is decided.** Nothing overflows. A flood that meets no measurement gathers 65,536 routes, and the first steps of that round are its sample.
- **A shard postpones as soon as it has proposed its statement.** That names the index of its last round, which needs no new barrier, and lies in the log before any route that could have been decided instead.
  Waiting for the commit and a barrier let 340,000 of `kestrel`'s routes pass on five nodes, as both queue behind the flood.
- **The first load** (`flow/first_load.rs`) is a table that passes 2,048 unicast routes within 5 s of its first route. It is gathered for as long as the paths grow, for 20 s at most.
  A node with 12 clients or more then gathers unlabelled input too, and holds export back while the debt allows. Its round is not paced, as nobody is served meanwhile.

## The options

| option | why not |
| --- | --- |
| Remember the last flood's rate | It saved 14% of an announcement, but nothing in a first flood, and it trusts an old rate. |
| Take the rate from a 60 ms sample of pacing tokens | That measures the demand. |
| Count export's work for a route, and divide by a nominal speed | On paper. A busy machine, signatures or a slow link each change the speed tenfold, and P3 would rest on the guess. |
| Decide at once what finds the shards full | Built first. In a cold start all sessions spend their first credit together, so the sample met the worst contention, the room stayed small, and `carrier` with 100 clients decided 1.1M of its 1.4M prefixes as they came. It protects nothing either, as those routes have been acknowledged. |
| Always use the rate of the last 2 s | Built. Small backlogs are sent at half the rate of large ones, so a small room kept itself small: 150,000 routes in `many-talkers`, where export had just sent 378,000 in 24 s. The rate now falls only under a backlog of 4 s. |
| A debt of 20 s | Built. In `flood_outruns_export.py` with `STALLED=30 TERMS=1000`, other work began on the same four cores as input ended, and the rest took 35 s. |
| The mean rate of the sampled peers | On paper. Peers with a cheap policy keep up with any flood, and would hide the others. |
| Hold export for any load, as the study's prototype did | A cluster that needs over 30 s for one table would break P3, and one with a small table in service would stall for a new feed. |

That prototype took prompt clients from 35 s to 17.5 with the hold, and to 6.2 with one round, at a tenth of `carrier`'s size.

## Figures

Each is one run on 32 vCPUs, without LTO, and with a debt of 20 s. Those machines were slow: a join took 2.6 to 5.5 s, against 1.8 on a calm one. No run was made in turns with the old program.

| | rule | result |
| --- | --- | --- |
| `carrier --clients 100 --policies 1`, with slow readers five times as fast | overflow | 65 MB of input left after 86 s, on a very busy host |
| the same | no overflow, no hold, one lane | prompt clients after 31 s. The deciding thread bound the first 14 s, and the paced round the rest. |
| with its own readers | hold, three lanes | 64 MB of input left after 26 s. Export stayed held while floods waited for room. That is mended, and was not run again. |
| `carrier` | the same | 310 MB of input left after 50 s. Export managed about 50,000 routes a second, so one table was over the debt. |
| an outside check's `many-talkers` | the rate of the last 2 s | not done after 108 s |
| the same | the rate falls only under a backlog | 60.5 s, against a target of 40. Export managed about 15,000 routes a second, and was never held. |
| `kestrel`, input of `withdraw`; `announce` | no overflow | 0.9; 1.2 s. The old program took 2.1 s for each. The whole phases took 10.0 and 7.3 s. |

On four busy cores, `flood_outruns_export.py` was acknowledged after 28 s, and the rest took 9 s.
With a debt of 15 s, and both at once on those cores, `STALLED=30 TERMS=1000` took 89 and 26 s, and `JOINING=40 TERMS=220` 37 and 13 s. The old rules had 120 and 14, and 70 and 1.5.

**So no target is shown to be met.** A cluster that needs more than the debt for one table cannot hold it, and then decides and sends routes several times, which makes export slower still.

## A first load that overruns its room

A trace of `carrier` showed that pacing came too late to protect anything. The first credit of 2,500 sessions named 1.27M of the 1.4M prefixes within 1.3 s, with an eighth of the paths.
The debt was then one table, and stayed so. Yet the other paths, which add nothing to it, came at 0.5 MB/s, and their scattered changes kept export at 30,000 routes a second.

So a first load with a crowd is not paced while two things hold on every node:

- Its distinct routes, counted in the shards, are under 1.5 times what they were after 2 s. A load that was paced from its start thus gains little, and no source can raise the limit later.
- Export's best settled rate would send them in 12 s. If a node has not shown that, the round is decided without waiting for export, for up to 4 s, so that export gets whole pages.

The hold still ends after 25 s. Each row is one run on 32 vCPUs of a noisy machine, without LTO.

| rule | `carrier`'s cold start |
| --- | --- |
| the debt of 15 s | 319 MB of input left after 29 s. On a calm machine it had not finished after 300 s. |
| an overrun of 25 s, which counted decided and postponed routes apart, with no sample of whole pages | 193 MB left after 34 s. The first sample was 25,000 routes, and nodes' best rates were 34,000 to 58,000 a second. |
| no limit on the debt, as a bound | The tables were taken in about 7 s and decided by 14. Prompt clients had them after 32.5 s, and all after 138 s, for 119 GB. |
| the rule above, with 24 s for 12 | The tables were taken in about 8 s and decided by 13. Prompt clients had them after 38.6 s. The run was ended before the slow readers had finished. |

The target is 25 s. In the last run the first sample sufficed, so **the sample of whole pages has not been needed at full size.**

**The best rate is optimistic.** In that run the nodes showed 101,000 to 280,000 routes a second, and export then managed about 55,000, beside a trickle of changes.
Prompt clients were right 31 s after the tables had been acknowledged. The trickle lasted until 7 s before, so P3 held, but only by luck.
So the limit was 12 s, until [bug 2200](bugs/flow/bug-2200-one-unlucky-sample-paces-a-cold-start.md). Those are 24 at the rate that export kept up. That run's slowest node would now have been paced. The runs below also had 24 s.
What the first credit alone lets in is not bounded by any rate: see [bug 2160](bugs/flow/bug-2160-first-credit-outruns-export.md).

We also ran `flood_outruns_export.py` once each with 54 costly clients, on busy cores. One feed of 600,000 routes left its overrun within seconds, was acknowledged after 38 s, and the rest took 4.4 s.
With 14 feeds of the same 200,000 routes, a node's best rate tripled around the sample, the overrun was allowed, and those times were 19 and 13 s.

`kestrel` is not bound by the debt: the node that we traced was never full in `load`, `withdraw` or `announce`.

## What is left

- Outside a first load, a route counts twice if clients lack it and it is postponed again.
- Slow readers pass for prompt ones until their buffers are full, and again whenever they catch up. Where they are most, the worst quarter's rate is theirs: 4,000 to 20,000 routes a second against 80,000.
- The first credit of many sessions is not bounded by the room.
- Clients that have got parts of a table before the hold keep views of their own. A trickle after the hold still voids the cached pages that it touches.
- The rate is that of the flood's first routes. Later ones can be costlier, and up to two million may have been gathered by then.
- Each flooding peer still gets 2,000 routes a second, so many together can outrun export.
- The debt counts only unicast routes.
- In a first load, a node with a crowd delays every change, by up to 25 s.
