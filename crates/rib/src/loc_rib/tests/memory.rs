//! What the table's past takes, and what it gives back.

use super::*;
use crate::limits::{BUCKET_ROWS, SLICE, SPARE_VACANCIES};

/// How many routes differ from what they were at an index, and how many of those old values are shed.
fn differences(table: &LocRib, index: LogIndex) -> (usize, usize) {
    let (mut all, mut shed) = (0, 0);
    for page in ipv6(table).pages(Span::ALL) {
        page.diff(
            Span::ALL,
            index,
            false,
            &mut Seen::default(),
            |_, old, _| {
                (all, shed) = (all + 1, shed + usize::from(old.is_shed()));
            },
        );
    }
    (all, shed)
}

/// Twenty peers stall one after another, while each of 200 routes keeps getting a decision of its own.
fn stall(table: &mut LocRib, may_shed: impl Fn(usize) -> bool) -> Vec<(LogIndex, bool)> {
    let mut views = Vec::new();
    for number in 0..=20 {
        (0..200).for_each(|route| announce(table, 1, route..route + 1, 100));
        views.extend((number < 20).then(|| (table.changed(), may_shed(number))));
        rest_with(table, &views);
    }
    views
}

#[test]
fn routes_that_came_and_went_between_views_cost_nothing() {
    let mut table = LocRib::default();
    announce(&mut table, 1, 0..10, 40);
    let view = [(table.changed(), false)];
    for first in (100..2000).step_by(100) {
        announce(&mut table, 2, first..first + 100, 40);
        withdraw(&mut table, first..first + 100);
    }
    rest_with(&mut table, &view);
    assert_eq!((table.history_bytes(), table.tombstones()), (0, 0));
    assert_eq!(differences(&table, view[0].0), (0, 0));
}

#[test]
fn stalled_peers_stay_within_their_budget_and_the_oldest_are_shed_first() {
    let mut table = LocRib::default();
    table.limit_history(200 << 10, usize::MAX);
    let views = stall(&mut table, |_| true);
    assert!((100 << 10..=(200 << 10) + 200 * 16).contains(&table.history_bytes()));
    assert_eq!(differences(&table, views[0].0), (200, 200));
    assert_eq!(differences(&table, views[19].0), (200, 0));
    rest(&mut table);
    assert_eq!((table.history_bytes(), table.pinned_bytes()), (0, 0));
}

#[test]
fn a_peer_that_is_not_slow_by_its_own_fault_is_never_shed_for_those_who_are() {
    let mut table = LocRib::default();
    table.limit_history(0, usize::MAX);
    let views = stall(&mut table, |number| number % 8 != 1);
    for (index, may_shed) in views {
        let shed = usize::from(may_shed) * 200;
        assert_eq!(differences(&table, index), (200, shed));
    }
}

#[test]
fn slow_peers_are_given_up_only_when_shedding_is_not_enough() {
    let (mut table, mut views) = (LocRib::default(), Vec::new());
    table.limit_history(10 << 10, 200 << 10);
    let is_known = |table: &LocRib, index| table.missing(Family::Ipv6, Span::ALL, index).is_none();
    for first in (0..4000).step_by(200) {
        announce(&mut table, 1, first..first + 200, 40);
        views.push((table.changed(), first > 0));
        withdraw(&mut table, first..first + 200);
        rest_with(&mut table, &views);
        assert!(table.pinned_bytes() <= 110 << 10);
        assert!(first > 1000 || views.iter().all(|it| is_known(&table, it.0)));
    }
    let known = [0, 1, 19].map(|it| is_known(&table, views[it].0));
    assert_eq!(known, [true, false, true]);
    assert_eq!(differences(&table, views[0].0), (200, 0));
}

