# Following the manual

The reader was a model, playing a network engineer new to Stratus. It read the README, the operator's pages and the top of the changelog, and no source or tests.
The program was 0.2.0 (4c51f9c5).

Each machine was a network and mount namespace with its own directories: three nodes, a router, and two BIRD clients with TCP-MD5 and one prefix each.
Nodes ran as the user `stratus` with CAP_NET_RAW. A small script stood in for the package and systemd.

## What was done

| procedure | BIRD's sessions |
| --- | --- |
| Install, and run `doctor` | came up |
| Change a policy, confirm it and roll it back | stayed up; LOCAL_PREF went to 200 and back |
| Replace a machine; drain a node; restart each node | stayed up |
| Hand over three times, once with both APIs off loopback, and go back once | stayed up; the command reported pauses of 23 to 34 ms |
| Restore three backups, two from before a hand-over | ended and came back, as documented |
| Recover from the loss of two nodes and grow back to three, twice | ended and came back, as documented |

## What stopped the reader

The first is [bug 800](bugs/upgrade/bug-800-old-ports-come-back.md), since fixed. The manual now covers the others.

1. **A version from before a hand-over holds the old ports.** After restoring it or rolling back to it, the cluster says `settled, and can take 1 more failure`.
   But a restarted node cannot rejoin, and its message suggests `cluster recover`. Applying the current file cures it, with no session lost.
   The rollback prints `May end each session` and goes ahead. `cluster create` gives no warning.
2. Once the API was opened, the manual's local commands failed, as did step 4 of the hand-over: nothing listens on loopback. The socket works, with no token.
3. With the API open, an added node exited for lack of the tokens. Neither adding nor replacing a node mentioned them.
4. Started as "Without systemd" said, a node refused root's changes with `another user runs this node`. The command lacked `--socket`.
5. After going back, the next shadow could not be created until `/var/lib/stratus-new` was deleted.
6. A rollback was refused on a node where it had not been previewed.
7. The example of a change did not show the edit. `Duty`, `still mending`, `This file may lack` and the `standalone` line that recovery writes were not explained.

Two messages misled, and are fixed. With `--socket`, a stopped node was reported as `only root and the node's own user and group may`.
After a hand-over, `config diff` could print `No setting changes.` and then `This file may lack` for every version ([bug 801](bugs/changes/bug-801-equal-file-may-lack-versions.md)).

## What was not tried

- The package, the systemd units and the container.
- Two different releases: every upgrade used one program on both sides. Nor the upgrade from 0.1.0, or a hand-over to separate machines.
- Routed steering and migration, whose pages were only read.
- IPv6, ECMP ingress, a second path, removing a node, new certificates, Prometheus, and any load.
