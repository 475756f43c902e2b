//! When a prefix may be withdrawn, and what a new owner proposes.

use crate::shard_of;

use super::*;

fn with_one_path() -> (Owner, Source, Prefix) {
    let (mut owner, from, to) = (Owner::new(), source(Role::Client, 1), prefix("20.0.0.0/24"));
    owner.send(&from, to, Some(&through(&[1])));
    assert_eq!(owner.settle(), 1);
    (owner, from, to)
}

#[test]
fn a_barrier_that_began_before_the_withdrawal_does_not_count() {
    let (mut owner, from, to) = with_one_path();
    owner.shards.begin_barrier();
    owner.send(&from, to, None);
    owner.shards.finish_barrier();
    assert_eq!(owner.settle(), 0);
    assert!(owner.shards.wants_barrier());
    owner.shards.begin_barrier();
    assert_eq!(owner.settle(), 0);
    owner.shards.finish_barrier();
    assert_eq!((owner.settle(), owner.best(to)), (1, None));
    assert!(!owner.shards.wants_barrier());
}

#[test]
fn a_path_that_arrives_during_the_barrier_leaves_no_gap() {
    let (mut owner, from, to) = with_one_path();
    let other = source(Role::Client, 2);
    owner.send(&from, to, None);
    owner.shards.begin_barrier();
    owner.send(&other, to, Some(&through(&[2])));
    owner.shards.finish_barrier();
    assert_eq!(owner.settle(), 1);
    assert_eq!(owner.best(to).unwrap().0, other.address);
}

#[test]
fn a_new_owner_with_the_same_input_proposes_nothing() {
    for has_passed in [false, true] {
        let (mut owner, from, to) = with_one_path();
        if has_passed {
            owner.shards.begin_barrier_report(&owner.table);
            barrier_with(&mut owner, to, |_| {});
        }
        let applied = owner.table.applied();
        owner.shards.acquire(shard_of(to));
        owner.send(&source(Role::Client, 2), to, Some(&through(&[2, 2])));
        assert_eq!(owner.settle(), 0);
        owner.send(&from, to, Some(&through(&[1])));
        owner.shards.activate(shard_of(to), &owner.table);
        assert_eq!(owner.settle(), 0);
        // A decision that has not passed needs a barrier under any owner.
        assert_eq!(owner.shards.wants_barrier(), !has_passed);
        barrier_with(&mut owner, to, |_| {});
        assert!(owner.table.applied() == applied && !owner.shards.wants_barrier());
    }
}

#[test]
fn routes_of_a_refused_shard_are_ignored() {
    let (mut owner, from, to) = with_one_path();
    let mut routes = RouteWriter::default();
    names::write(&mut routes, None, to, 0);
    owner
        .shards
        .apply(from.session, &routes.take(), |shard| shard != shard_of(to))
        .unwrap();
    assert_eq!(owner.shards.path_count(), 1);
}

/// Runs a barrier with `meddle` in the middle of it, and returns the source of each decision for `to`.
fn barrier_with(
    owner: &mut Owner,
    to: Prefix,
    meddle: impl FnOnce(&mut Owner),
) -> Vec<Option<IpAddr>> {
    owner.shards.begin_barrier();
    meddle(owner);
    owner.shards.finish_barrier();
    let mut decided = Vec::new();
    while owner.shards.has_work() {
        if owner.decide(100) {
            decided.push(owner.best(to).map(|(source, _)| source));
        }
    }
    decided
}

#[test]
fn peers_that_never_have_a_path_hold_no_withdrawal_up() {
    let (mut owner, from, to) = with_one_path();
    owner.send(&from, to, None);
    let decided = barrier_with(&mut owner, to, |owner| {
        let (looping, flapping) = (source(Role::Ebgp, 1), source(Role::Client, 2));
        owner.send(&looping, to, Some(&through(&[OWN_AS])));
        owner.send(&looping, to, None);
        owner.shards.add_source(flapping.clone());
        owner.shards.remove_source(flapping.session);
    });
    assert_eq!(decided, [None]);
}

