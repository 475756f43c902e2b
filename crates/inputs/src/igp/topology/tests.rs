use config::LocationId;

use super::*;
use crate::igp::link_state::*;

fn tlv(kind: u16, value: &[u8]) -> Vec<u8> {
    [
        &kind.to_be_bytes(),
        &(value.len() as u16).to_be_bytes(),
        value,
    ]
    .concat()
}

/// Added to a router's number.
const PSEUDONODE: u8 = 50;
const SECOND_INSTANCE: u8 = 100;

fn name(node: u8) -> Vec<u8> {
    let number = node % SECOND_INSTANCE;
    tlv(
        IGP_ROUTER_ID,
        &vec![number; 6 + usize::from(number >= PSEUDONODE)],
    )
}

fn add(topology: &mut Topology, (kind, router): (u16, u8), rest: &[u8], attribute: &[u8]) {
    let local = tlv(LOCAL_NODE, &name(router));
    let key = [
        &kind.to_be_bytes()[..],
        &[2],
        &[router / SECOND_INSTANCE; 8],
        &local,
        rest,
    ]
    .concat();
    Record::read(&key, attribute).inspect(|it| topology.add(it));
}

/// A ring of four, with metrics of 10 but for 100 between the last and the first.
fn ring(is_reported: impl Fn(u8, u8) -> bool) -> Topology {
    let mut topology = Topology::default();
    for (a, b, metric) in [(1, 2, 10), (2, 3, 10), (3, 4, 10), (4, 1, 100)] {
        add(
            &mut topology,
            (IPV4_PREFIX, a),
            &tlv(IP_REACHABILITY, &[32, 10, 0, 0, a]),
            &[],
        );
        for (from, to) in [(a, b), (b, a)]
            .into_iter()
            .filter(|it| is_reported(it.0, it.1))
        {
            let remote = tlv(REMOTE_NODE, &tlv(IGP_ROUTER_ID, &[to; 6]));
            add(
                &mut topology,
                (LINK, from),
                &remote,
                &tlv(IGP_METRIC, &[0, 0, metric]),
            );
        }
    }
    topology
}

/// From the first router, and from the third or else the fourth.
fn costs(topology: &Topology) -> Result<Vec<Vec<u32>>, String> {
    let routers = |all: &[u8]| Vec::from_iter(all.iter().map(|&it| IpAddr::from([10, 0, 0, it])));
    let roots = vec![
        (LocationId::OWN, routers(&[1])),
        (LocationId(7), routers(&[3, 4])),
    ];
    Ok(topology
        .costs(&roots, usize::MAX)?
        .0
        .rows
        .into_values()
        .collect())
}

#[test]
fn each_location_counts_from_its_own_router_and_goes_round_an_overloaded_one() {
    let mut topology = ring(|_, _| true);
    assert_eq!(
        costs(&topology).unwrap(),
        [[0, 20], [10, 10], [20, 0], [30, 10]]
    );
    add(&mut topology, (NODE, 3), &[], &tlv(NODE_FLAGS, &[0x80]));
    assert_eq!(
        costs(&topology).unwrap(),
        [[0, 20], [10, 10], [20, 0], [100, 10]]
    );
}

#[test]
fn a_dead_router_is_gone_although_its_own_record_stays() {
    assert_eq!(
        costs(&ring(|_, to| to != 3)).unwrap(),
        [[0, 100], [10, 110], [100, 0]]
    );
    assert!(
        costs(&ring(|_, to| to != 1))
            .unwrap_err()
            .contains("igp.routers")
    );
}

fn half(topology: &mut Topology, from: u8, to: u8, attribute: &[u8]) {
    add(
        topology,
        (LINK, from),
        &tlv(REMOTE_NODE, &name(to)),
        attribute,
    );
}

fn loopback(topology: &mut Topology, router: u8, host: u8, metric: u32, more: &[u8]) {
    let prefix = tlv(IP_REACHABILITY, &[32, 10, 0, 0, host]);
    let attribute = [&tlv(PREFIX_METRIC, &metric.to_be_bytes()), more].concat();
    add(topology, (IPV4_PREFIX, router), &prefix, &attribute);
}

