//! When a prefix may be withdrawn, and what a new owner proposes.

use crate::{limits::MOST_DOUBTS, shard_of};

use super::*;

fn with_one_path() -> (Owner, Source, Prefix) {
    let (mut owner, from, to) = (Owner::new(), source(Role::Client, 1), prefix("20.0.0.0/24"));
    owner.send(&from, to, Some(&through(&[1])));
    assert_eq!(owner.settle(), 1);
    (owner, from, to)
}

#[test]
fn a_round_that_began_before_the_withdrawal_does_not_count() {
    let (mut owner, from, to) = with_one_path();
    owner.shards.begin_round();
    owner.send(&from, to, None);
    owner.shards.finish_round();
    assert_eq!(owner.settle(), 0);
    assert!(owner.shards.wants_round());
    owner.shards.begin_round();
    assert_eq!(owner.settle(), 0);
    owner.shards.finish_round();
    assert_eq!((owner.settle(), owner.best(to)), (1, None));
    assert!(!owner.shards.wants_round());
}

#[test]
fn a_path_that_arrives_during_the_round_leaves_no_gap() {
    let (mut owner, from, to) = with_one_path();
    let other = source(Role::Client, 2);
    owner.send(&from, to, None);
    owner.shards.begin_round();
    owner.send(&other, to, Some(&through(&[2])));
    owner.shards.finish_round();
    assert_eq!(owner.settle(), 1);
    assert_eq!(owner.best(to).unwrap().0, other.address);
}

#[test]
fn the_withdrawal_of_a_path_never_seen_asks_for_another_round() {
    let (mut owner, from, to) = with_one_path();
    owner.send(&from, to, None);
    owner.shards.begin_round();
    owner.send(&source(Role::Client, 2), to, None);
    owner.shards.finish_round();
    assert_eq!(owner.settle(), 0);
    assert!(owner.shards.wants_round());
}

#[test]
fn a_new_owner_with_the_same_input_proposes_nothing() {
    let (mut owner, from, to) = with_one_path();
    owner.shards.acquire(shard_of(to));
    owner.send(&source(Role::Client, 2), to, Some(&through(&[2, 2])));
    assert_eq!(owner.settle(), 0);
    owner.send(&from, to, Some(&through(&[1])));
    owner.shards.activate(shard_of(to), &owner.table);
    assert_eq!(owner.settle(), 0);
    assert!(!owner.shards.wants_round());
}

#[test]
fn routes_of_a_refused_shard_are_ignored() {
    let (mut owner, from, to) = with_one_path();
    let mut routes = RouteWriter::default();
    routes.withdraw(to.into());
    owner
        .shards
        .apply(from.session, &routes.take(), |shard| shard != shard_of(to))
        .unwrap();
    assert_eq!(owner.shards.path_count(), 1);
}

/// Runs rounds, with `meddle` in the middle of each. Returns how many it took to withdraw `to`.
fn rounds_until_gone(owner: &mut Owner, to: Prefix, meddle: impl Fn(&mut Owner, usize)) -> usize {
    let gone = (1..100).find(|&round| {
        owner.shards.begin_round();
        meddle(owner, round);
        owner.shards.finish_round();
        owner.settle();
        owner.best(to).is_none()
    });
    gone.expect("the withdrawal is put off for ever")
}

fn end_a_session(owner: &mut Owner) {
    let other = source(Role::Client, 2);
    owner.shards.add_source(other.clone());
    owner.shards.remove_source(other.session);
}

#[test]
fn a_session_that_ends_during_the_round_asks_for_another() {
    let (mut owner, from, to) = with_one_path();
    owner.send(&from, to, None);
    let in_the_first = |owner: &mut Owner, round| {
        if round == 1 {
            end_a_session(owner);
        }
    };
    assert_eq!(rounds_until_gone(&mut owner, to, in_the_first), 2);
}

#[test]
fn doubtful_rounds_from_before_the_withdrawal_do_not_count() {
    let (mut owner, from, to) = with_one_path();
    for _ in 0..2 {
        owner.send(&from, to, None);
        let rounds = rounds_until_gone(&mut owner, to, |owner, _| end_a_session(owner));
        assert_eq!(rounds, MOST_DOUBTS);
        owner.send(&from, to, Some(&through(&[1])));
        owner.settle();
    }
}

#[test]
fn routes_that_are_refused_cannot_keep_a_withdrawn_one_alive() {
    let (mut owner, from, to) = with_one_path();
    owner.send(&from, to, None);
    let looped = |owner: &mut Owner, _| {
        owner.send(&source(Role::Ebgp, 1), to, Some(&through(&[OWN_AS])));
    };
    assert_eq!(rounds_until_gone(&mut owner, to, looped), MOST_DOUBTS + 1);
}
