//! What the search has found, or testers have, each as a story of its own.

use super::rules::{self, Edit, PREFIXES, SOURCES};
use super::{Step, Step::*, round, run};
use Edit::*;
use rules::Import::{Accept, Prefer, Reject};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

/// A has the best path to the first prefix, and B the second best. The first client has what it is due.
fn after_two_upstreams(first: &[Edit], steps: &[&[Step]]) {
    let start = [
        Announce(A, 0, 2),
        Announce(B, 0, 3),
        Settle,
        Connect(0),
        Settle,
    ];
    let slow_reads = rounds(8, |it| matches!(it, AnswerReads(_)));
    assert_eq!(
        run(first, &[&start, &steps.concat()[..], &slow_reads].concat()),
        Ok(())
    );
}

/// So many rounds, in which some steps are never taken.
fn rounds(count: usize, is_left_out: impl Fn(&Step) -> bool) -> Vec<Step> {
    let all = (0..count).flat_map(|_| round());
    Vec::from_iter(all.filter(|it| !is_left_out(it)))
}

#[test]
fn one_change_may_end_an_upstream_and_let_another_through() {
    let switches = [
        (Import(B, Reject), Import(B, Accept)),
        (Hide(0, B), Show(0, B)),
    ];
    for (held_back, let_through) in switches {
        for prefix in 0..PREFIXES {
            let both = [Announce(A, prefix, 2), Announce(B, prefix, 3), Settle];
            after_two_upstreams(
                &[held_back],
                &[&both, &[Apply(vec![Disable(A), let_through])]],
            );
        }
    }
}

#[test]
fn an_upstream_may_be_disabled_before_the_change_that_lets_another_in_is_through() {
    let both = [Announce(A, 2, 2), Announce(B, 2, 3), Settle];
    let changes = [Apply(vec![Import(B, Accept)]), Apply(vec![Disable(A)])];
    after_two_upstreams(&[Import(B, Reject)], &[&both, &changes]);
}

#[test]
fn new_export_rules_meet_no_route_that_had_ended() {
    let filtered = [End(A), Apply(vec![Hide(0, A)]), Pull(0), Pull(0)];
    after_two_upstreams(&[], &[&filtered]);
    let let_through = [End(A), Apply(vec![Show(0, A)]), Pull(0), Pull(0)];
    after_two_upstreams(&[Hide(0, A)], &[&let_through]);
}

#[test]
fn new_export_rules_do_not_overtake_a_path_that_was_acknowledged() {
    let change = [Announce(C, 0, 1), Apply(vec![Hide(0, A)]), ConfirmElsewhere];
    after_two_upstreams(&[], &[&change, &rounds(8, |it| matches!(it, Parse(C, _)))]);
}

#[test]
fn a_first_table_that_was_cached_before_a_change_is_not_served_after_it() {
    let moved = Apply(vec![Show(1, A), Import(A, Reject)]);
    after_two_upstreams(&[Hide(1, A)], &[&[moved, Settle, Connect(1)]]);
}

#[test]
fn nor_is_it_served_to_a_peer_that_is_given_its_first_routes() {
    let opened = Apply(vec![Open(1), Import(A, Reject)]);
    after_two_upstreams(&[Close(1)], &[&[Connect(1), Settle, opened]]);
}

#[test]
fn a_peer_that_missed_a_change_and_its_rollback_is_sent_nothing_of_that_time() {
    let without_it = [vec![ConfirmElsewhere], rounds(20, |_| false)].concat();
    after_two_upstreams(
        &[Import(A, Reject)],
        &[
            &[Connect(1), Settle, Stall(1, true), Announce(B, 2, 1)],
            &without_it,
            &[Apply(vec![Import(A, Accept), Hide(1, A)])],
            &without_it,
            &[Apply(vec![Import(A, Reject), Show(1, A)])],
            &without_it,
        ],
    );
}

#[test]
fn a_session_that_begins_after_a_change_does_not_get_the_old_next_hop() {
    let change = Apply(vec![ToggleNextHop, Import(B, Reject)]);
    after_two_upstreams(&[], &[&[change, Announce(C, 2, 1)]]);
}

