# How do sixty customers share one policy?

The first policy language had one policy for each group, and conditions that all had to hold. A trial with nine eBGP neighbours needed nine groups, five copies
of the same filters and 530 lines. AS ranges and path lengths needed regular expressions, and NLNOG's filter guide could not be written at all.

**Everything is resolved when the file is read.** A chain becomes one list of terms. A peer that overrides a key, or whose policy has a variable, gets a copy of its group
under the same name. So import, export, update groups and the preview see what they saw before.
The other way, in which a running policy looks up the peer's variables, needs no copies. But export runs once for a whole update group, and
could then no longer tell from a fingerprint which peers may share one.

The price is that a file can multiply itself: peers times terms. A term is compiled once for each combination of the values that it uses, named sets are never
copied, and the remaining copies are counted against 64 MiB and against the memory budget. A test has 5,000 peers pass with a short term, and fail with a list of 2,000 numbers in it.

With 10,000 peers, each with its own password and `${peer_as}` in both directions, `config diff` took 2.1 to 2.6 s and a forced `apply` 1.3 to 1.9 s, on three nodes that shared three cores and 500,000 routes. None of those peers was connected.

**A peer's keys are merged with its group's as TOML,** before either has a type. [The shelved patch](shelved-work.md) listed every key a second time for peers. A new key would have been
forgotten there sooner or later.

**`not`, `any` and `all` make a tree,** where a flag on each condition would have been simpler. FRR's lists with `deny` entries and BIRD's `if`s come to such
trees, and an importer would otherwise have to multiply terms out. A subtree that looks only at the key still counts as a prefix
condition, so [classes](policy.md) go on working. The index of AS-path expressions, and matching in slices, know only a term's own expression. Nested ones are therefore limited to 512 steps a character.

**The default route is a row of the ordinary export step.** Only the last of these was built on today's export:

| | |
| --- | --- |
| A path from a made-up source, in the Loc-RIB | Takeover comes for free. But a real default route from a peer would beat it, and that peer would then get none. It must be hidden from every other group, and from every count. |
| A note in each session, as in the shelved patch | More state in the journal, and a third value for "given up, and perhaps replaced", as nobody knows whether a pass has reached the table's default route. |
| A function of the update group (chosen) | A view already names the rules under which it was sent. The default route is urgent, so its position follows from its key alone, and each whole step over that position has a row for it, also if the table has none. First table, refresh, change and takeover then need no code. |

The price: a node that has lost a peer's old rules cannot tell whether the peer holds our default route, and sends one more needless withdrawal.

A real client showed what the unit test had missed: a table that has never changed has the index zero, which names no view, so the default route waited for the first real route.
Letting every table begin at index one broke six tests of other mechanisms. Now only a session that is due our default route takes that index for its view.

**ACCEPT_OWN** only clears the source of a rendered path, so its message goes to the whole update group. The community is looked for after export policy, which runs a second time for that, in such groups only.

**A group's cluster id** goes on the routes that its peers send, and all ids count for loops. Adding the receiver's id too would make every iBGP group rewrite its routes, where now they go out as they are stored.

**`remove_private_as` runs after export policy,** so that a policy can still tell a private customer by its AS.

A run of a one-term policy has become slower by roughly 5 to 15 ns. `examples/policy_speed.rs`, three times each on a busy machine: a set of 1,000 prefixes went from 15 to 24 ns to 26 to 30, one of 100,000 from 42 to 174 ns to 222 to 241,
two communities from 16 to 27 ns to 21 to 41, and an expression stayed near 175. The largest set lost more, which may be the cache or the noise. No whole load was timed.

Left on the shelf: `include`, `local_as`, and commands that edit one peer.
