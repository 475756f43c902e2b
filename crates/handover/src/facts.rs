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
/// The same of a cluster that speaks. It names this only as held, as the lack would excuse the other's.
pub const FEED: &str = "a complete BGP-LS feed";
/// Every shard decides by the facts in the log.
pub const APPLIED: &str = "decisions by its newest ROAs and costs";

/// What the `new` cluster must get before it speaks. It may lack only what the `old` one lacks too.
pub fn awaited<'a>(old: &'a Status, new: &'a Status) -> Option<&'a str> {
    // A release that names no kinds is taken to lack whatever speaks against a hand-over.
    let is_excused = |kind: &str| match old.lacked_facts.is_empty() {
        true => old.lacks_facts && kind == COSTS,
        false => kind != APPLIED && old.lacked_facts.iter().any(|it| it == kind),
    };
    if new.lacks_facts && new.lacked_facts.is_empty() {
        let old_has_none = old.held_facts == [APPLIED] && old.lacks_facts;
        return (!old_has_none).then_some("ROAs or IGP costs");
    }
    // Nor does it say whether its costs are from an earlier hand-over, which they are without a feed.
    let holds = |kind| old.held_facts.iter().any(|it| it == kind);
    if names_no_kinds(new) && holds(COSTS) && !holds(FEED) {
        return Some(FEED);
    }
    (new.lacked_facts.iter().map(String::as_str)).find(|it| !is_excused(it))
}

/// Whether the `new` cluster must be asked in another way if some cache keeps its ROAs up to date.
pub fn may_hide_stale_roas(old: &Status, new: &Status) -> bool {
    names_no_kinds(new) && old.held_facts.iter().any(|it| it == ROAS)
}

/// That is release 0.2.0.
fn names_no_kinds(status: &Status) -> bool {
    status.held_facts.is_empty() && status.lacked_facts.is_empty()
}

/// Bug 990.
#[test]
fn a_lack_is_excused_only_by_the_same_lack() {
    let status = |held: &[&str], lacked: &[&str]| Status {
        lacks_facts: held.is_empty() || !lacked.is_empty(),
        held_facts: held.iter().map(|&it| it.into()).collect(),
        lacked_facts: lacked.iter().map(|&it| it.into()).collect(),
        ..Status::default()
    };
    let (no_costs, nothing) = (
        status(&[APPLIED, ROAS], &[COSTS]),
        status(&[APPLIED], &[ROAS, COSTS]),
    );
    let (busy, unnamed) = (status(&[ROAS, COSTS], &[APPLIED]), status(&[], &[]));
    for (old, new, waits) in [
        (&no_costs, &nothing, true),
        (&busy, &no_costs, true),
        (&busy, &busy, true),
        (&unnamed, &nothing, true),
        (&no_costs, &unnamed, true),
        (&no_costs, &no_costs, false),
        (&unnamed, &no_costs, false),
        (&nothing, &unnamed, false),
    ] {
        assert_eq!(awaited(old, new).is_some(), waits, "{old:?} {new:?}");
    }
}

/// Bug 1451.
#[test]
fn a_release_that_names_no_kinds_takes_over_only_while_the_feed_is_up() {
    let holding = |held: &[&str]| Status {
        held_facts: held.iter().map(|&it| it.into()).collect(),
        ..Status::default()
    };
    let awaits = |held| awaited(&holding(held), &holding(&[])).is_some();
    assert_eq!(
        [&[COSTS][..], &[COSTS, FEED], &[ROAS]].map(awaits),
        [true, false, false]
    );
}
