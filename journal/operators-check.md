# Do the operator's tools, the features for staying up and the installation do what was asked?

A reviewer who wrote none of them went through each requirement on 36f4078c, by running it or by finding its test. All nodes and peers shared two vCPUs of a machine whose load average was 60 to 210, so the times are rough.

**Not met.** A search of all paths takes over a second, and so does one of a peer's paths from another site. `kestrel-upgrade` has been timed at full size only between equal versions, while its target says "to another protocol".

## The evidence

What is in **bold** was run for this check, and passed. `make test` runs all that is not marked †. The tutorial and the cases ran with the fixes below.

| requirement | evidence |
| --- | --- |
| `diff` tries a change, `apply` refuses a loss; `why`, searches and hits | **the tutorial**, **`answers_match_the_wire`** |
| Peers that are down or flap, in `show peer`, metrics, alerts, `events` and the page | **the tutorial**, with Chromium and promtool; `down_peers_are_watched` |
| RPKI, with failover and caches that stall, flood or send garbage | **`rpki-small`**; [both targets are met](../docs/performance.md#maintenance-bfd-and-rpki) |
| Policy for real networks, and NLNOG's guide | **`config/tests/networks.rs`**, `policy_on_real_routers` |
| BMP, with a collector that floods or freezes | **`bmp`**. The death of the node that holds the connection costs a new dump, [by design](bmp.md). |
| `import`, `compare`, `doctor` and `audit` | **`migrate`**, **the tutorial** |
| Routes outlive the cluster | **`blackout`**; `restart_promises`† |
| Stale routes lose to a healthy reflector's | No test has a second reflector. **By hand**†, BIRD changed to one 68 s after all nodes were killed: the hold time of 9 s, and the default Restart Time. |
| A second path between nodes | `second_path` |
| BFD through faults; timers that a takeover cannot keep are refused | **`bfd`**; **`config check`** |
| A dead router's routes go | **`igp-small`**. `next-hop` *failed* its limit of 1 s, with 1.09 s on these two vCPUs, and was not repeated. `make test` gives it eight. |
| A hand-over, with faults | **`hand-over`**, `try-hand-over.sh`, [the model](upgrade.md); **`upgrade_by_hand`**† `faults` 87001 and `busy` 87002; **`upgrade_mistakes silent_doctor`**† 87003 |

## How long the commands take

Three upstreams send the same prefixes to three nodes. The node that is asked does not own the peer that is named. Times are in seconds. The third column spans four to seven runs, and the last is one run.

| | 12,000 prefixes | 1.1 million | with 20 ms between nodes |
| --- | --- | --- | --- |
| `why`, `show summary` | 0.01 | 0.01 to 0.02 | 0.12 for `why` |
| `/metrics`, the page's file, `/v1/peers` | 0.002 | up to 0.01 | |
| a search of the best paths, or with `--to` | 0.01 to 0.02 | 0.16 to 0.65 | 0.41 |
| with `--from` | 0.02 | 0.36 to 0.66 | 6.5 |
| with `--all` or `--refused` | 0.04 | 1.2 to 1.7 | 8.0 |
| `show peer` of an upstream | 0.02 | 0.5 to 0.6 | 6.5 |
| `show policy` | 0.04 | 1.2 to 1.7 | |
| `config diff` | 0.08 | 3.2 to 3.8 | 8.4 |

`--all` and `--refused` were the slowest searches. A profile showed that each route was sorted, had its peer looked up and the clock read, and was then dropped. A search now drops routes first, and sorts the rest.
The two versions took three turns each, and printed the same routes:

| | before | after |
| --- | --- | --- |
| `--all --as-path` | 2.66, 2.06, 2.09 | 1.49, 1.70, 1.59 |
| `--refused` | 2.16, 1.50, 2.01 | 1.29, 1.65, 1.40 |
| `--community`, of the best paths: no clear gain | 0.51, 0.61, 0.44 | 0.37, 0.42, 0.65 |
| a search that finds 99% of them, and judges its pages twice | 5.5, 5.2, 5.4 | 7.1, 5.2, 6.1 |
| the plain listing of all best paths | 5.4, 5.1, 5.4 | 5.7, 5.1, 5.9 |
| `show policy`, which is unchanged, and shows the drift | 1.57, 1.03, 1.33 | 1.51, 1.64, 1.63 |

The profile is now flat, and fetching the paths alone takes 0.7 s. A search at the sessions' owners would end that, but needs a new message between nodes.

**Across sites** each of the 256 shards took a round trip. Up to 16 are now asked for at once, as far as the old bound on a listing's memory allows, and an owner copies one at a time so that routing runs in between.
These are three repeats on one cluster of each program, with 20 ms between nodes. The searches printed the same routes. *Before* also lacks the filtering above.

| | before | after |
| --- | --- | --- |
| `--from` | 6.6, 6.7, 7.6 | 0.81, 0.82, 2.9 |
| `--all --as-path` | 8.8, 9.1, 9.4 | 1.7, 1.8, 2.0 |
| `--refused` | 8.4, 8.7, 8.7 | 1.3, 1.5, 1.6 |
| `show peer` | 6.5, 6.6, 6.7 | 1.0, 1.0, 1.1 |

## Files as people save them

Each kind of file was tried with other line ends, encodings, indentation and typing slips. The TOML file was always read rightly, or refused with a remedy. These were wrong, and are mended:

| file | what happened |
| --- | --- |
| BIRD's, with a comment that is never closed | **Bug 870.** `import` dropped the rest, three of five peers, and listed none of it. |
| Junos's, with `\"` in a description | One was refused. Two swallowed the peers between them, and listed those as one statement. |
| A terminal's log of Junos | The prompt, and the pager's, ran into the next statement, which was then not imported. |
| A password with a byte order mark | **Bug 871.** The file was valid, and the mark became part of the TCP-MD5 key. |
| bgpq4's JSON with that mark | It was refused, with "expected value". |
| A password or a router's file in Latin-1 or UTF-16 | It was refused in Rust's words, with no remedy. |

## Installing

In a fresh clone, `make deb` and then `make demo` passed. The machine already had every package, so installing those was not tried, and neither was `make test` there.
`try-package.sh` installed the .deb in a scratch root, where it reflected routes between two BIRDs. The unpacked program passed `interop`, and so did that of `cargo install --git file://... stratus`, built without `--locked`.
That command needs the package's name, as the repository also has the tests' programs. The README now says so.