#[test]
fn patience_puts_a_hold_and_the_naming_of_its_peer_off_by_so_many_barriers() {
    for (stretch, held_at) in [(1, 32), (5, 152)] {
        let (mut owner, from, to) = with_one_path();
        owner.shards.set_patience(30, stretch);
        owner.send(&from, to, None);
        for misses in 1..held_at + 8 {
            let decided = barrier_with(&mut owner, to, |owner| {
                owner.send(&from, to, Some(&through(&[2])));
                owner.send(&from, to, None);
            });
            assert_eq!(decided, []);
            assert_eq!(owner.shards.wants_hold(), misses >= held_at);
            assert_eq!(
                owner.shards.flappers().count(),
                usize::from(misses >= held_at)
            );
        }
        assert_eq!(barrier_with(&mut owner, to, |_| {}), [None]);
    }
}

/// Each is acknowledged before the last goes, and the shard learns of it only a barrier later.
#[test]
fn paths_that_come_and_go_in_every_barrier_leave_no_gap_and_soon_have_input_held() {
    let (mut owner, from, to) = with_one_path();
    owner.send(&from, to, None);
    for host in 2..50 {
        let brief = source(Role::Client, host);
        let decided = barrier_with(&mut owner, to, |owner| {
            owner.send(&brief, to, Some(&through(&[2])));
            match host % 3 {
                0 => owner.send(&brief, to, None),
                1 => owner.send(&brief, to, Some(&through(&[OWN_AS]))),
                _ => owner.shards.remove_source(brief.session),
            }
        });
        assert_eq!(decided, []);
        assert_eq!(owner.shards.wants_hold(), host > 2);
        let is_named = owner.shards.flappers().any(|it| it == brief.address);
        assert_eq!(is_named, host > 2);
    }
    assert_eq!(barrier_with(&mut owner, to, |_| {}), [None]);
    assert!(!owner.shards.wants_hold());
    assert_eq!(owner.shards.set_count(), 0);
}

#[test]
fn a_path_that_comes_and_goes_keeps_a_backup_from_passing_that_barrier_alone() {
    let (mut owner, from, to) = with_one_path();
    let (backup, brief) = (source(Role::Client, 2), source(Role::Client, 3));
    owner.send(&backup, to, Some(&through(&[2, 2, 2])));
    owner.send(&from, to, None);
    assert_eq!(owner.settle(), 1, "a backup waits for no barrier");
    let come_and_go = |owner: &mut Owner| {
        owner.send(&brief, to, Some(&through(&[3])));
        owner.send(&brief, to, None);
    };
    let switched = owner.table.changed();
    assert!(owner.shards.begin_barrier_report(&owner.table));
    barrier_with(&mut owner, to, come_and_go);
    assert!(owner.table.barrier() < switched && !has_passed(&owner, to));
    barrier_with(&mut owner, to, |_| {});
    assert!(owner.table.barrier() >= switched && has_passed(&owner, to));
    barrier_with(&mut owner, to, come_and_go);
    assert!(!owner.shards.wants_barrier(), "it has passed");
}

#[test]
fn a_path_that_goes_between_a_barriers_end_and_its_turn_keeps_the_backup_from_passing() {
    let (mut owner, from, to) = with_one_path();
    let (backup, brief) = (source(Role::Client, 2), source(Role::Client, 3));
    owner.send(&backup, to, Some(&through(&[2, 2, 2])));
    owner.send(&from, to, None);
    owner.settle();
    let switched = owner.table.changed();
    assert!(owner.shards.begin_barrier_report(&owner.table));
    owner.shards.begin_barrier();
    owner.send(&brief, to, Some(&through(&[3])));
    owner.shards.finish_barrier();
    owner.send(&brief, to, None);
    owner.settle();
    assert!(owner.table.changed() > switched || owner.table.barrier() < switched);
}

