# Bug 1040: a set's file lost the first of two lists of one name

**Who found it.** A tester of migration.

**How it showed.** Both lists were called `NN`, and a filter let the first one's prefixes through.

**The cause.** The object was read into a map, in which the last of a name wins.

**The fix.** Lists of one name are joined, as those of different names are. So are lists of AS numbers.

**The tests.** `all_lists_of_a_file_count_even_if_they_have_one_name` fails without the fix. The case is `set_file_drops_a_list_of_the_same_name.py`.

**The cost.** None.
