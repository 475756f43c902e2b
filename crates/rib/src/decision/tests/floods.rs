//! Peers that aim ever new prefixes at one shard.

use bgp::Family;

use crate::limits::CROWDED_SHARD;

use super::*;

fn aimed(number: usize) -> Prefix {
    Prefix::from_bits(Family::Ipv6, 0x2001_0db8 << 96 | (number as u128) << 80, 48).unwrap()
}

fn send(owner: &mut Owner, from: u8, numbers: std::ops::Range<usize>, attrs: Option<&Attributes>) {
    numbers.for_each(|number| owner.send(&source(Role::Client, from), aimed(number), attrs));
    owner.shards.begin_barrier();
    owner.shards.finish_barrier();
    owner.settle();
}

#[test]
fn a_shard_that_one_peer_has_crowded_takes_the_prefix_of_another() {
    let (mut owner, many) = (Owner::new(), 4 * CROWDED_SHARD);
    send(&mut owner, 1, 0..many, Some(&through(&[1])));
    let crowding = Vec::from_iter(owner.table.crowds().flatten().copied());
    assert_eq!(crowding, [(many, source(Role::Client, 1).address)]);
    send(&mut owner, 2, many..many + 1, Some(&through(&[2])));
    assert!(owner.best(aimed(many)).is_some());
}

#[test]
fn what_import_adds_to_a_peers_routes_is_charged_to_it_until_they_are_gone() {
    let added = Vec::from_iter((0..1000).map(|number| format!("1:{number}")));
    let mut owner = Owner::with(&format!(
        "[[policy.in.term]]\nthen = {{ add_community = {added:?} }}"
    ));
    let from = source(Role::Ebgp, 1);
    for number in 0..20 {
        let prefix = prefix(&format!("20.0.{number}.0/24"));
        owner.send(&from, prefix, Some(&through(&[from.asn, 1 + number])));
    }
    assert!(owner.shards.charges().all(|(peer, _)| peer == from.address));
    let oversized = owner.shards.charges().map(|(_, it)| it.oversized_bytes);
    assert!((80_000..100_000).contains(&oversized.sum::<usize>()));
    assert_eq!(owner.shards.remove_peer(from.address), [from.session]);
    owner.settle();
    assert_eq!(owner.shards.charges().count(), 0);
}

#[test]
fn prefixes_that_come_and_go_undecided_leave_nothing_behind() {
    let (mut owner, from) = (Owner::new(), source(Role::Client, 1));
    for number in 0..400 {
        owner.send(&from, aimed(number), Some(&through(&[1])));
        owner.send(&from, aimed(number), None);
    }
    assert!(!owner.decide(10));
    assert!(!owner.shards.has_work() && !owner.shards.wants_barrier());
}

#[test]
fn the_peers_with_most_paths_to_a_crowded_route_are_named_and_its_changes_cost_more() {
    let (mut owner, prefix) = (Owner::new(), aimed(0));
    let mut add = |host, path_ids: std::ops::Range<u32>| {
        for path_id in path_ids {
            let (from, attrs) = (source(Role::Client, host), through(&[1]));
            owner.send(&from, Nlri { prefix, path_id }, Some(&attrs));
        }
        Vec::from_iter(owner.shards.take_crowding_peers())
    };
    for host in 1..=40 {
        assert!(add(host, 0..100).is_empty());
    }
    assert!(add(41, 0..96).is_empty());
    assert_eq!(add(1, 100..101), [source(Role::Client, 1).address]);
    assert_eq!(add(41, 96..1000), [source(Role::Client, 41).address]);

    let (mut routes, mut budget_bytes) = (RouteWriter::default(), usize::MAX);
    names::write(&mut routes, None, prefix, 0);
    let session = source(Role::Client, 1).session;
    (owner
        .shards
        .apply_some(session, &routes.take(), |_| true, &mut budget_bytes))
    .unwrap();
    assert!(usize::MAX - budget_bytes >= 250);
}

#[test]
fn another_peers_change_overtakes_the_end_of_a_session() {
    let (mut owner, many) = (Owner::new(), 100);
    send(&mut owner, 1, 0..many, Some(&through(&[1])));
    send(&mut owner, 2, 0..many, Some(&through(&[2, 2])));
    let ended = source(Role::Client, 1);
    let stale = |owner: &Owner| {
        let best = (0..many).filter_map(|number| owner.best(aimed(number)));
        best.filter(|(peer, _)| *peer == ended.address).count()
    };
    owner.shards.limit_sweeps(Some(owner.shards.swept() + 10));
    owner.shards.remove_source(ended.session);
    send(&mut owner, 3, many..many + 1, Some(&through(&[3])));
    assert!(owner.best(aimed(many)).is_some());
    assert_eq!(stale(&owner), many - 10);
    owner.shards.limit_sweeps(None);
    owner.settle();
    assert_eq!(stale(&owner), 0);
}

/// Bug 3003.
#[test]
fn an_update_for_many_crowded_routes_takes_several_steps() {
    const ROUTES: usize = 12;
    let (mut owner, attrs) = (Owner::new(), through(&[1]).to_bytes());
    let mut add = |host, path_ids: std::ops::Range<u32>| {
        let (from, mut routes) = (source(Role::Client, host), RouteWriter::default());
        for prefix in (0..ROUTES).map(aimed) {
            (path_ids.clone()).for_each(|id| {
                names::write(
                    &mut routes,
                    Some(&attrs),
                    Nlri {
                        prefix,
                        path_id: id,
                    },
                    0,
                )
            });
        }
        owner.shards.add_source(from.clone());
        let (mut left, mut steps) = (routes.take().to_vec(), Vec::new());
        while !left.is_empty() {
            let had = owner.shards.path_count();
            let rest = (owner.shards).apply_some(from.session, &left, |_| true, &mut 100_000);
            left = rest.unwrap().into_owned();
            steps.push(owner.shards.path_count() - had);
        }
        steps
    };
    (1..=128).for_each(|host| drop(add(host, 0..32)));
    // Each route's paths are now counted. A step ends soon after, and between two prefixes.
    assert_eq!(add(129, 0..2), [2; ROUTES]);
}
