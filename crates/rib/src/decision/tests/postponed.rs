//! Routes of floods that wait, and merge. These tests count the work that every node would have.

use super::*;
use crate::{Gathering, RunLabel, limits::GATHERING_COOLS};

const ROUTES: usize = 200;

fn prefixes() -> impl Iterator<Item = Prefix> {
    (0..ROUTES).map(|n| prefix(&format!("20.{n}.0.0/16")))
}

impl Owner {
    fn flooded() -> Owner {
        let mut owner = Owner::new();
        owner.decisions(true);
        owner
    }

    /// Gives every prefix an AS path of this length, or withdraws them all.
    fn flood(&mut self, from: &Source, hops: Option<usize>) {
        let (mut routes, attrs) = (
            RouteWriter::default(),
            hops.map(|it| through(&vec![7; it]).to_bytes()),
        );
        routes.set_label(RunLabel {
            is_flood: true,
            ..RunLabel::default()
        });
        prefixes().for_each(|it| names::write(&mut routes, attrs.as_deref(), it, 0));
        self.shards.add_source(from.clone());
        (self.shards.apply(from.session, &routes.take(), |_| true)).unwrap();
    }

    fn take_turn(&mut self, is_flooded: bool) {
        self.shards.pace_floods(is_flooded, &self.table);
        self.shards.advance_rounds();
        self.shards.begin_barrier();
        self.shards.finish_barrier();
    }

    /// Does all that it can. Returns how many changes the log has ever had.
    fn decisions(&mut self, is_flooded: bool) -> usize {
        for _ in 0..4 {
            self.take_turn(is_flooded);
            self.settle();
        }
        self.table.changes().iter().sum()
    }

    fn routes_from(&self, source: &Source) -> usize {
        let sources = prefixes().filter_map(|it| Some(self.best(it)?.0));
        sources.filter(|&it| it == source.address).count()
    }
}

#[test]
fn tables_that_come_together_and_flaps_in_a_row_make_one_proven_decision_for_each_route() {
    let (mut owner, sources) = (
        Owner::flooded(),
        [1, 2, 3].map(|it| source(Role::Client, it)),
    );
    for (from, hops) in sources.iter().zip([3, 2, 1]) {
        owner.flood(from, Some(hops));
        assert_eq!(owner.decisions(true), 0);
    }
    assert_eq!(owner.decisions(false), ROUTES);
    for hops in [None, Some(1), None] {
        owner.decisions(true);
        owner.flood(&sources[2], hops);
    }
    assert_eq!(owner.decisions(false), 2 * ROUTES);
    assert_eq!(owner.routes_from(&sources[1]), ROUTES);
    assert_eq!(owner.table.barrier(), owner.table.changed());
    assert_eq!(owner.table.postponed_since(), None);
}

/// Bug 149.
#[test]
fn a_round_that_is_full_is_decided_although_floods_go_on() {
    let mut owner = Owner::flooded();
    owner.flood(&source(Role::Client, 1), Some(1));
    assert_eq!(
        (owner.decisions(true), owner.shards.postponed()),
        (0, ROUTES)
    );
    owner.shards.set_gathering(Gathering {
        is_full: true,
        ..Gathering::default()
    });
    assert_eq!(
        (owner.decisions(true), owner.shards.postponed()),
        (ROUTES, 0)
    );
}

#[test]
fn a_first_load_gathers_all_input_beyond_the_usual_time() {
    let (mut owner, from) = (Owner::flooded(), source(Role::Client, 1));
    owner.shards.set_gathering(Gathering {
        is_full: false,
        is_prolonged: true,
        takes_all: true,
    });
    for prefix in prefixes() {
        owner.send(&from, prefix, Some(&through(&[1])));
        owner.shards.cool();
        assert_eq!(owner.decisions(true), 0);
    }
    owner.shards.set_gathering(Gathering::default());
    assert_eq!(owner.decisions(true), ROUTES);
}

#[test]
fn a_round_keeps_the_pace_of_a_sweep_also_in_withdrawals() {
    let (mut owner, from) = (Owner::flooded(), source(Role::Client, 1));
    for (hops, had) in [(Some(1), 0), (None, ROUTES)] {
        owner.decisions(true);
        owner.flood(&from, hops);
        owner.shards.limit_sweeps(Some(owner.shards.swept() + 40));
        assert!((had + 1..=had + 80).contains(&owner.decisions(false)));
        owner.shards.limit_sweeps(None);
        assert_eq!(owner.decisions(false), had + ROUTES);
    }
}

