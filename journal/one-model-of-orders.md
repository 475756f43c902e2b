# Who holds a shutdown, a drain or a blackhole?

All three live in the configuration's text, where a file or a command may have put them. In 0.3.0 each had its own rule for whose it was, and two of the rules guessed:
from the kind of change, and from comments. Bugs 3100 to 3105 each needed only plain commands.

## The rule

`control/src/orders.rs` has it, for each entry by itself:

1. A command holds the entry that it names, also if a file had it already. The version records the entry, and who held it before.
2. No file removes a held entry. One that changes an entry which a command has named since the file last equalled the running configuration is refused.
3. A rollback is a file, but leaves alone every entry that a command has named since its target. If that command is the only change since, entry and holder go back.
4. Where no record exists, what is in force stays.

An added peer is a setting, as it needs its group. So a file that lacks it is refused and not completed, and a rollback to an earlier version removes it.

## Options

| option | why not |
| --- | --- |
| Keep orders beside the text | Every node, backup and hand-over reads them from the text, and 0.3.0 would lose them all. |
| Store the holders with each of the 20 versions | 10,000 routes make that megabytes, and 0.3.0 drops a field that it does not know. |
| A new field in each version for what it named | Small, but lost on the way through 0.3.0. |
| **Two more marks in the version's [edit](several-authors.md#marks)** | Chosen. 0.3.0 keeps marks that it does not understand, and the guard for files reads the same ones. |

## Expiries

An expiry needs a number from the log, but it is nobody's change. It rewrites the text of the version in force, which then has a range of numbers and keeps its revision.
Listing expiries without counting them was the first idea. But 0.3.0 counts them, and would drop half of the history in a hand-over.

## The search

`control/src/orders/search.rs` mixes two authors and two files with commands, trials, rollbacks, expiries, restores and hand-overs, against a model without texts or marks.
Its first three failures were the model's: a hand-over gives all versions the same nodes, so one that only moved a node is no change afterwards.
