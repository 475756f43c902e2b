# Bug 1230: a group is sent another group's choice of a membership's path

**Found** by a tester who checked a record of clients' requests.

**Seen.** Twelve cores were sent memberships, each through a policy of its own that only filters. Nine held none of their ten after 30 s, until they asked for a refresh.

**Cause.** Since [bug 909](bug-909-hidden-membership.md), a group selects paths by its ranking, which in RT-constrain also depends on its policy. The shared encoder still compared two groups' paths only if their locations differed.

**Fix.** It goes by the ranking. The two other uses of the location are right: path ids and depths are kept by location.

**Test.** `groups_that_share_an_encoder_are_each_sent_the_path_of_their_own_ranking`, and `core_is_sent_anothers_memberships.py`.