#[test]
fn a_change_of_an_ended_session_is_not_decided_after_the_peers_next_session() {
    let (mut owner, from, to) = with_one_path();
    let old = source(Role::Client, 2);
    let new = Source {
        session: SessionId(u64::MAX),
        ..old.clone()
    };
    owner.send(&from, to, None);
    owner.send(&old, to, Some(&through(&[2])));
    owner.send(&old, to, Some(&through(&[3])));
    owner.shards.remove_source(old.session);
    owner.send(&new, to, Some(&through(&[4])));
    owner.send(&new, to, None);
    let mut decided = Vec::new();
    while owner.shards.has_work() {
        if owner.decide(100) {
            decided.extend(owner.best(to).map(|(_, attributes)| attributes.as_path));
        }
    }
    assert_eq!(decided, []);
    assert_eq!(owner.shards.path_count(), 0);
}

#[test]
fn path_ids_that_come_and_go_while_nothing_is_decided_do_not_pile_up() {
    let (mut owner, from, prefix) = with_one_path();
    for path_id in 1..1000 {
        owner.send(&from, Nlri { prefix, path_id }, Some(&through(&[])));
        owner.send(&from, Nlri { prefix, path_id }, None);
    }
    assert_eq!(owner.shards.path_count(), 1);
}

#[test]
fn a_decision_passes_the_barrier_only_with_all_that_the_barrier_has_brought() {
    let (mut owner, _, to) = with_one_path();
    let decided = owner.table.changed();
    assert!(owner.shards.begin_barrier_report(&owner.table));
    owner.settle();
    assert!(owner.shards.wants_barrier() && owner.table.barrier() < decided);
    owner.shards.begin_barrier();
    let better = source(Role::Client, 2);
    for net in 1..10 {
        owner.send(
            &better,
            prefix(&format!("20.{net}.0.0/24")),
            Some(&through(&[])),
        );
    }
    owner.send(&better, to, Some(&through(&[2, 2])));
    owner.send(&source(Role::Client, 1), to, Some(&through(&[2, 2, 2])));
    owner.send(&better, to, Some(&through(&[])));
    owner.shards.finish_barrier();
    while owner.table.barrier() < decided {
        assert!(owner.shards.has_work());
        owner.decide(1);
    }
    assert_eq!(owner.best(to).unwrap().1.as_path, through(&[]).as_path);
}

#[test]
fn a_shard_that_leaves_in_the_middle_of_its_review_does_not_hold_up_the_others_barrier() {
    let (mut owner, _, staying) = with_one_path();
    let ending = source(Role::Client, 2);
    let leaving = |number| prefix(&format!("2001:db8:{number}::/48"));
    assert_ne!(shard_of(leaving(0)), shard_of(staying));
    (0..20).for_each(|number| owner.send(&ending, leaving(number), Some(&through(&[2]))));
    owner.settle();
    assert!(owner.shards.begin_barrier_report(&owner.table));
    owner.shards.remove_source(ending.session);
    owner.shards.begin_barrier();
    owner.shards.finish_barrier();
    owner.decide(100);
    owner.shards.release(shard_of(leaving(0)));
    (0..100).for_each(|_| _ = owner.decide(100));
    assert!(!owner.shards.has_work());
    assert_eq!(
        owner
            .table
            .tables
            .ipv4
            .barrier()
            .awaiting(shard_of(staying)),
        None
    );
}

