# Bug 3190: `import` does not list FRR's shared table of labelled and plain unicast

**Open.**

**Who found it.** A tester of real routers.

**How it showed.** A unicast client lacked one route, and had another exit for a second.

**The cause.** By reading: Only BIRD's importer has that note.

**What is left.** No fix has been tried. The proposal: Make it for any file with both families of one IP version.

**The test.** `imported_frr_parts_labelled_from_unicast.py`, which is expected to fail.
