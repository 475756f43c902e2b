# How do many programs add peers at once?

Automation had to own the whole file: there was no command for one peer, and the output of `config show` could not be applied if it had a password.
Of two changes at once one was refused. Adding one peer to 2,500 by `config apply` took 0.31 to 0.44 s.

## The request

`PUT` gives an entry just the keys that it names, and `DELETE` of a missing entry succeeds. Neither names a version, so either can be repeated after a lost answer.
The edit is an ordinary new version of the text, with the [origin](several-authors.md) that no file has had. So audit, history, rollback and the hand-over needed nothing new.

P7 is kept by refusal: the only sessions that end without `--force` are those whose addresses `remove` names. A replaced entry that touches a live session passes [the loss guard](loss-guard.md),
once and outside its turn, as a preview takes seconds and would otherwise lose to every other writer.

## Who goes first

These were weighed, and only the last was built.

| option | why not |
| --- | --- |
| Each node retries after a conflict | Every node reads every loser's text, and the leader's own writers always win. |
| Forward the edit to the leader | A leader that pauses and wakes can make an edit after its caller has been answered by the next leader, and so undo a later one. |
| Merge waiting edits into one version | A rollback would undo other authors' edits. |
| **The leader keeps a queue of nodes** | Chosen. The node that was asked still compares and swaps, so the queue only saves work, and may be lost. |

`peer disable`, `peer enable`, `node add` and `node remove` take the same turns. Otherwise a stream of added peers would keep them out.

## The text

`toml_edit` writes a whole document back without its carriage returns, and keeps a heading as part of the table below it. So it only finds each entry's bytes, and edits one entry at a time (`config/src/peer_edit/layout.rs`).
A comment that touches an entry from above goes with it, and one beyond a blank line stays. 30,000 random layouts and edits changed nothing but the named entries.

A hidden secret is matched by its owner: `[steering]`, a group's name, or a peer's address. The node fills it in, so no secret travels to the operator's machine.

## Time

One peer, with three nodes and the command on four shared vCPUs of a busy machine, built without LTO. Each is the median and the longest of 25, in ms, until every prefix follows the change (`TIMES=1 peers_come_and_go.py`).

| | `peer add` | `peer remove` | `PUT` | `DELETE` |
| --- | --- | --- | --- | --- |
| among no peers | 84, 107 | 85, 109 | 84, 106 | 84, 107 |
| among 5,000, at first | 554, 587 | 561, 587 | 544, 602 | 528, 563 |
| among 5,000, with both changes below | 358, 378 | 347, 377 | 348, 388 | 343, 385 |

Adding all 5,000 in one request took 460 ms. The two changes were timed only together.

- **The history was 4 MB of nearly equal texts,** which went through the log and twice onto each disk. Beyond 256 KiB, older texts are now saved as one splice each. 4833e38c ignores those, and keeps the version before the last.
- **The difference read both texts whole.** It now leaves out the entries that both spell alike.

Each node still reads the whole new text. A peer with an import policy of its own also has every shard read again, which `--no-wait` does not wait for.