/// The route that the report is about has a backup, and its best path ends with the feed.
#[test]
fn a_report_waits_for_no_paced_sweep_but_for_what_that_would_do_to_its_own_routes() {
    let mut owner = Owner::new();
    let [feed, backup] = [1, 2].map(|host| source(Role::Client, host));
    let announce = |owner: &mut Owner, to| {
        owner.send(&feed, to, Some(&through(&[1])));
        owner.send(&backup, to, Some(&through(&[2, 2])));
        owner.settle();
    };
    let pass_barrier = |owner: &mut Owner, meddle: &dyn Fn(&mut Owner)| {
        let decided = owner.table.changed();
        assert!(owner.shards.begin_barrier_report(&owner.table));
        owner.shards.begin_barrier();
        meddle(owner);
        owner.shards.finish_barrier();
        let has_passed = (0..200).any(|_| {
            owner.decide(100);
            owner.table.barrier() >= decided
        });
        assert!(has_passed, "the report waits for the sweep");
    };
    let old = |number: u8| Prefix::new([20, number, 0, 0].into(), 24).unwrap();
    (0..20).for_each(|number| announce(&mut owner, old(number)));
    pass_barrier(&mut owner, &|_| {});
    let new = Vec::from_iter((0..20).map(|number| prefix(&format!("20.{number}.1.0/24"))));
    new.iter().for_each(|&to| announce(&mut owner, to));
    pass_barrier(&mut owner, &|owner| {
        owner.shards.limit_sweeps(Some(owner.shards.swept()));
        owner.shards.remove_source(feed.session);
    });
    assert!(
        new.iter()
            .all(|&to| owner.best(to).unwrap().0 == backup.address)
    );
    assert!((0..20).all(|number| owner.best(old(number)).unwrap().0 == feed.address));
}

/// What replaces the path that came and went may have been acknowledged too late for that barrier.
#[test]
fn a_new_owner_waits_again_if_a_session_brought_a_path_and_ended_during_the_barrier() {
    let (mut owner, from, to) = with_one_path();
    let [passing, lasting] = [2, 3].map(|host| source(Role::Client, host));
    owner.shards.acquire(shard_of(to));
    owner.send(&from, to, Some(&through(&[1])));
    owner.shards.activate(shard_of(to), &owner.table);
    owner.send(&from, to, None);
    owner.shards.begin_barrier();
    owner.send(&passing, to, Some(&through(&[2])));
    owner.shards.remove_source(passing.session);
    owner.shards.finish_barrier();
    owner.settle();
    assert!(owner.best(to).is_some() && owner.shards.wants_barrier());
    owner.send(&lasting, to, Some(&through(&[3])));
    owner.settle();
    assert_eq!(owner.best(to).unwrap().0, lasting.address);
}

/// Has a session bring a path to a waiting route, change it to `next` and end, all before a new
/// owner's first review. The route has not had its turn when that review is over.
fn with_a_change_that_the_first_review_meets(next: Option<&Attributes>) -> (Owner, Prefix) {
    let (mut owner, from, to) = with_one_path();
    let passing = source(Role::Client, 2);
    owner.shards.acquire(shard_of(to));
    owner.send(&from, to, Some(&through(&[1])));
    owner.shards.activate(shard_of(to), &owner.table);
    owner.send(&from, to, None);
    owner.send(&passing, to, Some(&through(&[2])));
    owner.send(&passing, to, next);
    owner.shards.remove_source(passing.session);
    owner.decide(0);
    (owner, to)
}

#[test]
fn a_withdrawal_of_an_ended_session_does_not_hit_the_next_session_to_get_its_sources_id() {
    let (mut owner, to) = with_a_change_that_the_first_review_meets(None);
    let lasting = source(Role::Client, 3);
    owner.send(&lasting, to, Some(&through(&[3])));
    owner.settle();
    barrier_with(&mut owner, to, |_| {});
    assert_eq!(owner.best(to).map(|it| it.0), Some(lasting.address));
}