/// Each list is a chain. Links cost 10, and loopbacks 1.
fn chains(all: &[&[u8]], one_way: &[(u8, u8)]) -> Topology {
    let mut topology = Topology::default();
    for &router in all
        .concat()
        .iter()
        .filter(|&it| it % SECOND_INSTANCE < PSEUDONODE)
    {
        loopback(&mut topology, router, router, 1, &[]);
    }
    let pairs = all.iter().flat_map(|it| it.windows(2));
    let both_ways = pairs.flat_map(|it| [(it[0], it[1]), (it[1], it[0])]);
    for (from, to) in both_ways.chain(one_way.iter().copied()) {
        half(&mut topology, from, to, &tlv(IGP_METRIC, &[0xc0 | 10]));
    }
    topology
}

/// The root among these, how many routers it reaches, and the cost of each loopback.
fn tree(topology: &Topology, routers: &[u8]) -> Option<(u8, u32, Vec<u32>)> {
    let address = |&it: &u8| IpAddr::from([10, 0, 0, it]);
    let roots = vec![(LocationId::OWN, routers.iter().map(address).collect())];
    let (table, summary) = topology.costs(&roots, usize::MAX).ok()?;
    let root = routers
        .iter()
        .find(|it| address(it) == summary.roots[0].1)?;
    Some((
        *root,
        summary.routers,
        table.rows.into_values().flatten().collect(),
    ))
}

#[test]
fn a_root_is_not_kept_alive_by_its_pseudonode() {
    let root = |dead: &[u8], one_way: &[(u8, u8)], routers: &[u8]| {
        tree(&chains(&[dead, &[2, 3, 4, 5, 6]], one_way), routers).map(|it| it.0)
    };
    assert_eq!(root(&[1, PSEUDONODE], &[], &[1, 2]), Some(2));
    assert_eq!(root(&[1, PSEUDONODE], &[], &[1]), None);
}

#[test]
fn a_one_way_link_puts_the_root_in_doubt_and_does_not_move_it() {
    for (one_way, is_disowned) in [((8, 6), true), ((6, 8), false)] {
        let topology = chains(&[&[1, 8], &[2, 3, 4, 5, 6]], &[one_way]);
        assert_eq!(tree(&topology, &[1, 2]), Some((1, 2, vec![1, 11])));
        assert_eq!(
            topology.is_root_disowned(&[[10, 0, 0, 1].into()]),
            is_disowned
        );
    }
}

#[test]
fn pseudonodes_are_no_routers() {
    let topology = chains(&[&[1, PSEUDONODE, 2]], &[]);
    assert_eq!(tree(&topology, &[1]), Some((1, 2, vec![1, 21])));
}

#[test]
fn a_border_that_redistributes_a_loopback_is_not_its_router() {
    for (border, flags, has_router_id) in [(9, 0x80, false), (9, 0, true), (3, 0, false)] {
        let border = SECOND_INSTANCE + border;
        let mut topology = chains(&[&[1, 2, 3], &[border, SECOND_INSTANCE + 20]], &[]);
        loopback(&mut topology, border, 1, 0, &tlv(PREFIX_FLAGS, &[flags]));
        if has_router_id {
            add(
                &mut topology,
                (NODE, 1),
                &[],
                &tlv(IPV4_ROUTER_ID, &[10, 0, 0, 1]),
            );
        }
        assert_eq!(tree(&topology, &[1]), Some((1, 3, vec![1, 11, 21])));
    }
}

#[test]
fn a_replaced_router_is_not_the_root() {
    for metric in [0, 1, 2] {
        let mut topology = chains(&[&[1], &[2, 3]], &[(1, 2)]);
        loopback(&mut topology, 3, 1, metric, &[]);
        assert_eq!(tree(&topology, &[1]), Some((1, 2, vec![metric, 11, 1])));
    }
}

