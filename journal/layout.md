# Which code lives where

## The problem

A design review of f675947c found the configuration's history, rollback and events inside the HTTP API, where only tests of whole nodes reached them.
It also found circles of imports, and proposed crates for control, sessions and ingress. At ff4447b3 `api` had forty files side by side.
A script that resolves each `use` and qualified path, without tests, found circles between the top-level modules of ten crates.

## What was done

- **`control` is a crate.** It takes the time and random numbers as arguments. The rules for a change were spread through one `async` handler, between its waits.
  They are now methods of `Running`, with direct tests. The simulator can link the crate, but does not drive it yet.
- **Maintenance had little to move.** The review listed it, but `cluster` already judges drains and removals. `last_resort.rs` held only `cluster stop`, so it became `nodes/stop.rs`.
  The configuration with which a lost cluster goes on is `control/recovery.rs`.
- **`stratus` and `config` have no circle left.** Most came from helpers that lived in the file which called everything else: `run.rs`, and `build.rs`.
  One needed an interface: the dialer held the handle of all threads, and now names the three calls that it needs.
- **Long files were split** where whole functions had a job of their own. That shortens the files, but not the objects.

The recorded protocol changed only in one type's module path.

## Why sessions and ingress are not crates

This was read and counted, not built. Neither imports another stage. What stands in the way:

1. `sessions` imports 21 of `node`'s other top-level modules, and `steering` 10. `worker` imports both. So a third crate must go below them, with the bus, the view, the feed, pacing and the rest.
2. That is no narrow interface: about 4,300 lines, with some 370 items and fields that are `pub(crate)`. Sessions use 19 names of `bus/messages.rs` alone, among them the inbox of every other stage.
3. `worker` reads `Session` and `Slots` directly, for commands, BMP and the upgrade.
4. `Slots` has 38 fields, and methods in 20 files. A crate around it would not make it small.

The order that should work: give `Slots` an output enum of its own, which the worker routes to the bus; put the worker's reads behind a few queries; then move the files. `steering` is the easier one to begin with.

## Circles

`make test` runs `scripts/import_circles.py`, which found one in each of seven more crates. Each came from a plain type that lived in the module above its users, and ended when that moved down:
`Duty`, `Releases`, `Restart` and the founders' answers in `cluster`; positions, excerpts and the change log in `rib`; `Share` in `tcp`; and one type or file each in `node`, `bmp`, `wire` and `guard`.

One is kept, in `bgp`. `Family` leads to each codec, and each codec names `Family` and `Verdict`. Keeping the enum apart from the table would make a new family edit two lists.
The script does not look inside a top-level module.

## The renaming

The sections above use the old names. After d59bd05d, one commit moved modules and a second gave identifiers the field's terms, since readers know BGP, TCP and Raft but not our glossary.
[`scripts/rename/table.py`](../scripts/rename/table.py) has every move and word.

- **`node`** has `ingress` (was `steering`), `sessions/partition` (was `sessions/slot`), `flow`, `messages` and `restart`.
- **`cluster`** has `raft`, `membership`, `storage`, `health`, `election`, `placement` and `model` for `safety` and `speed`. The old `health.rs` is `faults.rs`.
- **`rib`** has `decision` for `select`. The old `decision.rs` is `selection.rs`.

Some moves would have made a circle of imports, and were left:

| stays | because |
| --- | --- |
| `node/budget.rs`, not in `memory` | `view` imports it, and `memory` imports `view` |
| `deciding/deferral` and `partition/{deferral,withholding}.rs`, not in `restart` | they import their stages. So far `restart` has only `senders.rs` |
| `deciding/pacing_tokens.rs`, not in `flow` | it imports the decider and the bus |
| `cluster/election.rs`, not in `raft` | it imports `local`, which imports `raft` |
| the layout and placement in `raft/state` | the replicated state calls them |

`rib/limits.rs` is not split. Some words stay too: "way" in idioms and "hold" as a verb; "prove" and "accuse"; the RFCs' End-of-RIB marker; "rival" for a competing node or connection;
the events' `Facts`; all of `tcp`; the names in `handover.proto`; "door" in the lab and the rig; and all string literals, and comments that users see.
`Facts` holds both ROAs and IGP costs, so it became `RoasAndCosts` and not two types. "Bucket" already meant a hash table's in two files that also had homes, where that is now a "cell".

What was checked, against d59bd05d:

- 32 seeds of the simulator gave the same traces at `info`, and the same counts of events. Two differ in a variant's printed name.
- The configuration's schema, the OpenAPI description, the metrics' names and the manual pages are the same.
- Every field and variant that derives `serde` or `clap` was compared before and after. Seven names reach TOML or JSON, and have `serde(rename)`; the others go only through postcard, which has no names.
  One was nearly missed: `Stamp::founded` travels in the links' hello, which is JSON.

Names that `Debug` prints in the log have changed with their types.
