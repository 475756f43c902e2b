# Bug 3193: `import` does not list that a partner's routes with the shared cluster id are dropped

**Open.**

**Who found it.** A tester of real routers.

**How it showed.** BIRD sent such routes from a non-client to eBGP peers, and the cluster does not.

**The cause.** By reading: Stratus tests every cluster id on every session, as RFC 4456 says, and the importer has no note for that.

**What is left.** No fix has been tried. The proposal: List `rr cluster id` beside non-clients and eBGP peers.

**The test.** `a_cluster_id_that_bird_checks_only_on_clients_sessions_is_listed`, which is expected to fail.