#[test]
fn what_is_left_of_a_peer_that_was_shed_costs_no_other_its_values() {
    let mut table = LocRib::default();
    table.limit_history(10 << 10, usize::MAX);
    announce(&mut table, 1, 0..1000, 40);
    let mut views = vec![(table.changed(), true)];
    withdraw(&mut table, 10..1000);
    rest_with(&mut table, &views);
    views.push((table.changed(), true));
    announce(&mut table, 1, 0..10, 40);
    rest_with(&mut table, &views);
    let found = [0, 1].map(|it| differences(&table, views[it].0));
    assert_eq!(found, [(1000, 990), (10, 0)]);
}

#[test]
fn one_peers_large_changes_stay_within_the_budget_and_leave_the_past_of_others() {
    let (mut table, most_bytes) = (LocRib::default(), 100 << 10);
    table.limit_history(most_bytes, most_bytes);
    announce(&mut table, 2, 1..3, 40);
    let view = table.changed();
    announce(&mut table, 2, 1..3, 40);
    for _ in 0..400 {
        announce(&mut table, 1, 0..1, 4000);
        while table.tidy() {}
        assert!(table.history_bytes() <= most_bytes);
    }
    assert_eq!(differences(&table, view), (3, 0));
    withdraw(&mut table, 0..1);
    rest(&mut table);
    assert_eq!((table.history_bytes(), counts(&table).len()), (0, 1));
}

#[test]
fn one_origins_routes_fill_many_pages_and_are_forgotten_a_slice_at_a_time() {
    let (mut table, many) = (LocRib::default(), 40 * SLICE);
    announce(&mut table, 1, 0..many, 40);
    assert!(
        ipv6(&table)
            .pages(Span::ALL)
            .all(|it| it.len() <= BUCKET_ROWS * 5 / 4)
    );
    withdraw(&mut table, 0..many);
    table.keep(&Pins::new(table.changed()));
    let mut left = many;
    while table.tidy() {
        assert!(std::mem::replace(&mut left, table.tombstones()) <= left + 2 * SLICE);
    }
    assert_eq!(table.tombstones(), 0);
}

#[test]
fn pages_give_their_memory_back_though_a_route_stays() {
    let (mut table, many) = (LocRib::default(), 100 * SPARE_VACANCIES);
    let empty_bytes = table.weight().bytes;
    announce(&mut table, 1, 0..many, 40);
    let crowded_bytes = table.weight().bytes - empty_bytes;
    withdraw(&mut table, 1..many);
    (0..4).for_each(|_| rest(&mut table));
    assert!(table.weight().bytes - empty_bytes < crowded_bytes / 10);
    assert_eq!(ipv6(&table).pages(Span::ALL).count(), 1);
    assert!(table.get(aimed(0)).is_some());
}

#[test]
fn the_store_gives_its_memory_back_though_its_last_decision_stays() {
    let (mut table, many) = (LocRib::default(), 8 * SPARE_VACANCIES);
    (0..many).for_each(|number| announce(&mut table, 1, number..number + 1, 40));
    announce(&mut table, 2, many..many + 1, 40);
    let last = table.get(aimed(many)).unwrap().bytes().to_vec();
    let crowded_bytes = table.decision_bytes();
    withdraw(&mut table, 0..many);
    rest(&mut table);
    assert!(table.decision_bytes() < crowded_bytes / 20);
    assert_eq!(table.get(aimed(many)).unwrap().bytes(), last);
}

fn copy_of(donor: &LocRib) -> LocRib {
    let mut joiner = LocRib::skipping_to(donor.applied());
    for shard in ShardId::all() {
        assert_eq!(
            joiner.merge_shard(shard, &donor.write_shard(shard)),
            Ok(true)
        );
    }
    joiner.mark_complete();
    joiner
}

/// A donor whose 2,000 routes shared one decision of 4 KB in the view that is returned.
fn with_one_long_old_decision() -> (LocRib, Pin) {
    let mut donor = LocRib::default();
    announce(&mut donor, 1, 0..2000, 4000);
    let pin = Pin {
        family: Family::Ipv6,
        index: donor.changed(),
        span: Span::ALL,
    };
    announce(&mut donor, 1, 0..2000, 100);
    (donor, pin)
}

