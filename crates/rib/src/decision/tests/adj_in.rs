//! The Adj-RIB-In against an ordered map, and the route lists that it is copied by.

use std::collections::{BTreeMap, BTreeSet};

use crate::{AdjIn, read_routes};
use proptest::{collection::vec, option, prelude::*};

use super::*;

/// A route, perhaps of a VPN, and its label.
fn route() -> impl Strategy<Value = (Nlri, Option<u32>)> {
    (super::model::nlri(), option::of((1..3_u16, 16..18_u32))).prop_map(|(nlri, vpn)| {
        match vpn.filter(|_| nlri.prefix.address().is_ipv4()) {
            Some((rd, label)) => (
                Nlri {
                    prefix: names::vpn(rd, nlri.prefix),
                    ..nlri
                },
                Some(label),
            ),
            None => (nlri, None),
        }
    })
}

/// Announces or withdraws one route, and returns what that has changed.
fn send(
    adj_in: &mut AdjIn,
    attrs: Option<&[u8]>,
    (nlri, label): (Nlri, Option<u32>),
) -> Option<(ShardId, Nlri)> {
    let (list, mut changed) = (names::list(nlri, label.unwrap_or(0)), None);
    let note = |shard, route: bgp::WireRoute<'_>| changed = Some((shard, names::read(route).0));
    match attrs {
        Some(attrs) => adj_in.announce(attrs, list.routes().unwrap(), note),
        None => adj_in.withdraw(list.routes().unwrap(), note),
    }
    changed
}

fn get(adj_in: &AdjIn, nlri: Nlri) -> Option<(Vec<u8>, Option<u32>)> {
    let mut buffer = Vec::new();
    let (_, route, attrs) = names::with_wire(nlri, 99, |name| {
        adj_in.look_up(name, Default::default(), &mut buffer)
    })?;
    Some((attrs?.0.to_vec(), names::read(route).1))
}

proptest! {
    #[test]
    fn it_holds_what_a_map_would_and_so_does_a_copy(steps in vec((option::of(1..5_u32), vec(route(), 1..5)), 0..60)) {
        let (mut adj_in, mut copy, mut map) = (AdjIn::default(), AdjIn::default(), BTreeMap::new());
        send(&mut copy, Some(b"left over"), (prefix("20.0.7.0/24").into(), None));
        for (asn, routes) in steps {
            let attrs = asn.map(|asn| through(&[asn]).to_bytes());
            for (at, (nlri, label)) in routes.into_iter().enumerate() {
                let label = label.filter(|_| attrs.is_some() || at % 2 == 1);
                let new = attrs.clone().map(|attrs| (attrs, label));
                // A withdrawal that has a label is only of the route with that label.
                let new = new.or(map.get(&nlri).cloned().filter(|(_, held)| label.is_some() && *held != label));
                let differs = map.remove(&nlri) != new;
                map.extend(new.map(|new| (nlri, new)));
                let changed = send(&mut adj_in, attrs.as_deref(), (nlri, label));
                prop_assert_eq!(changed, differs.then(|| (shard_of(nlri.prefix), nlri)));
            }
        }
        for shard in ShardId::all() {
            let mut routes = RouteWriter::default();
            adj_in.write_shard(shard, &mut routes);
            let routes = routes.take();
            let (mut reader, mut sets) = (bgp::Reader::new(&routes), BTreeSet::new());
            while !reader.is_empty() {
                let run = crate::routes::Run::read(&mut reader).unwrap();
                prop_assert!(sets.insert((run.family, run.attrs.unwrap())));
            }
            copy.clear_shard(shard);
            let mut list = adj_in.list_shard(shard);
            while !list.is_empty() {
                copy.add_copy(shard, &adj_in.copy_routes(&mut list, Default::default(), 20)).unwrap();
            }
        }
        for held in [&adj_in, &copy] {
            prop_assert_eq!(held.len(), map.len());
            prop_assert_eq!(held.set_count(), map.values().map(|(attrs, _)| attrs).collect::<BTreeSet<_>>().len());
            prop_assert!(map.iter().all(|(&route, wanted)| get(held, route).as_ref() == Some(wanted)));
        }
        ShardId::all().for_each(|shard| adj_in.clear_shard(shard));
        prop_assert_eq!((adj_in.len(), adj_in.set_count()), (0, 0));
    }

    #[test]
    fn a_list_reads_back_in_order(routes in vec((option::of(vec(0..2_u8, 0..2)), route()), 0..40), cut in 0..40_usize) {
        let (mut writer, mut bytes) = (RouteWriter::default(), Vec::new());
        for (position, (attrs, (nlri, label))) in routes.iter().enumerate() {
            names::write(&mut writer, attrs.as_deref(), *nlri, label.unwrap_or(0));
            if position == cut {
                bytes.extend(writer.take());
            }
        }
        bytes.extend(writer.take());
        let mut read = Vec::new();
        read_routes(&bytes, |attrs, route| read.push((attrs.map(<[u8]>::to_vec), names::read(route)))).unwrap();
        prop_assert_eq!(read, routes);
    }

    #[test]
    fn a_damaged_list_cannot_panic((route, _) in route(), damage in vec(any::<(usize, u8)>(), 1..4)) {
        let mut writer = RouteWriter::default();
        names::write(&mut writer, Some(&through(&[1, 2]).to_bytes()), route, 16);
        names::write(&mut writer, None, prefix("2001:db8::/32"), 0);
        let mut bytes = writer.take().to_vec();
        for (at, value) in damage {
            let at = at % bytes.len();
            bytes[at] = value;
        }
        let copy = names::copy_of(&bytes);
        let _ = AdjIn::default().add_copy(shard_of(route.prefix), &copy);
        let (mut owner, from) = (Owner::new(), source(Role::Ebgp, 1));
        owner.shards.add_source(from.clone());
        let _ = owner.shards.apply(from.session, &bytes, |_| true);
        owner.settle();
    }
}

