# Bug 1028: `show policy` counted paths that nobody is offered

**Who found it.** A tester of previews and answers.

**How it showed.** A term that no IPv4 path can reach showed 100.

**The cause.** The model of a group's router had ADD-PATH in all families, and no extended messages.

**The fix.** It has what the group offers.

**The tests.** `a_usual_router_has_add_path_only_in_the_families_that_its_group_offers` fails without the fix. The case is `show_policy_counts_paths_that_nobody_is_offered.py`.

**The cost.** None.
