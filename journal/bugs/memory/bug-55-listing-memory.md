# Bug 55: `show route` took gigabytes

**How it showed.** 112,000 prefixes of one shard shared a few attribute sets of 3,600 bytes. `show route` for one other prefix took a node to 1,000 MiB of its 512 (`listing_memory`).

**Cause.** Every listing copied a whole shard, each route with its own attributes, and then made text of all of it.

**Fix.** One prefix is looked up by its key. Listings go by pages of 256 KiB, each beginning after the last key of the one before. That holds for best routes, for `--from` and `--to`, and for
the MRT dump.

**Test.** `pages_are_bounded_in_bytes_and_have_every_key_once_and_in_order`. Only the case shows the process's size.

**Cost.** Each page looks at every key of its shard. Two questions between nodes have changed.

**One key.** Its paths are never cut apart, here or in `explain`. Beyond a 128th of the budget they are not made into text, and the command says why
(`paths_that_would_not_fit_as_text_are_refused`). Their bytes had been copied three times by then, which is [bug 115](../deciding/bug-115-one-prefix-with-long-paths.md).

**Wrong guesses.** To list a shard's keys once and then page through those. A reader that stalls would keep that list. And our first listing never ended, as
`ShardId::index` wraps round. The case showed that only by its time.

**A second reader** read the paging for keys that are lost or repeated between pages, also where export sends nothing of a page, and found none. The case was not run again.
