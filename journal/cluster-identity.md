# A cluster is created once

## The problem

Until 0.1.0 a cluster bootstrapped itself from whichever disks and files met. Sixty bugs came from that choice, and ten were
still open: a confirmed configuration was displaced, a second cluster formed, or none did. Each fix had added a mechanism: secrets
against removed nodes, lineages and anchors against foreign disks, standings after a refused call, retired keys, lists of kept files.
Each mechanism bred the next bug, because all of them guessed at something that the operator knows: which cluster this is.

## What others do

Kafka and TigerBeetle format each disk explicitly, with a cluster id. FoundationDB keeps that id in a file outside the data. CockroachDB
refuses another id on connecting. etcd's restore and Elasticsearch's `unsafe-bootstrap` make a new one.

## The six rules

1. **Only `stratus cluster create` makes a first record.** It runs on one node, always draws a new id, and writes that to the node's file and disk.
   The first generation needs every listed node to answer and to save.
2. **A node belongs to the id in its file,** or to its disk's if the file has none. A corrupt or foreign record is kept, and reads as empty.
3. **A bootstrap takes the newest record that any caller of its id has.** Of its voters, 3 of 3, 4 of 5 or 9 of 16 must answer, and half, rounded up,
   must have a record. A file's list only says whom to call.
4. **A node saves only what its log has committed.** A generation's number ranks records, and a change is confirmed, once a majority has saved it.
5. **A new node becomes a voter only after it has saved.** Voters change through a joint record, and nothing else changes meanwhile.
   Stamps rank first by the count of such changes.
6. **A record with one voter starts only if the file says `standalone = true`,** and takes no second voter while it does.

## What was tried first

A free-standing model came before the code. It had empty, corrupt, old and foreign disks, lost saves, restarts, every partition, changes of voters,
restore and recovery. The rules held in ten exhaustive searches of two to five machines (81.7 million states) and in 100,000 random stories of up to seven.
Each simpler form failed:

| simpler form | what happens | steps |
| --- | --- | --- |
| empty disks start from the file | a change is lost | 11 |
| a recovery keeps the id | a second cluster | 5 |
| a recovery ignores a newer survivor | a change is lost | 10 |
| the first generation needs only the usual number | down with one bad disk | 7 |
| the id is only on disk | bench machines form their cluster again (443) | 1 |
| a node of another id counts as an answer | a second cluster | 1 |
| only listed callers are heard | down with one bad disk (222) | 13 |
| a bare majority answers | a change is lost | 10 |
| one record is enough | a change is lost | 10 |
| a generation's number ranks at once | a change is lost | 19 |
| a record that was only heard of is saved | a change is lost | 11 |
| one disk confirms | a change is lost | 8 |
| no joint record | a second cluster | 10 |
| changes during a joint record | a change is lost | 33 |
| a voter need not have saved | down with one bad disk | 9 |
| the count of lists does not rank | former nodes outrank the pair (455), with three bad disks | by hand |
| no `standalone` line | a change is lost | 9 |

An id that the operator chooses, or one hashed from the members as in etcd, can be used twice, so ours is always drawn.

## What the code added to the rules

- **The configuration and the voters change in separate steps.** The model changed both in one. Now a removal is an ordinary change, the leader then
  moves the voters after it, and the command is confirmed when that is saved. So the refusals of large steps went: any number of nodes can come or go at once.
- **The creating node saves last.** We first let it save like any other. A loss of power before the others had saved then left one record
  that a generation had written beside empty disks, which rule 3 must refuse. The model promised nothing before the first confirmation, and so did not show it.
- **Any record that the source does not cover refuses a new cluster,** not only a newer one of the same id. A plain `create` on a node that
  had lost its disk would otherwise displace all the others.
- **Members call former addresses with their stamp.** No rule needs that. It stops images of removed nodes, which are beyond the assumption.
- **`cluster recover` works on a stopped node.** The unit cannot write `/etc`, and the new id must go there. It tries the named nodes' addresses first.

[The model](../crates/cluster/src/model/identity/mod.rs) now asks the real `State`, `Voters`, `Stamp` and `bootstrap::check` for every decision.
That costs the symmetry of machines, so `make test` searches only 107,000 states, and draws 1,500 stories, in a few seconds.
We broke six rules in the real code, one at a time, and it found each: one record is enough, a bare majority answers, a voter need not have saved, changes during
a joint record, no joint record, and no `standalone` line. The other forms in the table were tried only in the first model.

## What the first attack found

- **A recovery from a disk that had missed a growth lost a confirmed change.** The new cluster took that disk's list, so the better survivors were never asked. The model had let the
  operator name the survivors, where the command names those that are gone. It now refuses if its file lists other nodes. With an old file too, only the printed list shows it.
