# Bug 541: `config diff` added the old IGP costs to AIGP

**Seen.** For a change of `[igp]`, the preview missed labelled routes whose best path changed by AIGP. It said that a client would see nothing, and that client had three routes withdrawn and three replaced.
The routes that were sent after `apply` followed the new costs.

**Cause.** The preview imports a route only once if its peer's rules stay the same. But import also adds the cost of the next hop to AIGP.

**Fix.** It imports twice whenever `Config::common_import` differs, as the shards do.

**Test.** `a_preview_adds_the_new_igp_costs_to_aigp` in `rib/src/inspect/tests.rs`.
