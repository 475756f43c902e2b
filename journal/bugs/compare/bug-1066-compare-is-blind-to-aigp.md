# Bug 1066: `compare` was blind to AIGP and CLUSTER_LIST

**Who found it.** A tester of migration.

**How it showed.** It said "agree" although only BIRD sent AIGP.

**The cause.** The other's UPDATEs lost whatever our decoder drops, and the list was not compared.

**The fix.** Dropped attributes are compared by type and length, and the list as it is.

**The tests.** `attributes_that_stratus_drops_and_the_cluster_list_are_compared` fails without the fix. The case is `compare_is_blind_to_aigp.py`.

**The cost.** None. At first, another cluster id than the old reflector's made every path differ, and the tutorial's test failed. The two ids are now named once.

**A wrong guess.** Reading `Attributes::dropped` was not enough, as `Update::announced` cuts that list off.