#[test]
fn unreachable_and_missing_metrics_are_not_cheap_ones() {
    let mut topology = chains(&[&[1, 2], &[3]], &[(3, 1)]);
    half(&mut topology, 1, 3, &[]);
    loopback(&mut topology, 2, 4, 0xfe00_0000, &[]);
    loopback(&mut topology, 2, 5, 0xfe00_0001, &[]);
    assert_eq!(
        tree(&topology, &[1]).unwrap().2,
        [1, 11, 0xff_ffff, 0xfe00_000a]
    );
}

#[test]
fn bug_1254_a_location_in_another_instance_counts_from_its_own_router() {
    let [a, b] = [11, 12].map(|it| SECOND_INSTANCE + it);
    let topology = chains(&[&[1, 2], &[a, b], &[3, 4]], &[]);
    let address = |it| vec![IpAddr::from([10, 0, 0, it])];
    let roots = [1, a, 3].map(|it| (LocationId(it.into()), address(it)));
    let table = topology.costs(&roots.into(), usize::MAX).unwrap().0;
    let row = |it| &table.rows[&address(it)[0].into()];
    assert_eq!(
        [row(2), row(b)],
        [&[11, NO_ROUTE, 11], &[NO_ROUTE, 11, NO_ROUTE]]
    );
    assert_eq!(table.rows.len(), 4);
}

#[test]
fn bug_3320_another_topology_does_not_revive_a_drained_link() {
    let (usable, drained) = ([0, 0, 7], [0xff; 3]);
    let cost = |links: &[(u8, [u8; 3])]| {
        let mut topology = chains(&[&[1, 3, 2]], &[(2, 1)]);
        for (number, metric) in links {
            let ends = [
                tlv(REMOTE_NODE, &name(2)),
                tlv(MULTI_TOPOLOGY, &[0, *number]),
            ];
            add(
                &mut topology,
                (LINK, 1),
                &ends.concat(),
                &tlv(IGP_METRIC, metric),
            );
        }
        tree(&topology, &[1]).unwrap().2[1]
    };
    assert_eq!(cost(&[(0, drained), (2, usable)]), 21);
    assert_eq!(cost(&[(2, usable), (0, drained)]), 21);
    assert_eq!(cost(&[(0, drained), (0, usable)]), 8, "a parallel link");
    assert_eq!(cost(&[(2, drained), (0, usable)]), 8);
    assert_eq!(cost(&[(2, drained), (3, usable)]), 8);
}

#[test]
fn bug_3321_the_type_of_a_route_counts_before_its_cost() {
    let cost = |routes: &[(u8, u8, u8)]| {
        let mut topology = chains(&[&[1, 2, 3], &[4]], &[]);
        for &(router, route_type, metric) in routes {
            let prefix = tlv(IP_REACHABILITY, &[32, 10, 0, 0, 9]);
            let rest = [tlv(OSPF_ROUTE_TYPE, &[route_type]), prefix].concat();
            add(
                &mut topology,
                (IPV4_PREFIX, router),
                &rest,
                &tlv(PREFIX_METRIC, &[metric]),
            );
        }
        tree(&topology, &[1]).unwrap().2[3]
    };
    for (better, worse) in [(1, 2), (1, 4), (2, 3), (3, 4), (5, 6)] {
        assert_eq!(cost(&[(3, better, 50), (2, worse, 1)]), 70);
        assert_eq!(cost(&[(4, better, 50), (2, worse, 1)]), 11, "not reached");
    }
    assert_eq!(cost(&[(3, 4, 1), (2, 4, 2)]), 21);
    assert_eq!(cost(&[(3, 3, 1), (2, 3, 2)]), 12);
    for (flags, expected) in [(IGP_FLAGS, 21), (PREFIX_FLAGS, 11)] {
        let mut topology = chains(&[&[1, 2, 3]], &[]);
        loopback(&mut topology, 2, 3, 1, &tlv(flags, &[0x80]));
        assert_eq!(tree(&topology, &[1]).unwrap().2[2], expected, "IS-IS");
    }
}
