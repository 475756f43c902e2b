# Bug 1423: a new writer gave a new location the costs of `[igp]`

**Who found it.** A tester of changes to the configuration.

**How it showed.** A location was renamed as the budget was raised, or as the computing node died. Its client had a wrong exit for up to 5 s.

**The cause.** The new writer had no topology, but ended the shards' wait.

**The fix.** That of [bug 1421](bug-1421-first-routers-send-the-far-exit.md). Since [bug 1420](bug-1420-new-routers-price-the-old-configuration.md), a location that is only renamed needs no new costs.

**The test.** `new_writer_prices_a_new_location_wrongly.py`.

**The cost.** The same.