- The command wrote through `FILE.new`, and so destroyed a draft of that name.
- A survivor with a bench disk was told that it was the newer one, which invited a recovery from the bench.

## What no rule prevents

[The guarantees](../docs/guarantees.md#after-a-loss-of-power) state each as an assumption.

- An old disk beside another bad one, and old images of enough nodes of an earlier list that hear no member.
- A recovery beside a live majority that is out of reach, or the return of enough nodes that were left out.
- A stolen key, which can forge a record.

## What gets worse

- Two empty disks of three no longer form a cluster, and neither does a lone node whose disk is lost. They wait for `create --from`.
- A first start, a restore and a recovery need every listed node, and no change is accepted until every disk has saved.
- Recovery needs the survivors stopped, one line changed on each further one, and writable disks and files. It cannot be ordered over the API.
  It sees only the named nodes that its own machine reaches, where all survivors used to be asked.
- Without secrets, whoever has the key of a removed node can give a forged record to any node that has no leader, sound disks included.
- Without retired keys, images from before a new authority count as cut off.
- A forced removal that would leave exactly half in service is refused.
- `show cluster` has lost `Missing`, and `Kept` shows only the nodes that answer. Displaced records are still kept and logged.
- A cluster of one that restarts in the middle of its growth waits until `standalone` is put back.
- A cluster of one stays down if its file is lost, or its `[cluster]` unreadable.

## A fence that was not built

A door's holder announces it four times a second. A node that hears an unknown MAC do so during its 2 s of listening could wait, which would catch
restored images and whole bench machines. Three machines in the lab heard those announcements; probes from members' MACs got no answer. But it does nothing
under `routed`, or while the true cluster is down, and any host can forge it, so it would need an override.
It was later [tried, and undone](bugs/bootstrap/bug-348-new-authority-lets-a-rival-form.md#images-that-no-member-reaches).

## A second reader and tester

Somebody who had not written the code read it against the six rules, and tried it on real processes. A loss of power was SIGKILL, so no unsynced write was lost.

| tried | times | result |
| --- | --- | --- |
| Power cut during a change among lists of two to five nodes. One disk was empty, corrupt or old, and removed nodes came back too. | 355, of which 192 were confirmed | One cluster each time, with every confirmed change. |
| Power cut under changes and drains, with three and five nodes. One disk was also full at times. | 92 | The same. |
| Power cut during growth from one, with one bad disk | 27 | 22 formed, and none of those lost the change. Five waited, as the first node was still the only voter. |
| Two removed nodes return with their own, old or empty disks, beside one member with each of those, before the others boot | 7 mixes | A second cluster formed in one: two images and an empty disk. That is a stated assumption. |
| The changelog's upgrade from a real 0.1.0, with history, a drain and an `as_path` that is now refused. Then rollbacks, backup, restore and recovery. | 2 | Nothing was lost. |
| Slips: upgrading on every node or from a disk that lags, `create` on a wiped member, `recover` beside a live pair, the old id put back, a revision from before a restore | 1 each | Each was refused or waited, and lost nothing. |
| Files with CRLF, a BOM, inline or dotted tables, no write permission, or behind a link | 1 each | All work. CRLF becomes LF, and a comment after the old id is dropped. `id = ""` is refused. |

It found [the three faults above](#what-the-first-attack-found), and three more. Each but the last was tried again after its fix.

- A `recover` that named the wrong node, and was repeated with the right one, left both out. That is now refused.
- Files without the id drew no warning, and one empty disk then kept the cluster down. A node now warns as it starts.
- A restart during growth from one keeps the cluster down with no bad disk. That follows from rule 6, and is now in the guarantees.

**Verdict.** The code follows the six rules. Within the stated assumptions, no fault of power or of one disk lost a change or formed a second cluster, or kept down one of two or more voters.
It is not true that no slip loses a change: **a recovery on a node whose disk and file both predate a growth still does,** unless the operator reads the list that it prints. The other survivors' disks keep the change.
To close that, the command would have to be told the survivors, as the model's is.

**Not tried:** partitions, lost writes, more than five nodes, peers with sessions, systemd and the package, a user other than root, formats 1 to 3, going back to 0.1.0, and stolen keys.

## The guard against images

The manual states only the outcomes. These are the rules behind them, as of ff4447b3.

A second cluster breaks every promise. As a guard against images, members call the addresses of the last 64 removed nodes once a second.
A node listens for 2 s before it forms a cluster, and forms none for ten minutes after it has heard of a newer configuration in this way.