#[test]
fn an_announcement_of_an_ended_session_does_not_outlast_its_routes_withdrawal() {
    let (mut owner, to) = with_a_change_that_the_first_review_meets(Some(&through(&[])));
    while owner.best(to).is_some() {
        barrier_with(&mut owner, to, |_| {});
    }
    let later = source(Role::Client, 3);
    owner.send(&later, to, Some(&through(&[3])));
    owner.settle();
    let decided = barrier_with(&mut owner, to, |owner| {
        owner.send(&later, to, Some(&through(&[4])));
        owner.send(&later, to, Some(&through(&[5])));
    });
    assert_eq!(decided, [Some(later.address)]);
    assert_eq!(owner.best(to).unwrap().1.as_path, through(&[5]).as_path);
}

/// Two peers act at random around a new owner's first review, which other shards' reviews put off.
#[test]
fn a_path_of_a_session_that_ended_during_a_read_is_never_decided_on_and_no_other_stays() {
    for seed in 0..4000u64 {
        let mut state = seed;
        let mut draw = |below: u64| {
            state = state.wrapping_mul(6364136223846793005).wrapping_add(1);
            (state >> 33) % below
        };
        let (mut owner, from, to) = with_one_path();
        let (shut_out, mut peers) = (source(Role::Client, 2), [from, source(Role::Client, 3)]);
        owner.shards.acquire(shard_of(to));
        owner.send(&peers[0], to, Some(&through(&[1])));
        if draw(2) == 0 {
            owner.send(&shut_out, to, Some(&through(&[])));
            owner.shards.remove_source(shut_out.session);
        }
        owner.shards.activate(shard_of(to), &owner.table);
        let others = crate::ShardId::all().filter(|&it| it != shard_of(to));
        for other in others.take(draw(3) as usize) {
            owner.shards.acquire(other);
            owner.shards.activate(other, &owner.table);
        }
        let mut has_path = [true, false];
        for step in 0..12 {
            let at = draw(2) as usize;
            match draw(10) {
                0..3 => {
                    has_path[at] = true;
                    owner.send(&peers[at], to, Some(&through(&[10 + step])));
                }
                3..6 => {
                    has_path[at] = false;
                    owner.send(&peers[at], to, None);
                }
                6..8 => {
                    has_path[at] = false;
                    owner.shards.remove_source(peers[at].session);
                    peers[at].session.0 += 1000;
                }
                _ => _ = owner.decide(at),
            }
            assert_ne!(
                owner.best(to).map(|it| it.0),
                Some(shut_out.address),
                "{seed}"
            );
        }
        while owner.shards.has_work() || owner.shards.wants_barrier() {
            owner.shards.begin_barrier();
            owner.shards.finish_barrier();
            owner.decide(1);
            assert_ne!(
                owner.best(to).map(|it| it.0),
                Some(shut_out.address),
                "{seed}"
            );
        }
        let live = has_path.into_iter().filter(|&it| it).count();
        let held = (owner.shards.store.all_paths, owner.best(to).is_some());
        assert_eq!(held, (live, live > 0), "{seed}");
    }
}

/// Changes the prefix's only path once in each of so many barriers, and returns its source.
fn flap(owner: &mut Owner, to: Prefix, barriers: u32) -> Source {
    let from = source(Role::Client, 1);
    for asn in 0..barriers {
        barrier_with(owner, to, |_| {});
        owner.send(&from, to, Some(&through(&[10 + asn])));
        owner.settle();
    }
    from
}

/// How many fallbacks a route has.
fn fallbacks(owner: &Owner, to: Prefix) -> usize {
    let table = &owner.table.tables.ipv4;
    let mut unproven = table.not_passed(shard_of(to));
    let own = unproven.find(|(key, _)| Prefix::from(*key) == to);
    own.map_or(0, |it| it.1)
}

fn has_passed(owner: &Owner, to: Prefix) -> bool {
    fallbacks(owner, to) == 0
}