/// Bug 1081.
#[test]
fn a_decision_whose_routes_lie_in_many_pieces_is_sent_once() {
    let (donor, pin) = with_one_long_old_decision();
    let (mut joiner, mut told, mut bytes) = (copy_of(&donor), ToldDecisions::default(), 0);
    while let wanted @ [_, ..] = &joiner.gaps([pin])[..] {
        let piece = donor
            .write_old_values(wanted, &[], 4096, &mut told)
            .unwrap();
        assert_eq!(joiner.merge_old_values(&piece), Ok(Merged::Done));
        told.confirm();
        bytes += piece.len();
    }
    assert_eq!(differences(&joiner, pin.index), (2000, 0));
    assert!(bytes < 2000 * 50, "{bytes} bytes");
}

#[test]
fn a_piece_that_names_a_decision_which_the_joiner_has_freed_is_late() {
    let (donor, pin) = with_one_long_old_decision();
    let (mut joiner, mut told) = (copy_of(&donor), ToldDecisions::default());
    for outcome in [Merged::Done, Merged::Late] {
        let piece = donor
            .write_old_values(&[pin], &[], 4096, &mut told)
            .unwrap();
        assert_eq!(joiner.merge_old_values(&piece), Ok(outcome));
        told.confirm();
        rest(&mut joiner);
    }
}

/// Bug 1081. A hundred peers stall one after another, and a joiner is told their views in ten lots.
#[test]
fn a_joiner_is_told_what_many_peers_hold_in_a_few_times_the_bytes_of_the_oldest() {
    let (mut donor, mut pins) = (LocRib::default(), Vec::new());
    (0..1000).for_each(|route| announce(&mut donor, 1, route..route + 1, 100));
    for first in (0..1000).step_by(10) {
        pins.push(Pin {
            family: Family::Ipv6,
            index: donor.changed(),
            span: Span::ALL,
        });
        announce(&mut donor, 1, first..first + 10, 100);
    }
    let told_bytes = |lots: &[Vec<Pin>]| {
        let (mut joiner, mut bytes) = (copy_of(&donor), 0);
        for lot in lots {
            while let wanted @ [_, ..] = &joiner.gaps(lot.clone())[..] {
                let piece = donor
                    .write_old_values(
                        wanted,
                        &joiner.views_near(wanted, 40),
                        1 << 20,
                        &mut ToldDecisions::default(),
                    )
                    .unwrap();
                assert_eq!(joiner.merge_old_values(&piece), Ok(Merged::Done));
                bytes += piece.len();
            }
        }
        for pin in lots.concat() {
            assert_eq!(
                differences(&joiner, pin.index),
                differences(&donor, pin.index)
            );
        }
        bytes
    };
    let lot = |n: usize| pins.iter().copied().skip(n * 7 % 10).step_by(10).collect();
    let (one, all) = (
        told_bytes(&[vec![pins[0]]]),
        told_bytes(&Vec::from_iter((0..10).map(lot))),
    );
    assert!(all < 5 * one, "{all} bytes, against {one}");
}

/// Bug 901.
#[test]
fn large_changes_are_slowed_and_cost_a_prompt_peer_nothing() {
    let (mut table, most_bytes) = (LocRib::default(), 100 << 10);
    table.limit_history(most_bytes, most_bytes);
    table.allow_overdraft(most_bytes);
    let change_all = |table: &mut LocRib| (0..20).for_each(|n| announce(table, 1, n..n + 1, 4000));
    change_all(&mut table);
    let slow = table.changed();
    change_all(&mut table);
    rest_with(&mut table, &[(slow, true)]);
    assert_eq!(
        (differences(&table, slow), table.replacement_rate()),
        ((20, 0), None)
    );
    let prompt = table.changed();
    change_all(&mut table);
    while table.tidy() {}
    assert_eq!(
        [slow, prompt].map(|it| differences(&table, it)),
        [(20, 20), (20, 0)]
    );
    assert_eq!(table.replacement_rate(), Some(0));
    rest(&mut table);
    assert_eq!(table.replacement_rate(), None);
}
