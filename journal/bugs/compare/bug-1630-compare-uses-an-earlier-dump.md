# Bug 1630: `compare --mrt` used an earlier dump if the last was empty

**Who found it.** A tester of the operator's tools, by reading.

**How it showed.** In a unit test: of a file with a dump and then an empty one of the same table, the first was compared.

**The cause.** A dump replaced an earlier one at its first route of a family, and an empty one has none.

**The fix.** An empty dump replaces the earlier ones that have its view name.

**The test.** `an_empty_dump_replaces_the_last_of_its_name_and_other_families_are_noticed`.

**The cost.** If a router gives the dumps of two families one name and the second is empty, the first's routes are reported as missing. Compare such dumps from separate files.