#[test]
fn a_route_gets_only_so_many_fallbacks_while_the_barrier_stands_still() {
    let (mut owner, from, to) = with_one_path();
    for asn in 100..200 {
        owner.send(&from, to, Some(&through(&[asn])));
        owner.settle();
        owner.shards.cool();
        owner.settle();
    }
    assert_eq!(
        fallbacks(&owner, to),
        usize::from(crate::limits::MOST_FALLBACKS)
    );
    (0..2).for_each(|_| _ = barrier_with(&mut owner, to, |_| {}));
    assert_eq!(owner.best(to).unwrap().1.as_path, through(&[199]).as_path);
    assert!(has_passed(&owner, to));
}

#[test]
fn the_decisions_of_a_route_that_keeps_changing_appear_at_once_and_pass_without_a_report() {
    let (mut owner, _, to) = with_one_path();
    let from = flap(&mut owner, to, 3);
    for asn in 100..110 {
        owner.send(&from, to, Some(&through(&[asn])));
        assert_eq!(owner.settle(), 1);
        assert!(!has_passed(&owner, to));
        owner.send(&from, to, Some(&through(&[asn + 100])));
        assert_eq!(owner.settle(), 1);
        barrier_with(&mut owner, to, |_| {});
        assert!(has_passed(&owner, to) && !owner.shards.wants_hold());
    }
    owner.shards.begin_barrier_report(&owner.table);
    barrier_with(&mut owner, to, |_| {});
    (0..2).for_each(|_| owner.shards.cool());
    owner.send(&from, to, Some(&through(&[1])));
    assert_eq!(owner.settle(), 1, "it has rested");
    assert!(!has_passed(&owner, to));
}

#[test]
fn such_a_route_does_not_wait_for_a_barrier_that_is_stuck() {
    let (mut owner, _, to) = with_one_path();
    let from = flap(&mut owner, to, 5);
    owner.shards.begin_barrier();
    for asn in 100..103 {
        owner.send(&from, to, Some(&through(&[asn])));
        assert_eq!(owner.settle(), 1);
        assert!(!has_passed(&owner, to));
    }
}

#[test]
fn sessions_whose_outranked_paths_die_in_every_barrier_hold_no_backup_up() {
    let (mut owner, from, to) = with_one_path();
    let pool = Vec::from_iter((10..20).map(|host| source(Role::Client, host)));
    (pool.iter()).for_each(|it| owner.send(it, to, Some(&through(&[3, 3, 3]))));
    owner.send(&source(Role::Client, 2), to, Some(&through(&[2, 2])));
    owner.send(&from, to, None);
    owner.settle();
    assert!(owner.shards.begin_barrier_report(&owner.table));
    barrier_with(&mut owner, to, |owner| {
        owner.shards.remove_source(pool[0].session);
        owner.settle();
        owner.shards.remove_source(pool[1].session);
    });
    assert!(has_passed(&owner, to));
}

#[test]
fn distance_allows_more_fallbacks_but_only_small_ones() {
    for (stretch, hops, expected) in [(1, 1, 16), (5, 1, 80), (5, 255, 16)] {
        let (mut owner, from, to) = with_one_path();
        owner.shards.set_patience(0, stretch);
        for asn in 100..200 {
            owner.send(&from, to, Some(&through(&vec![asn; hops])));
            owner.settle();
        }
        assert_eq!(fallbacks(&owner, to), expected);
        (0..2).for_each(|_| _ = barrier_with(&mut owner, to, |_| {}));
        assert!(has_passed(&owner, to));
    }
}

/// Bug 851.
#[test]
fn a_route_that_is_out_of_fallbacks_has_only_the_patience_of_one_room() {
    let (mut owner, from, to) = with_one_path();
    owner.shards.set_patience(30, 5);
    let held_at = (1..200).find(|&barrier| {
        barrier_with(&mut owner, to, |owner| {
            owner.send(&from, to, Some(&through(&[100 + barrier])));
        });
        owner.shards.wants_hold() && owner.shards.flappers().count() == 1
    });
    assert_eq!(fallbacks(&owner, to), 80);
    assert!(matches!(held_at, Some(80..=85)), "{held_at:?}");
}