#[test]
fn another_peers_change_does_not_wait_even_if_its_path_loses_nor_does_its_end() {
    let (mut owner, [other, flooder]) =
        (Owner::flooded(), [1, 2].map(|it| source(Role::Client, it)));
    let [old, new] = ["20.5.0.0/16", "20.6.0.0/16"].map(prefix);
    owner.send(&other, old, Some(&through(&[1])));
    assert_eq!(owner.decisions(true), 1);
    owner.flood(&flooder, Some(1));
    owner.send(&other, new, Some(&through(&[1, 2, 3])));
    assert_eq!((owner.decisions(true), owner.routes_from(&flooder)), (2, 1));
    owner.shards.remove_source(other.session);
    assert_eq!((owner.decisions(true), owner.routes_from(&flooder)), (3, 2));
}

#[test]
fn nothing_is_postponed_before_a_statement_with_the_last_rounds_index_has_been_proposed() {
    let (mut owner, from) = (Owner::new(), source(Role::Client, 1));
    owner.shards.pace_floods(true, &owner.table);
    owner.flood(&from, Some(1));
    assert_eq!(owner.shards.postponed(), 0);
    owner.settle();
    assert_eq!(owner.table.postponed_since(), Some(LogIndex(0)));
    owner.flood(&from, Some(2));
    let last_round = owner.table.changed();
    assert_eq!(owner.decisions(false), 2 * ROUTES);
    owner.decisions(true);
    assert_eq!(owner.table.postponed_since(), Some(last_round));
}

/// Bug 631.
#[test]
fn an_endless_flood_keeps_no_marker_waiting_for_more_than_two_rounds() {
    let (mut owner, from) = (Owner::flooded(), source(Role::Client, 1));
    let began = owner.table.changed();
    for hops in 1..=2 * GATHERING_COOLS as usize {
        owner.flood(&from, Some(hops));
        owner.shards.cool();
        owner.decisions(true);
    }
    assert!(owner.table.postponed_since() > Some(began));
    assert_eq!(owner.decisions(true), 2 * ROUTES);
}

#[test]
fn a_new_owner_takes_the_statement_back_only_behind_what_the_last_had_postponed() {
    let (mut owner, from) = (Owner::flooded(), source(Role::Client, 1));
    let began = owner.table.changed();
    ShardId::all().for_each(|it| owner.shards.acquire(it));
    owner.flood(&from, Some(1));
    ShardId::all().for_each(|it| owner.shards.activate(it, &owner.table));
    for _ in 0..10_000 {
        owner.take_turn(false);
        owner.decide(1);
        if owner.table.postponed_since().is_none_or(|it| it > began) {
            return assert_eq!(owner.routes_from(&from), ROUTES);
        }
    }
    panic!("markers wait for ever");
}

/// Otherwise the routes of one UPDATE would leave in one for each node.
#[test]
fn a_node_that_follows_decides_the_routes_of_an_origin_together_with_the_other() {
    let (mut owners, from) = (
        [Owner::flooded(), Owner::flooded()],
        source(Role::Client, 1),
    );
    for owner in &mut owners {
        let mut routes = RouteWriter::default();
        routes.set_label(RunLabel {
            is_flood: true,
            ..RunLabel::default()
        });
        for (origin, prefix) in (1..).zip(prefixes()) {
            names::write(&mut routes, Some(&through(&[origin]).to_bytes()), prefix, 0);
        }
        owner.shards.add_source(from.clone());
        (owner.shards.apply(from.session, &routes.take(), |_| true)).unwrap();
        owner.shards.limit_sweeps(Some(0));
        assert_eq!(owner.decisions(false), 0);
    }
    let [leader, follower] = &mut owners;
    for routes in (1..=ROUTES as u64 / 2).step_by(5) {
        leader.shards.limit_sweeps(Some(routes));
        (follower.shards).follow_rounds(leader.shards.advance_rounds().unwrap());
        assert_eq!(leader.settle(), follower.settle());
        assert!(prefixes().all(|it| leader.best(it) == follower.best(it)));
    }
    assert!((ROUTES / 3..ROUTES * 2 / 3).contains(&follower.routes_from(&from)));
}

#[test]
fn a_barrier_that_stands_still_holds_up_markers_but_no_announcement() {
    let (mut owner, from) = (Owner::flooded(), source(Role::Client, 1));
    let began = owner.table.changed();
    owner.flood(&from, Some(1));
    for _ in 0..10 {
        owner.shards.cool();
        owner.shards.pace_floods(true, &owner.table);
        owner.shards.advance_rounds();
        owner.settle();
    }
    assert_eq!(owner.routes_from(&from), ROUTES);
    assert!(owner.table.barrier() < owner.table.changed());
    assert!(owner.table.postponed_since().is_some_and(|it| it <= began));
}