/// A's route to the last prefix is still unparsed when the change comes, and C's goes just after.
#[test]
fn a_session_that_a_change_ends_takes_no_acknowledged_route_with_it() {
    let start = [
        Announce(C, 2, 1),
        Announce(B, 2, 3),
        Settle,
        Announce(A, 2, 2),
    ];
    let change = vec![Disable(A), Import(B, Accept)];
    for change in [Apply(change.clone()), ApplyAndCutOff(change)] {
        after_two_upstreams(&[Import(B, Reject)], &[&start, &[change, Withdraw(C, 2)]]);
    }
}

/// The change might have ended A. Its path is hidden, and would be the best once C's has gone.
#[test]
fn a_session_that_ends_by_itself_during_a_change_is_not_kept() {
    let start = [
        Announce(A, 2, 2),
        Announce(B, 2, 3),
        Announce(C, 2, 1),
        Settle,
    ];
    let change = Apply(vec![LowerLimits, Import(C, Prefer)]);
    after_two_upstreams(&[Hide(0, A)], &[&start, &[End(A), change, Withdraw(C, 2)]]);
}

/// C's path is left out of the old rules' shard, and B's hidden one is the best there once A's has gone.
#[test]
fn no_route_is_hidden_while_a_new_session_has_one_that_is_left_out() {
    let start = [Announce(A, 2, 2), Announce(B, 2, 3), Settle];
    let change = [
        Apply(vec![Import(A, Prefer), Import(C, Prefer)]),
        Announce(C, 2, 1),
    ];
    let (without_reads, gone) = (
        rounds(6, |it| matches!(it, AnswerReads(_))),
        [Withdraw(A, 2)],
    );
    after_two_upstreams(
        &[Hide(0, B)],
        &[
            &start,
            &change[..1],
            &without_reads,
            &change[1..],
            &without_reads,
            &gone,
        ],
    );
}

/// B's path is proposed under the old rules, which hide it, while C's better one is on its way. The new rules
/// refuse C's, so their barrier proves B's.
#[test]
fn a_barrier_of_the_new_rules_proves_no_decision_of_the_old() {
    let deeds = [Announce(C, 0, 4)];
    let change = Apply(vec![Show(0, B), Import(C, Reject)]);
    let reading = [change, MoveShard(0)];
    let unproven = [
        Announce(B, 0, 1),
        Parse(B, 1),
        Deliver(B, 1),
        Decide,
        Commit,
        Pull(0),
    ];
    let before_the_statement = rounds(12, |_| false);
    after_two_upstreams(
        &[Hide(0, B), Import(C, Prefer)],
        &[&deeds, &unproven, &reading, &before_the_statement],
    );
}

/// The old rules' shard still has the path of A's first session, which must not come back after that of its second.
#[test]
fn a_peer_that_returns_during_the_change_that_ended_it_does_not_meet_its_last_session() {
    let start = [Announce(A, 2, 3), Settle];
    let changes = [
        Apply(vec![Disable(A), Import(B, Prefer)]),
        Apply(vec![Enable(A)]),
    ];
    let back = [Announce(A, 2, 1), Withdraw(A, 2)];
    let without_reads = rounds(6, |it| matches!(it, AnswerReads(_)));
    after_two_upstreams(
        &[],
        &[&start, &changes, &back[..1], &without_reads, &back[1..]],
    );
}

/// B's path is dead when its shard takes the new version, and back before the sweep has come to it.
#[test]
fn a_change_gets_through_although_a_stale_path_that_loses_comes_back() {
    let change = [Refresh(B), Apply(vec![Hide(0, C)]), Decide, Decide];
    let cut = (0..SOURCES).flat_map(|it| [Hear(it), Parse(it, 9), Deliver(it, 9)]);
    let back = [Decide, Announce(B, 0, 3), Parse(B, 1), Deliver(B, 1)];
    after_two_upstreams(&[], &[&change, &Vec::from_iter(cut), &back]);
}

#[test]
fn a_first_table_waits_for_a_change_of_import() {
    let change = [Apply(vec![Import(A, Reject)]), Connect(1), Pull(1), Pull(1)];
    after_two_upstreams(&[], &[&change]);
}
