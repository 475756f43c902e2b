# Bug 3186: a former customer's prefix oscillated under `local_as`

**Mended.**

**Who found it.** A tester of real routers.

**How it showed.** An acquired network's routers were iBGP clients in their old AS, and still eBGP customers of our PE. Their prefix made over 100 UPDATEs a second without end.

**The cause.** The PE's path had the acquired AS and LOCAL_PREF 200, and won. The acquired routers dropped it as a loop, and so withdrew the prefix from the PE, after which the original won again.

**The fix.** A path that arrives with the `local_as` of some iBGP group loses to every living path without one. The step comes before LOCAL_PREF, and `why` names it. The AS that we ourselves prepend for an eBGP group does not count, nor one that `allowas_in` permits.

**Not chosen.** Rejecting such paths would lose the prefixes that the acquired routers do not announce by iBGP. Ranking them last only for that group would change nothing for the others, but needs a ranking for each location and AS, with path ids and previews. Setting LOCAL_PREF to 0 would change what is reflected, and the order among such paths.

**The test.** `a_path_with_the_as_of_ibgp_peers_is_the_last_resort`, and `acquired_customer_oscillates.py` with three BIRDs.

**The cost.** Best paths change where such a path won. A router that has moved into our AS, and prepends the old one to its customers' routes, loses with those to other exits. The flag takes a bit from the short merit, so AS paths of 127 or more, in place of 255, are compared the slow way.
