# When does `apply` refuse a change for the routes that it loses?

[A typo](asking-why.md) took 98.6% of a client's routes, and nothing asked whether that was meant. `apply` now previews the change, and refuses it if the table or any one peer would lose over 10% of its prefixes, and more than ten.

| question | options | chosen |
| --- | --- | --- |
| Does `--force` override it? | The first version said no: a fresh checkout needs `--force` to apply at all, so a pipeline has it, and a pipeline is where nobody reads the diff. | Yes. The manual of 0.1.0 gives `--force` to "a script whose file is the only truth", and those must keep working. The price is that they are unguarded until they use `--if-version`, or add `--allow-loss=10`. |
| Where is the limit set? | The patch had `router.max_loss_percent`, read from the configuration in force. | On the command: `--allow-loss=N`. A key needs one change to raise it, a second for the work and a third to lower it, and the third is forgotten. |
| Is there a least number of routes? | The first version had none, as a client that takes only a default route loses one of one. | More than ten. Otherwise nearly every filter on a small table is refused, and the option becomes a habit. That client is shown by `diff`, but not guarded. |
| Do gains offset losses? | | No. A filter that is turned inside out may gain as many as it loses. |
| What if the change cannot be tried? | Go ahead, or refuse. | Refuse, and name `--allow-loss`, which tries nothing and so also works when sessions are out of reach. The preview waits out a takeover first. |
| Rollbacks and `peer disable` | | Never refused. They are what an operator does in an emergency. A preview takes seconds, so it gives up its turn among changes meanwhile, if the node has room for two configurations. The log still refuses a change whose base version has gone. |

The audit and the cases strike while a change is under way, some of them without `--force`. They set `STRATUS_ALLOW_LOSS=100`, so their timing is what it was.

## Two answers that were reversed

`--force` no longer overrides the guard ([bug 1020](bugs/previews/bug-1020-force-for-a-fresh-file-skips-the-loss-guard.md)), and the loss of all routes is large however few they are ([bug 1019](bugs/previews/bug-1019-default-only-client-passes-the-loss-guard.md)). Each had let one typo take all of a client's routes.

Seven other bugs had one of two causes. The preview had its own short list of what a change does to a session, or it ran without an input that the new configuration needs.
One function now gives each session's fate: it stays, returns with a dialect that is negotiated anew, or leaves. And a missing input makes the effect unknown, which is refused.
To fetch ROAs or compute costs for a file that may never come into force would be more exact, but would be a second copy of both connectors.
