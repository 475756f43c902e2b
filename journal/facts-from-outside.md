# ROAs and IGP costs: facts from outside

## The problem

Best paths came to depend on two things that no peer's routes say: ROAs, and the IGP. If each node fetched its own, a shard's best path would change when the shard moved (I6).
The one way to change import was a policy version, which reads every shard again and takes seconds. ROAs change every minute or so, and a cache once lost half of its table.

## The choices

Only the chosen designs were built. The others lost on paper.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| What goes in the log? | Whole pages, 4,096 for ROAs: about 3 KB for one change. A joiner keeps the later copy of each | Deltas: a joiner would need a snapshot that holds still. The map: each change of placement would copy it |
| Who fetches? | The owner of shard 0, which the log already fences | All nodes: a table more on each, for a takeover that takes about a second with a million ROAs and delays no route |
| How is a route imported again? | From its received attributes, which the shard keeps | Asking the slots: a second kind of read, with its own rules for takeovers and barriers. Importing for all three states at once: three times the work at every load |
| What changes in one step? | One route | One path: when a ROA moves from one origin to another, a fresh copy of the old path is invalid while the new path is still dormant, and the prefix is withdrawn. One shard: unbounded time |
| Which routes are touched? | A scan of the shard's keys against the changed pages, or of its paths' next hops | Indexes by prefix and by next hop: memory and time for every route, also without these features |
| Before the first ROAs? | Validated paths are dormant, for 60 s at most | All not-found: each cold start leaks every invalid route. No shard decides: VPN routes would wait for a cache |
| When has a next hop gone? | When it is in a listed range, and the IGP has no longer prefix for it | When it was once reached and is no more: that depends on history, so a restart would bring dead routers back |

`rpki` 0.20 does not compile `rtr` without `crypto`, which brings aws-lc: 37 s of processor time for each profile, unoptimised. By its changelog, 0.19 trusts a PDU's length, and hangs if the stream ends inside an Error Report.
Its client waits the cache's own Refresh Interval, usually an hour, in which a frozen cache goes unnoticed. So we make a client for each query, and wait ourselves.

## Figures

Five nodes and 100 clients on 17 cores of a machine whose load was 70 to 150, so they are rough. Two PEs send each prefix, and each prefix has a ROA.

| | 10,000 prefixes | a million (two runs) |
| --- | --- | --- |
| `one-roa`, from the Serial Notify: p50; p99 | 19; 44 ms | 29, 30; 87, 78 ms |
| `swing`: until the last client, each way | 0.12 s | 4.4, 4.5 s |
| `swing`: bystanders' p99 | 73 ms | 141, 103 ms |
| the same bystanders during `one-roa`, as the machine's floor | 46 ms | 66, 50 ms |
| `pe-gone` with 20 routers, from the BGP-LS withdrawal | 175 ms | |

With a million prefixes and 5,000 routers, a change of the IGP that moved every prefix for one location took about 9 s. The profile was led by export, and reconsidering was not among its first 25 functions.
The target for `swing` is 100 ms. It has not been timed on a quiet machine.

A path whose next hop has gone was dormant too. [It now only loses](unreachable-next-hops.md).

## What failed

- **A death during a swing kept bystanders waiting 6 to 8 s.** Standbys reconsider unpaced, so they are far ahead of the owner, and a takeover's review is hurried. It now keeps the pace if the standbys have lately changed many routes,
  reconsidering itself is never hurried, and it no longer fills the list of recent input. Together: 200 ms, and a fifth of the bytes to peers. The three were not timed apart.
- **The bound on versions could stop all progress.** Shards that were acquired under more than three versions were never given a newer target.
- **Removing `[rpki]` dropped the ROAs at once,** while shards still had a policy that might refuse `not-found`. The writer now waits for the end of the change.
- **A next hop that the IGP lacked cost 0** unless `costs` were listed too, and so beat every learned one. It showed while routes from GoBGP's encoder were tried.
- **BMP read all tables again at each change of a ROA.** It now searches its own mirror for the covered prefixes.

## Left open

The simulator draws no facts. [Searches of their own](inputs.md) drive the RTR client and the IGP's learner.

## The rules in full, at ff4447b3

The writer speaks RTR and runs the shortest-path searches on a thread of its own (`stratus/outside`). A new writer fetches everything afresh, and proposes what differs from the log.

- **Facts are pages** (`rib/facts`). A transaction replaces whole pages, in as many log entries as that takes, and counts from its last. A joiner gets them with its copy of the Loc-RIB.
- **Shards need no read** (`rib/select/reconsider.rs`). A validated path keeps its attributes as received. One that is refused, or whose next hop has gone, is kept *dormant*.
- **A route changes versions in one step,** with all its paths, and its input is imported by the old version until then. That step counts as input for the withdraw barrier (I8), and is paced like a sweep.
- **Standbys follow too.** A shard's new owner first catches up with the log, so it undoes nothing.
