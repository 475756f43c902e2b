# Bug 968: one new ROA silenced BMP for over 32 s

**Seen.** A tester of sizes and limits found it. There were 16,000 ROAs for a /32 with 120,000 paths, and the new one was for the next /32.

**Cause.** For each route under a changed page, BMP copied and sorted all covering ROAs of both versions.

**Fix.** The changed pages are compared once, into a set of prefixes, and each route is looked up in that. Past 16,384 prefixes, all tables are read again.

**Test.** `one_roa_silences_bmp.py`. `validation_agrees_with_a_search_of_all_roas` checks the set, but not the time.

**Cost.** None. BMP's thread still computes the lag itself, so another stall of that thread would show none.
