//! The facts from outside that each cluster fetches by itself. Their names are part of the format.

use crate::Status;

/// It has ROAs.
pub const ROAS: &str = "ROAs";
/// Some cache keeps those up to date. Only a silent cluster names this.
pub const CURRENT_ROAS: &str = "current ROAs";
/// It has learned IGP costs.
pub const COSTS: &str = "IGP costs";
/// Those follow BGP-LS just now. Only a silent cluster names this.
pub const CURRENT_COSTS: &str = "current IGP costs";
/// Every shard decides by the facts in the log.
pub const APPLIED: &str = "decisions by its newest ROAs and costs";

/// What the `new` cluster must get before it speaks. It may lack only what the `old` one lacks too.
pub fn awaited<'a>(old: &Status, new: &'a Status) -> Option<&'a str> {
    let is_excused = |kind: &str| kind != APPLIED && old.lacked_facts.iter().any(|it| it == kind);
    (new.lacked_facts.iter().map(String::as_str)).find(|kind| !is_excused(kind))
}

/// Bug 990.
#[test]
fn a_lack_is_excused_only_by_the_same_lack() {
    let lacking = |kinds: &[&str]| Status {
        lacked_facts: kinds.iter().map(|&kind| kind.into()).collect(),
        ..Status::default()
    };
    let (no_costs, nothing) = (lacking(&[COSTS]), lacking(&[ROAS, COSTS]));
    let (busy, complete) = (lacking(&[APPLIED]), lacking(&[]));
    for (old, new, waits) in [
        (&no_costs, &nothing, true),
        (&busy, &no_costs, true),
        (&busy, &busy, true),
        (&complete, &no_costs, true),
        (&no_costs, &no_costs, false),
        (&nothing, &complete, false),
    ] {
        assert_eq!(awaited(old, new).is_some(), waits, "{old:?} {new:?}");
    }
}
