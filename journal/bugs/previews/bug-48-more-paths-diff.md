# Bug 48: `diff` missed what more paths take

**How it showed.** For a new group that is sent all paths, `diff` said that no session is reset. Five honest feeds were then closed for memory (`more_paths_diff`).

**Cause.** The forecast added the size of the Adj-RIBs-In, in which ten routes share one attribute set. Ranked decisions hold a copy for each path.

**Fix.** Each node reports what its routes would take if none shared its attributes. Whenever a change of import leaves the cluster with several paths or locations,
the forecast allows for that, and for a decision for each prefix. If that could pass half of a node's share, `diff` says "May end".

**Test.** `it_is_foreseen_that_decisions_copy_the_attributes_that_routes_share`.

**Cost.** It is the worst case, so `diff` warns more often than sessions end, above all with two paths of many. `Stats` has one more field, between nodes and in the API.

**Wrong guess.** To scale by the number of paths that are sent. The chosen paths may be the long ones.

**A second reader** read the forecast and found no hole. The case was not run again.

**A second reader** ran the case again, also with four and with eight paths. `diff` said "May end" each time.