#[test]
fn a_stale_route_is_hidden_but_can_be_listed_and_copied_until_it_is_purged() {
    let [old, again] = ["16.0.0.0/24", "16.0.1.0/24"].map(|text| Nlri::from(prefix(text)));
    let (attrs, shard) = (through(&[1]).to_bytes(), shard_of(old.prefix));
    let (mut routes, mut copy) = (AdjIn::default(), AdjIn::default());
    for nlri in [old, again] {
        send(&mut routes, Some(&attrs), (nlri, None));
    }
    routes.set_epoch(7);
    send(&mut routes, Some(&attrs), (again, None));
    let all = routes.copy_routes(
        &mut routes.list_shard(shard),
        Default::default(),
        usize::MAX,
    );
    copy.add_copy(shard, &all).unwrap();
    let ipv4_below_7 = crate::StaleBelow::from_fn(|it| if it == bgp::Family::Ipv4 { 7 } else { 0 });
    for mut held in [routes, copy] {
        held.set_stale_below(crate::StaleBelow::from_fn(|it| {
            if it == bgp::Family::Ipv4 { 0 } else { 7 }
        }));
        assert!(get(&held, old).is_some());
        held.set_stale_below(ipv4_below_7);
        assert_eq!(
            (get(&held, old), get(&held, again)),
            (None, Some((attrs.clone(), None)))
        );
        let (mut written, mut dead) = (RouteWriter::default(), Vec::new());
        held.write_shard(shard, &mut written);
        read_routes(&written.take(), |_, route| {
            assert_eq!(names::read(route).0, again)
        })
        .unwrap();
        for nlri in [old, again] {
            held.find_below(&nlri.prefix.into(), ipv4_below_7, |_| dead.push(nlri));
        }
        assert_eq!((held.len(), held.live_len()), (2, 1));
        assert_eq!(dead, [old]);
        held.purge(shard, ipv4_below_7);
        assert_eq!((held.len(), held.set_count()), (1, 1));
    }
}

/// Route `number` of a table in which five routes share each attribute set.
fn of_a_table(number: u32) -> (Vec<u8>, Nlri) {
    let prefix = Prefix::from(IpAddr::from((number + (20 << 24)).to_be_bytes()));
    (through(&[1, 1 + number / 5]).to_bytes(), prefix.into())
}

#[test]
fn a_table_that_is_sent_again_in_a_new_epoch_takes_no_more_room() {
    let mut routes = AdjIn::default();
    let weights = [0, 1, 2].map(|epoch| {
        routes.set_epoch(epoch);
        for (attrs, nlri) in (0..50_000).map(of_a_table) {
            assert!(send(&mut routes, Some(&attrs), (nlri, None)).is_some());
        }
        routes.weight().bytes
    });
    assert!(
        weights.iter().all(|&it| it <= weights[0] + weights[0] / 50),
        "{weights:?}"
    );
}

#[test]
fn nor_is_its_peer_charged_more_in_the_shards() {
    let validating = "[[policy.in.term]]\nmatch.rpki = ['invalid']\nthen.action = 'reject'\n\
                      [rpki]\ncaches = ['192.0.2.53:323']";
    for (more, role) in [("", Role::Client), (validating, Role::Ebgp)] {
        let (mut owner, from) = (Owner::with(more), source(role, 1));
        owner.shards.add_source(from.clone());
        let charges = [0, 1, 2].map(|epoch| {
            let mut writer = RouteWriter::default();
            writer.set_label(crate::RunLabel {
                epoch,
                ..Default::default()
            });
            for (attrs, nlri) in (0..1000).map(of_a_table) {
                names::write(&mut writer, Some(&attrs), nlri, 0);
            }
            (owner.shards.apply(from.session, &writer.take(), |_| true)).unwrap();
            owner
                .shards
                .charges()
                .map(|(_, it)| it.bytes)
                .sum::<usize>()
        });
        assert!(charges[0] > 0);
        assert_eq!(charges, [charges[0]; 3]);
        owner.shards.remove_peer(from.address);
        owner.settle();
        assert_eq!(
            (owner.shards.charges().count(), owner.shards.set_count()),
            (0, 0)
        );
    }
}
