//! A client that is behind sees a route replaced without a gap, wherever its attributes would place it.

use bgp::{Key, Opaque, Route, with_format};

use super::*;
use crate::{Pins, Span, family::typed};

/// Export sends the changes of one place together, the announcements first.
fn place(owner: &Owner, key: &Key) -> Span {
    with_format!(key.family(), F => {
        let table = owner.table.tables.of::<F>(key.family());
        Span::of_place(table.position(&typed::<F>(key)).unwrap())
    })
}

fn settle(owner: &mut Owner) {
    while owner.shards.has_work() || owner.shards.wants_barrier() {
        owner.shards.begin_barrier();
        owner.shards.finish_barrier();
        owner.shards.load(&owner.table);
        if let Some(batch) = owner.shards.decide_for(100, || &owner.table) {
            let index = LogIndex(owner.table.applied().0 + 1);
            owner.table.apply(index, &batch, |_| true).unwrap();
        }
    }
    owner.table.keep(&Pins::new(owner.table.changed()));
    while owner.table.tidy() {}
}

/// Announces 300 prefixes, three from each origin AS, or withdraws them. Returns their places.
fn send_table(owner: &mut Owner, origin: Option<fn(u32) -> u32>) -> Vec<Span> {
    let name = |n: u32| prefix(&format!("20.{}.{}.0/24", n / 256, n % 256));
    for n in 0..300 {
        let attrs = origin.map(|it| through(&[it(n)]));
        owner.send(&source(Role::Client, 1), name(n), attrs.as_ref());
    }
    settle(owner);
    let announced = origin
        .into_iter()
        .flat_map(|it| (0..300).map(move |n| (n, it(n))));
    Vec::from_iter(announced.map(|(n, origin)| {
        assert_eq!(
            owner.best(name(n)).unwrap().1.as_path,
            through(&[origin]).as_path
        );
        place(owner, &name(n).into())
    }))
}

/// Bug 903.
#[test]
fn routes_that_return_from_other_origins_keep_their_positions() {
    let mut owner = Owner::new();
    let before = send_table(&mut owner, Some(|n| 1 + n / 3));
    send_table(&mut owner, None);
    assert_eq!((owner.table.len(), owner.table.tombstones()), (0, 0));
    assert!(send_table(&mut owner, Some(|n| 1000 + n % 100)) == before);
    send_table(&mut owner, None);
    owner.table.limit_former_positions(0);
    assert_eq!(owner.table.former_position_bytes(), 0);
}

/// Bug 903. The new owner has restarted since the withdrawals, which were 20 minutes ago.
#[test]
fn so_they_do_under_a_new_owner() {
    let (mut owner, mut next) = (Owner::new(), Owner::new());
    let before = send_table(&mut owner, Some(|n| 1 + n / 3));
    send_table(&mut owner, None);
    next.table = LocRib::skipping_to(owner.table.applied());
    for shard in ShardId::all() {
        assert!(
            (next
                .table
                .merge_shard(shard, &owner.table.write_shard(shard)))
            .unwrap()
        );
    }
    next.table.mark_complete();
    (0..12_000).for_each(|_| next.shards.cool());
    assert!(send_table(&mut next, Some(|n| 1000 + n % 100)) == before);
}

/// Has a PE announce a route with these targets. Returns its place.
fn announce(owner: &mut Owner, pe: u8, name: &str, targets: &[u64]) -> Span {
    let (from, key) = (source(Role::Client, pe), name.parse::<Key>().unwrap());
    let mut attrs = Attributes::new(from.address);
    attrs.extended_communities = targets.iter().map(|it| 0x0002_fde8 << 32 | it).collect();
    let (route, mut routes) = (
        Route::<Opaque>::named(typed::<Opaque>(&key), 0),
        RouteWriter::default(),
    );
    routes.announce(&attrs.to_bytes(), route.to_wire(&mut Vec::new()));
    owner.shards.add_source(from.clone());
    (owner.shards.apply(from.session, &routes.take(), |_| true)).unwrap();
    settle(owner);
    place(owner, &key)
}

fn vpn_route(pe: u8) -> String {
    format!("65000:{pe}:10.0.0.0/24")
}

fn withdraw(owner: &mut Owner, pe: u8) {
    let key = vpn_route(pe).parse::<Key>().unwrap();
    let mut routes = RouteWriter::default();
    routes.withdraw(Route::<Opaque>::named(typed::<Opaque>(&key), 0).to_wire(&mut Vec::new()));
    let session = source(Role::Client, pe).session;
    (owner.shards.apply(session, &routes.take(), |_| true)).unwrap();
    settle(owner);
}

/// Bug 1582.
#[test]
fn a_vpn_route_returns_to_its_place_whatever_lies_elsewhere() {
    let mut owner = Owner::new();
    let former = announce(&mut owner, 1, &vpn_route(1), &[1001]);
    announce(&mut owner, 2, &vpn_route(2), &[1002]);
    announce(&mut owner, 1, &vpn_route(1), &[1, 1001]);
    announce(&mut owner, 2, &vpn_route(2), &[1, 1002]);
    withdraw(&mut owner, 1);
    assert_eq!(announce(&mut owner, 1, &vpn_route(1), &[1, 1001]), former);
}
