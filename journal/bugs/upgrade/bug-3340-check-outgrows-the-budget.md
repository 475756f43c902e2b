# Bug 3340: `upgrade check` takes every serving node past its memory budget

**Open.**

**Who found it.** A tester of the operator's tools.

**How it showed.** With 60 policies and one ADD-PATH client, nodes went from 105 to 811 MiB of 512, and the command took 4.1 GB.

**The cause.** By reading: One request describes up to 50,000 routes for every class, and each route whose path ids differ is described.

**What is left.** No fix has been tried. The proposal: Bound a reply by its bytes.

**The test.** `upgrade_check_outgrows_the_budget.py`, which is expected to fail.
