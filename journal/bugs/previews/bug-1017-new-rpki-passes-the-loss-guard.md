# Bug 1017: a term on RPKI was previewed without ROAs

**Who found it.** A tester of the manual's caveats.

**How it showed.** One unforced `apply` added `[rpki]` and its term, said "No route changes", and took 200 of 400 routes.

**The cause.** The preview validates against the cluster's ROAs. There were none, so every route was `not-found`.

**The fix.** `Preview::missing_input` names what the new side needs and the cluster lacks. `diff` then says that the effect is not known, and `apply` needs `--allow-loss`. A cluster without routes can lose none, and is not refused.

**The tests.** `a_term_on_rpki_cannot_be_tried_without_roas`, in the API's tests of the loss guard, fails without the fix. The case is `new_rpki_passes_the_loss_guard.py`.

**The cost.** While no ROAs are loaded, each change of an import policy that matches on `rpki` needs `--allow-loss`.
