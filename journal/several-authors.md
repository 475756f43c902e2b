# How do several authors share one configuration?

A job that ran `diff` and `apply` deleted another job's peer, and enabled one that had been disabled ([bug 1820](bugs/changes/bug-1820-master-file-undoes-anothers-change.md)).
The guard was a version number, which `diff` advanced. One operator with one file must notice nothing, and commands that add single peers are to follow.

## Options

These were weighed, and only the last was built.

| option | why not |
| --- | --- |
| `diff` no longer advances the number | The manual's way out of a conflict stops working, also for a file into which the other change has been copied. A job with a fresh checkout is always refused. |
| Refuse if another account has made a change | Two jobs usually share root, or the one token. |
| Merge three ways | The file would no longer say what runs. The history keeps 20 texts, so twenty added peers lose the base. |
| An owner for each key, as in Kubernetes | It cannot tell a stale file from one whose author has chosen a new value. |
| **Marks** | Chosen. |

## Marks

Each change leaves a hash of every key with its earlier value, and of every entry that it adds to a list or takes from one (`control/src/authorship.rs`).
A file *undoes* a change if its own difference has such a hash the other way round. It answers for the changes since it last equalled the running configuration.
The cluster knows that moment by the file's path, and the note beside the file knows it too, so either may be lost.

- A third value is the author's own choice, and passes after `diff`. An array counts entry by entry.
- One's own rollback or `node remove`, and the timer's rollback, protect nothing: applying the mended file again is the usual next step. Those of another account do.
- A text that a program sends without naming a file is foreign to every file. A command that adds a peer should use that origin, `Origin::Api`.
- Marks are part of the history, so a new leader, a cold start, a backup and a hand-over have them. Only their order counts, as version numbers are used again. A note from after a backup names no known edit, and so excuses none.
- 2,000 edits or 32,768 marks are kept, under 1 MB. Older ones become a summary that any change undoes, so forgetting refuses and never overwrites.
- 4833e38c drops the marks when it writes a history.

## Disabled peers

The history lists the peers that the command disabled, and each file or earlier version gets those added, even with `--force`. They stay in `disabled_peers`, so the nodes, a backup and 4833e38c need nothing new.
A peer that a file has disabled is still that file's to enable. [One model](one-model-of-orders.md) has since replaced this.

Releasing a peer once some file lists it was the first idea. But a job that applies what `config show` prints would release it for all other files.

## Files that the cluster cannot recognise

A second reader tried to let two innocent files through: an edited copy of `config show`, and a job's checkout at a new path ([bugs 1940 and 1941](bugs/changes/bug-1940-file-that-has-seen-all-is-refused.md)).
Either can have the very bytes of a stale master file, so the evidence must come from elsewhere.

| option | why not |
| --- | --- |
| `config show` counts as seen for the account, or for its login session | A job that takes a backup before it applies would be excused, which is bug 1820 again. |
| `config show` prints its revision in a comment | Scripts that compare its output with the master file would break. |
| **`config show` notes the file that it is redirected into** | Chosen. A pipe hides the file, so `config show \| sed` still needs `--if-revision`. |
| The same account and base name make the same file | Two jobs in containers are both root, and both call their file `stratus.toml`. |
| The same Git repository makes the same file | A colleague's stale clone would undo the other's change. |
| **The job names its file** | Chosen, as `STRATUS_FILE_NAME`. Without it the job is refused, and loses nothing. It also tells two jobs at one path apart. |

Still unprotected: two unnamed files at one path that are applied through the API with the same token, and a rollback or `node remove` against a file of the same account.
