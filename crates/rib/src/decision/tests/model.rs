//! Random histories against a model that keeps every route and works everything out afresh.
//!
//! Each decision is checked as it is made: it is the model's choice at that moment, it differs
//! from the last, its shard is active, and if it is a withdrawal, a barrier has vouched for it.
//! Where several paths are chosen, each that stays chosen keeps its id.

use std::collections::{BTreeMap, BTreeSet};

use bgp::{Family, Format, Origin, with_format};
use config::LocationId;
use proptest::{collection::vec, option, prelude::*, sample::select};

use super::{reference::*, *};

const PREFIXES: [&str; 6] = [
    "20.0.0.0/24",
    "20.0.1.0/24",
    "20.0.1.0/25",
    "21.0.0.0/16",
    "2001:db8::/32",
    "2001:db8::1/128",
];
/// Some of those again, under the route distinguishers 1 and 2.
const VPN_ROUTES: [&str; 3] = [
    "fd00:1:1400::/56",
    "fd00:2:1400::/56",
    "fd00:1:1400:100::/57",
];
const ROLES: [Role; 5] = [
    Role::Client,
    Role::Client,
    Role::NonClient,
    Role::Ebgp,
    Role::Ebgp,
];

/// A location, how many paths it wants, and whether the far next hop is the nearer one from there.
type Location = (Option<&'static str>, usize, bool);

fn locations() -> impl Strategy<Value = Vec<Location>> {
    let depth = || select(&[1, 1, 2, 3, 64][..]);
    let three = (depth(), depth(), depth()).prop_map(|(own, east, west)| {
        vec![
            (None, own, false),
            (Some("east"), east, true),
            (Some("west"), west, false),
        ]
    });
    prop_oneof![three, depth().prop_map(|own| vec![(None, own, false)])]
}

fn configured((name, depth, far_is_near): &Location) -> String {
    let group = format!("role = 'client'\nadd_path.send = {depth}");
    let cost = if *far_is_near { 1 } else { 9 };
    match name {
        None => format!("[group.own]\n{group}\n"),
        Some(name) => format!(
            "[group.{name}]\n{group}\nlocation = '{name}'\n\
             [igp.location.{name}]\ndefault_cost = 5\ncosts = {{ '10.9.0.0/16' = {cost} }}\n"
        ),
    }
}

fn all_names() -> impl Iterator<Item = Prefix> {
    PREFIXES.into_iter().chain(VPN_ROUTES).map(prefix)
}

/// The model keeps a VPN route's label as its only extended community. On the wire it is in the NLRI.
fn write(writer: &mut RouteWriter, attrs: Option<&Attributes>, route: Nlri) {
    let mut attrs = attrs.cloned();
    let is_vpn = names::family(route.prefix) == Family::Vpnv4;
    let label = attrs
        .as_mut()
        .filter(|_| is_vpn)
        .and_then(|it| it.extended_communities.pop());
    let attrs = attrs.as_ref().map(Attributes::to_bytes);
    names::write(writer, attrs.as_deref(), route, label.unwrap_or(0) as u32);
}

fn some_prefix() -> impl Strategy<Value = Prefix> {
    select(&PREFIXES[..]).prop_map(prefix)
}

pub(super) fn nlri() -> impl Strategy<Value = Nlri> {
    (some_prefix(), select(&[0, 0, 0, 7][..]))
        .prop_map(|(prefix, path_id)| Nlri { prefix, path_id })
}

prop_compose! {
    /// Few values, and most of them alike, so that contests reach the late steps.
    fn attributes()(
        path in select(vec![&[1][..], &[1], &[1], &[2], &[2], &[1, 2], &[], &[OWN_AS]]),
        local_pref in option::weighted(0.2, 100..102_u32),
        origin in select(&[Origin::Igp, Origin::Igp, Origin::Igp, Origin::Egp][..]),
        med in option::of(0..3_u32),
        far in prop::bool::weighted(0.2),
        preferred in option::weighted(0.1, Just(PREFERRED)),
        originator_id in option::weighted(0.3, select(vec![Ipv4Addr::new(1, 1, 1, 1), Ipv4Addr::new(1, 1, 1, 1), ROUTER_ID])),
        cluster_list in vec(select(vec![ROUTER_ID, ROUTER_ID, ROUTER_ID, CLUSTER_ID]), 0..2),
    ) -> Attributes {
        let plain = through(path);
        let next_hop = if far { FAR_NEXT_HOP.into() } else { plain.next_hop };
        let communities = preferred.into_iter().collect();
        Attributes { next_hop, local_pref, origin, med, communities, originator_id, cluster_list, ..plain }
    }
}

#[derive(Clone, Debug)]
enum Action {
    Send(usize, Option<Attributes>, Vec<Nlri>),
    /// Sends all of a peer's VPN routes again, with only the label changed.
    Relabel(usize, u64),
    Reconnect(usize),
    Decide(usize),
    Settle,
    BeginBarrier,
    FinishBarrier,
    Acquire(Prefix),
    Activate(Prefix),
    Release(Prefix),
}

fn action() -> impl Strategy<Value = Action> {
    let peer = || 0..ROLES.len();
    prop_oneof![
        16 => (peer(), option::weighted(0.6, attributes()), vec(nlri(), 1..4)).prop_map(|(p, a, n)| Action::Send(p, a, n)),
        4 => peer().prop_map(Action::Reconnect),
        8 => (1..4_usize).prop_map(Action::Decide),
        2 => Just(Action::Settle),
        4 => Just(Action::BeginBarrier),
        4 => Just(Action::FinishBarrier),
        2 => some_prefix().prop_map(Action::Acquire),
        6 => some_prefix().prop_map(Action::Activate),
        1 => some_prefix().prop_map(Action::Release),
    ]
}

/// The same with every second prefix in a VPN.
fn action_with_vpn() -> impl Strategy<Value = Action> {
    let moved = |name: Prefix| {
        let offset = PREFIXES
            .map(prefix)
            .iter()
            .position(|&it| it == name)
            .unwrap();
        if offset % 2 == 1 {
            prefix(VPN_ROUTES[offset / 2])
        } else {
            name
        }
    };
    let labelled = (action(), 16..19_u64).prop_map(move |(action, label)| match action {
        Action::Send(peer, attrs, routes) => {
            let extended_communities = vec![label];
            let routes = routes.iter().map(|&it| Nlri {
                prefix: moved(it.prefix),
                ..it
            });
            Action::Send(
                peer,
                attrs.map(|it| Attributes {
                    extended_communities,
                    ..it
                }),
                routes.collect(),
            )
        }
        Action::Acquire(of) => Action::Acquire(moved(of)),
        Action::Activate(of) => Action::Activate(moved(of)),
        Action::Release(of) => Action::Release(moved(of)),
        other => other,
    });
    let relabel =
        (0..ROLES.len(), 16..19_u64).prop_map(|(peer, label)| Action::Relabel(peer, label));
    prop_oneof![8 => labelled, 1 => relabel]
}

struct World {
    is_paced: bool,
    owner: Owner,
    locations: Vec<Location>,
    peers: Vec<(Source, BTreeMap<Nlri, Attributes>)>,
    /// The shards that are held, and whether each is active.
    held: BTreeMap<ShardId, bool>,
    now: u64,
    changed_at: BTreeMap<Prefix, u64>,
    barrier_began_at: u64,
    vouched_until: u64,
}

impl World {
    fn new(locations: Vec<Location>) -> World {
        let mut owner = Owner::with(&String::from_iter(locations.iter().map(configured)));
        // Router ids repeat, and fall as addresses rise.
        let peer = |(host, role)| Source {
            router_id: [1, 1, 1, 3 - host / 2].into(),
            ..source(role, host)
        };
        let peers: Vec<_> = (0..)
            .zip(ROLES)
            .map(|seat| (peer(seat), BTreeMap::new()))
            .collect();
        peers
            .iter()
            .for_each(|(from, _)| owner.shards.add_source(from.clone()));
        let held = ShardId::all().map(|shard| (shard, true)).collect();
        World {
            is_paced: false,
            owner,
            locations,
            peers,
            held,
            now: 0,
            changed_at: BTreeMap::new(),
            barrier_began_at: 0,
            vouched_until: 0,
        }
    }

    fn accepted(&self, to: Prefix) -> Vec<Accepted> {
        let all = self
            .peers
            .iter()
            .flat_map(|(from, routes)| routes.iter().map(move |route| (from, route)));
        all.filter(|(_, (nlri, _))| nlri.prefix == to)
            .filter_map(|(from, (nlri, attrs))| {
                Some(Accepted {
                    from: from.clone(),
                    path_id: nlri.path_id,
                    attrs: import(from, to, attrs)?,
                })
            })
            .collect()
    }

    /// What each location should get.
    fn wanted(&self, paths: &[Accepted]) -> Vec<Vec<Chosen>> {
        let ranking = |&(_, depth, far_is_near): &Location| {
            let mut left = paths.to_vec();
            let best = std::iter::from_fn(|| take_best(&mut left, far_is_near));
            let mut exits = std::collections::BTreeSet::new();
            let (firsts, others): (Vec<_>, Vec<_>) =
                best.partition(|it| exits.insert(it.1.next_hop));
            firsts.into_iter().chain(others).take(depth).collect()
        };
        self.locations.iter().map(ranking).collect()
    }

    /// What each location gets, and under which ids.
    fn decided(&self, to: Prefix) -> Vec<Vec<(u8, Chosen)>> {
        let ranking = |&(name, depth, _): &Location| {
            let location = name.map_or(LocationId::OWN, LocationId::named);
            let key = names::key(to);
            with_format!(key.family(), F => {
                let found = self.owner.table.tables.of::<F>(key.family()).get(&key.of::<F>().unwrap());
                let paths = found.into_iter().flat_map(|choice| choice.ranking(location));
                let parsed = paths.map(|(id, path, payload)| {
                    let mut attrs = Attributes::parse(path.attrs).unwrap();
                    attrs.extended_communities.extend(F::labels(&key.of::<F>().unwrap(), payload).into_iter().map(u64::from));
                    (id, (path.source, attrs))
                });
                parsed.take(depth).collect()
            })
        };
        self.locations.iter().map(ranking).collect()
    }

    fn follows_from(&self, to: Prefix, accepted: &[Accepted]) -> bool {
        let paths = |ranking: Vec<_>| Vec::from_iter(ranking.into_iter().map(|(_, path)| path));
        self.decided(to)
            .into_iter()
            .map(paths)
            .eq(self.wanted(accepted))
    }

    fn is_active(&self, to: Prefix) -> bool {
        self.held.get(&shard_of(to)) == Some(&true)
    }

    fn act(&mut self, action: Action) {
        self.now += 1;
        match action {
            Action::Send(peer, attrs, nlri) => self.send(peer, attrs, nlri),
            Action::Relabel(peer, label) => {
                for (route, mut attrs) in self.peers[peer].1.clone() {
                    attrs.extended_communities = vec![label];
                    if names::family(route.prefix) == Family::Vpnv4 {
                        self.send(peer, Some(attrs), vec![route]);
                    }
                }
            }
            Action::Reconnect(peer) => self.reconnect(peer),
            Action::Decide(max_prefixes) => self.decide(max_prefixes),
            Action::Settle => self.settle(),
            Action::BeginBarrier => {
                self.owner.shards.begin_barrier();
                self.barrier_began_at = self.now;
            }
            Action::FinishBarrier => {
                self.owner.shards.finish_barrier();
                self.vouched_until = self.barrier_began_at;
            }
            Action::Acquire(of) => self.acquire(shard_of(of)),
            Action::Activate(of) => self.activate(shard_of(of)),
            Action::Release(of) => {
                self.owner.shards.release(shard_of(of));
                self.held.remove(&shard_of(of));
            }
        }
    }

    fn send(&mut self, peer: usize, attrs: Option<Attributes>, nlri: Vec<Nlri>) {
        let mut writer = RouteWriter::default();
        for route in nlri {
            let old = self.path_of(peer, route);
            let (from, routes) = &mut self.peers[peer];
            let new = attrs
                .as_ref()
                .and_then(|new| import(from, route.prefix, new));
            if old.is_some() || new.is_some() {
                self.changed_at.insert(route.prefix, self.now);
            }
            if let Some(attrs) = &attrs {
                write(&mut writer, Some(attrs), route);
                routes.insert(route, attrs.clone());
            } else {
                write(&mut writer, None, route);
                routes.remove(&route);
            }
        }
        self.owner
            .shards
            .apply(self.peers[peer].0.session, &writer.take(), |_| true)
            .unwrap();
    }

    fn path_of(&self, peer: usize, route: Nlri) -> Option<Accepted> {
        let mut accepted = self.accepted(route.prefix).into_iter();
        accepted.find(|p| p.from == self.peers[peer].0 && p.path_id == route.path_id)
    }

    fn reconnect(&mut self, peer: usize) {
        for route in self.peers[peer].1.clone().into_keys() {
            if self.path_of(peer, route).is_some() {
                self.changed_at.insert(route.prefix, self.now);
            }
        }
        let (from, routes) = &mut self.peers[peer];
        self.owner.shards.remove_source(from.session);
        routes.clear();
        from.session = SessionId(self.now << 16);
        self.owner.shards.add_source(from.clone());
    }

    fn acquire(&mut self, shard: ShardId) {
        self.owner.shards.acquire(shard);
        self.held.insert(shard, false);
        for (from, routes) in &self.peers {
            let mut writer = RouteWriter::default();
            routes
                .iter()
                .for_each(|(&route, attrs)| write(&mut writer, Some(attrs), route));
            self.owner
                .shards
                .apply(from.session, &writer.take(), |other| other == shard)
                .unwrap();
        }
    }

    fn activate(&mut self, shard: ShardId) {
        self.owner.shards.activate(shard, &self.owner.table);
        if self.held.get(&shard) == Some(&false) {
            self.held.insert(shard, true);
            let inside = all_names().filter(|&to| shard_of(to) == shard);
            for to in inside {
                self.changed_at.insert(to, self.now);
            }
        }
    }

    fn decide(&mut self, max_prefixes: usize) {
        let changes = |world: &World| world.owner.table.changes().iter().sum::<usize>();
        let before = Vec::from_iter(all_names().map(|to| (to, self.decided(to))));
        let changes_before = changes(self);
        self.owner.decide(max_prefixes);
        let shards = &mut self.owner.shards;
        shards.limit_sweeps(self.is_paced.then(|| shards.swept() + 1));
        let decided: Vec<_> = before
            .into_iter()
            .filter(|(to, old)| *old != self.decided(*to))
            .collect();
        assert!(decided.len() <= max_prefixes);
        let proposed = changes(self) - changes_before;
        assert_eq!(
            proposed,
            decided.len(),
            "some were decided again for nothing"
        );
        for (to, old) in decided {
            let new = self.decided(to);
            assert!(
                self.is_active(to),
                "{to} was decided by a shard that is not active"
            );
            let accepted = self.accepted(to);
            let is_right = self.follows_from(to, &accepted);
            assert!(is_right, "{new:?} is not {:?}", self.wanted(&accepted));
            for ((old, new), (_, depth, _)) in old.iter().zip(&new).zip(&self.locations) {
                assert_ids_stay(old, new, *depth);
            }
            assert!(
                !new[0].is_empty() || self.changed_at[&to] < self.vouched_until,
                "{to} was withdrawn too early"
            );
        }
    }

    /// With no work left, only withdrawals may be outstanding, and they ask for a barrier.
    fn settle(&mut self) {
        // Contested routes are decided once they have waited for their barrier in vain.
        for _ in 0..2 {
            self.decide_all();
            (0..2).for_each(|_| self.owner.shards.cool());
        }
        self.decide_all();
        self.check_all();
    }

    fn decide_all(&mut self) {
        while self.owner.shards.has_work() {
            self.decide(3);
        }
    }

    /// Such a route has run out of fallbacks, and is decided only after a barrier.
    fn is_parked(&self, key: &bgp::Key) -> bool {
        bgp::with_format!(key.family(), F => {
            let held = self.owner.shards.tables.of::<F>(key.family()).shard(crate::shard_of(key.clone()));
            held.is_some_and(|it| it.confirmations.is_parked(&crate::family::typed::<F>(key)))
        })
    }

    fn check_all(&self) {
        let mut paths = 0;
        for to in all_names().filter(|&to| self.held.contains_key(&shard_of(to))) {
            let accepted = self.accepted(to);
            paths += accepted.len();
            assert_eq!(
                self.owner
                    .shards
                    .explain(names::key(to), config::LocationId::OWN)
                    .len(),
                accepted.len()
            );
            let waits = (accepted.is_empty() || self.is_parked(&names::key(to)))
                && self.owner.shards.wants_barrier();
            assert!(
                !self.is_active(to) || waits || self.follows_from(to, &accepted),
                "{to} is stale"
            );
        }
        assert_eq!(self.owner.shards.path_count(), paths);
    }

    fn converge(&mut self) {
        for shard in all_names().map(shard_of).collect::<BTreeSet<_>>() {
            if !self.held.contains_key(&shard) {
                self.acquire(shard);
            }
            self.activate(shard);
        }
        for action in [
            Action::Settle,
            Action::BeginBarrier,
            Action::FinishBarrier,
            Action::Settle,
        ] {
            self.act(action);
        }
        assert!(!self.owner.shards.wants_barrier());
    }
}

fn assert_ids_stay(old: &[(u8, Chosen)], new: &[(u8, Chosen)], depth: usize) {
    let ids: BTreeSet<usize> = new.iter().map(|&(id, _)| id.into()).collect();
    assert_eq!(ids.range(1..=depth).count(), new.len(), "{new:?}");
    for (_, path) in old {
        let same = |all: &[(u8, Chosen)]| -> BTreeSet<u8> {
            all.iter().filter(|(_, p)| p == path).map(|p| p.0).collect()
        };
        let (was, is) = (same(old), same(new));
        assert!(
            was.is_subset(&is) || is.is_subset(&was),
            "{old:?} became {new:?}"
        );
    }
}

fn follow(mut world: World, actions: Vec<Action>) {
    actions.into_iter().for_each(|action| world.act(action));
    world.converge();
    (0..ROLES.len()).for_each(|peer| world.act(Action::Reconnect(peer)));
    world.converge();
    assert_eq!(
        (world.owner.table.len(), world.owner.shards.set_count()),
        (0, 0)
    );
}

proptest! {
    #[test]
    fn every_decision_is_the_models(actions in vec(action(), 0..200)) {
        follow(World::new(vec![(None, 1, false)]), actions);
    }

    #[test]
    fn vpn_routes_are_decided_apart_and_with_their_labels(locations in locations(), actions in vec(action_with_vpn(), 0..200)) {
        follow(World::new(locations), actions);
    }

    #[test]
    fn a_sweep_may_be_decided_one_route_at_a_time(locations in locations(), actions in vec(action(), 0..200)) {
        follow(World { is_paced: true, ..World::new(locations) }, actions);
    }

    #[test]
    fn every_ranking_is_the_models(locations in locations(), actions in vec(action(), 0..200)) {
        follow(World::new(locations), actions);
    }
}
