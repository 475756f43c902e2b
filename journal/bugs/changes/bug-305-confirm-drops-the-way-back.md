# Bug 305: with a configuration of over 2 MiB, `config confirm` destroyed the version that `config rollback` needs

**Who found it.** A tester of the operator's tools.

**How it showed.** After `apply --confirm-within` and `confirm`, a rollback said that the history has no such version. It held only two copies of the text in force.

**The cause.** A confirmation makes a version with the same text. The history always keeps the version just replaced, which was that copy, and charged it to its 4 MiB.

**The fix.** A version that repeats a text is kept without it, and displaces no other but for the limit of 20.

**The test** is `a_confirmation_leaves_the_way_back_also_from_a_long_configuration`, and the case `confirm_drops_the_way_back`.

**The cost.** In the saved history an empty text now means "the same as the next version". An earlier release cannot roll back to such a version, and says so.
