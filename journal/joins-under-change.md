# Clients that join while routes change

## The problem

`kestrel-midtable` took 18.2 s in peace and 25.5 s with a death, where the release f675947c took 11.0 and 12.6. A node peaked at 562 MiB there, and at 596 in `kestrel-bystander`.

Each node logged, once a second, its markers' trips, its offers, its clients' ranges and its memory by part. *Half size* below is 8 nodes, 600 clients and 550,000 prefixes,
on 18 cores of a busy machine. Times there vary by up to twofold, and memory by a tenth.

## A table that is sent again is a flood

Only new routes and withdrawals were [merged in rounds](merging-floods.md). Replacements were paced, and beside a join every trip took 70 to 200 ms. So each feed got the least rate,
and 1.1 million prefixes at 58,000 a second are 19 s. Meanwhile hardly any client caught up: each went round the table with some 70 ranges.

Now 32,768 replacements in a row are a flood too (`session/backlog.rs`). Churn replaces routes as well, so the count restarts when the peer catches up, and each other change takes 32 off it.
Churn of nothing but replacements that keeps its peer waiting for that long is gathered too, and then waits up to 5 s.

By itself, at half size, the phase with the death fell from 18.6 s to 13.1 and 12.1, and the nodes' processor time from 122 s to 90 and 79. The release took 10.9 s and 55.

## No change runs ahead of a quick first table

With 500 changes a second, a join took 6.3 s and not 1.9. Each change overtook the table, also where that had yet to come, and so each client had 280 ranges.
A page with holes cannot be followed by other peers, so it was encoded, cached and sent to the standbys again and again.

Now that part is overtaken only for a peer that has been behind for 15 s (`Pace::is_slow`). Routes in the part that has been sent, and urgent routes, overtake as before.

| half size, single runs | join in quiet | join with changes | peak MiB before and after |
| --- | --- | --- | --- |
| as it was, aged for 12 s | 1.9 s | 6.3 s | 342, 444 |
| slow if its last offer took 250 ms, aged for 2 s | about 2 s | over 5 s | 275, over 400 |
| **slow after 15 s,** aged for 2 s | 1.2 s | 1.5 s | 291, 297 |

The second row failed because one slow offer makes holes, and holes make the next offer slow.

## Missed changes are cached briefly

At the peak, a node held 55 MiB of chunks for its own clients and 80 as a standby. A step stayed for 4 s after its last use, and standbys keep a chunk for as long as its owner does.
Now a step of missed changes stays for 0.5 to 0.75 s, unless a slow peer has taken it (`export/cache.rs`). First tables, filtered steps and steps that groups share are kept as before.

| half size, in turns | peak MiB | phase with the death, s | the nodes' processor time, s |
| --- | --- | --- | --- |
| 4 s | 436, 452, 426, 424 | 10.0, 13.1, 9.2, 13.1 | 79, 96, 69, 86 |
| **brief** | 357, 356, 358, 364 | 10.9, 16.1, 9.3, 10.9 | 81, 108, 70, 77 |

Slow clients may share less in their first 15 s behind. That was not timed at scale.

## At full size

0f02bf4d has the first two changes, and not the third. These are all its runs on 32 otherwise idle cores. Each kept every promise. The earlier figures are [from other runs](speed-as-deployed.md), and not taken in turns.

| `kestrel-midtable`, without `peel` | `vcpu_wait_s` | in peace | with a death | its cost (3 s) | peak MiB (500) |
| --- | --- | --- | --- | --- | --- |
| before, with `peel` | 4 | 18.2 s | 25.5 s | 7.2 s | 562 |
| seed 51271 | 39 | 12.3 s | 19.2 s | **6.9 s** | **540** |
| seed 51272 | 4 | 9.9 s | 14.1 s | **4.2 s** | **524** |

`kestrel-bystander`, with only its ageing and joins (seed 51273), joined in 4.5 s in quiet and 5.3 s with changes. Bystanders' p99 was 36 ms, where it had been 104, and the peak **545 MiB**.

## What stays, and why

- **A death still costs over 3 s.** It adds 60 s of processor time. At half size all workers were 70 to 90% busy, and the profile was flat: encoding had 15%, sending 10%, and fetching old values 3%.
  The last first tables were those of two nodes, which sent a quarter as fast as the rest while the feeds were read and slots copied.
- **A join from the aged table** sends 51 GB, perfectly packed, which is twice a fresh table's bytes at the same rate. It is no regression, and 2.5 s would need twice the machine.
- **Memory on five nodes** peaks in the load, at 550 MiB against the release's 461. Standby shards count for 41 of the difference. A sampling heap profile found 445 MiB live in 577:
  shards 141, Adj-RIBs-In 119, the Loc-RIB 78, other owners' chunks 41, packet buffers 20. Keeping no freed pages saved 28 MiB, which [has a price](memory.md). Having every thread return its pages saved 3.
- **`peel` on five nodes** took 3.4 s against the release's 3.3, with 600 clients and a fresh table. Three times the rounds' base credit changed nothing. After 15 s of churn, on a busy machine, it took 7.3 s against 5.9, with 22% more processor time and 8% more bytes. So that loss stays, and its cause is not isolated.
  On an overloaded machine it took 8.4 s with every thread mostly idle, as trips of 58 ms leave a round little credit.

## Wrong guesses

- That one function made backlogs dear. None had over 4% but the kernel's sending.
- That the search's seeds 1924, 3572 and 4016 showed churn keeping End-of-RIB away. Its session had ended, and the successor never sent the RT-constrain memberships for which End-of-RIB waits.
  It now does, under the same bound. Those seeds and the first 5,000 then passed.
