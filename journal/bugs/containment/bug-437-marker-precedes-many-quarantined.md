# Bug 437: an end marker does not wait for very many prefixes whose best paths are quarantined

**Mended** by [the exact export](../../exact-export.md): a page with a quarantined path waits, so there is no list to overflow. What follows is about the export of 0.1.0.

**Who found it.** The author, who tried the markers' wait for the quarantine on real processes.

**How it showed.** It takes a bug of ours. A planted one makes export panic for one upstream's 200,000 best paths, and another upstream has backups. New clients got End-of-RIB with 27,000 to 36,000 of those prefixes
(`ROUTES=200000 TRIES=2 marker_waits_for_the_quarantine`). A peer with stale routes would drop the others until they follow. With 200 prefixes all 30 markers waited, with and without ADD-PATH.

**The cause.** A marker waits for a list of the withheld routes, and a session keeps only 512 KiB of that, or some 30,000. A marker that is hastened, after 5 s, does not wait either.

**What was tried.** To list them all, so that the lists are lost and a pass finds them again. In a unit test the marker then did not come after all paths had been replaced, and that was undone.

**The test** is that case, which is expected to fail.
