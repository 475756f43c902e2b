//! A search: drain a PE, remove it, and compare the answer with what real shards and real export give the clients.

use bgp::{AsPath, Dialect, Families, Route, RouteBuffer};
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;
use crate::{
    AdjIn, LocRib, SessionId, Source, UpdateGroups,
    excerpt::Picker,
    family::typed,
    inspect::tests::{decide, everything},
};

/// Hosts of 10.0.0.0/24. The first four are PEs, and a path leads to host N if its next hop is 10.9.9.N.
const PE: u8 = 1;
const STALE: u8 = 2;
const ALSO_DRAINED: u8 = 3;
const TWIN: u8 = 4;
const REFLECTOR: u8 = 5;
/// It is sent every best path.
const WATCHER: u8 = 6;
const HOSTS: std::ops::RangeInclusive<u8> = 1..=10;
const HIDDEN: u32 = 1 << 16 | 1;
const TARGETS: [u64; 2] = [0x0002_fde8_0000_0001, 0x0002_fde8_0000_0002];

fn address(host: u8) -> IpAddr {
    [10, 0, 0, host].into()
}

struct Network {
    /// Without the drain, and with it.
    configs: [Arc<Config>; 2],
    neighbours: Vec<Neighbour>,
    /// Each with its sender, and the PE that it leads to.
    paths: Vec<(u8, u8, Key, Attributes)>,
    /// Those that no traffic should go to.
    dead: Vec<u8>,
}

/// A path as a client holds it.
struct Entry {
    key: Key,
    leads_to: u8,
    is_alive: bool,
    is_stale_best: bool,
    /// Its prefix without a route distinguisher, in each VRF that imports it.
    uses: Vec<(u64, u64)>,
}

impl Network {
    fn random(rng: &mut StdRng) -> Network {
        let (has_stale, has_drained) = (rng.random_bool(0.3), rng.random_bool(0.3));
        let mut draw = |chance, text: &'static str| if rng.random_bool(chance) { text } else { "" };
        let hides = "export = 'hide',";
        let text = format!(
            "router = {{ asn = 65000, router_id = '192.0.2.1', addresses = ['192.0.2.1'], drained_peers = [{}] }}
            policy.hide = {{ default = 'accept', term = [{{ match.community = ['1:1'], then.action = 'reject' }}] }}
            group.g = {{ role = 'client', families = ['ipv4', 'vpnv4'] }}
            group.core = {{ role = 'non-client', families = ['ipv4', 'vpnv4'] }}
            peer = [{{ address = '10.0.0.0/24', group = 'g' }}, {{ address = '10.0.0.5', group = 'core' }},
                {{ {} address = '10.0.0.7', group = 'g' }}, {{ {} address = '10.0.0.8', group = 'g', add_path.send = 2 }},
                {{ {} address = '10.0.0.9', group = 'g' }}, {{ {} address = '10.0.0.10', group = 'g' }}]",
            if has_drained { "'10.0.0.3'" } else { "" },
            draw(0.3, hides),
            draw(0.3, hides),
            draw(0.5, hides),
            draw(0.2, "default_originate.next_hops = ['10.9.9.1'],"),
        );
        let undrained = Config::parse(&text).unwrap();
        let drained = undrained.with_peer_drained(address(PE), true).unwrap();
        let families = Families::from_iter([Family::Ipv4, Family::Vpnv4]);
        let neighbour = |host| Neighbour {
            address: address(host),
            identity: (65000, [1, 1, 1, host].into()),
            dialect: (host != STALE || !has_stale).then_some(Dialect {
                families,
                four_byte_as: true,
                add_path_out: if host == 8 { families } else { Families::NONE },
                ..Dialect::default()
            }),
            filter: (host == 9).then(|| TargetFilter::from_iter([TARGETS[0]..=TARGETS[0]])),
            has_stale_routes: host == STALE && has_stale,
        };
        let mut paths = Vec::new();
        for (block, pe) in (0..16).flat_map(|block| (1..=4).map(move |pe| (block, pe))) {
            // The first block shows the PE's next hop.
            if (block, pe) != (0, PE) && rng.random_bool(0.35) {
                continue;
            }
            let mut attrs = Attributes::new([10, 9, 9, pe].into());
            attrs.local_pref = Some(100);
            attrs.as_path = AsPath::sequence((0..rng.random_range(1..4)).map(|_| 7));
            attrs
                .communities
                .extend(rng.random_bool(0.2).then_some(HIDDEN));
            let key = match block {
                0..6 => format!("10.{block}.0.0/16"),
                _ => {
                    let first = rng.random_range(0..4) / 3;
                    attrs.extended_communities =
                        TARGETS[first..rng.random_range(first..2) + 1].to_vec();
                    format!("65000:{}:10.{block}.0.0/16", if block < 9 { 9 } else { pe })
                }
            };
            let key: Key = key.parse().unwrap();
            let is_direct = pe == PE || rng.random_bool(0.8);
            paths.extend(is_direct.then(|| (pe, pe, key.clone(), attrs.clone())));
            if rng.random_bool(0.2) && !paths.iter().any(|it| it.0 == REFLECTOR && it.2 == key) {
                attrs.originator_id = Some([1, 1, 1, pe].into());
                attrs.cluster_list = vec![[1, 1, 1, REFLECTOR].into()];
                (attrs.communities)
                    .extend((pe != PE && rng.random_bool(0.2)).then_some(bgp::LLGR_STALE));
                paths.push((REFLECTOR, pe, key, attrs));
            }
        }
        let dead = [(PE, true), (STALE, has_stale), (ALSO_DRAINED, has_drained)];
        Network {
            configs: [undrained, drained].map(Arc::new),
            neighbours: HOSTS.map(neighbour).collect(),
            paths,
            dead: dead.into_iter().filter(|it| it.1).map(|it| it.0).collect(),
        }
    }

    /// Clients, of which `TWIN` is a second session of the PE's. Each of `paths` is a sender and its prefix.
    fn with_twin(rest: &str, paths: &[(u8, &str)]) -> Network {
        let text = format!(
            "router = {{ asn = 65000, router_id = '192.0.2.1', addresses = ['192.0.2.1'] }}
            group.g = {{ role = 'client', families = ['ipv4'] }}
            {rest}
            [[peer]]
            address = '10.0.0.0/24'
            group = 'g'"
        );
        let undrained = Config::parse(&text).unwrap();
        let drained = undrained.with_peer_drained(address(PE), true).unwrap();
        let neighbour = |host| Neighbour {
            address: address(host),
            identity: (
                65000,
                [1, 1, 1, if host == TWIN { PE } else { host }].into(),
            ),
            dialect: Some(Dialect {
                families: Families::from_iter([Family::Ipv4]),
                four_byte_as: true,
                ..Dialect::default()
            }),
            filter: None,
            has_stale_routes: false,
        };
        let path = |&(host, prefix): &(u8, &str)| {
            let mut attrs = Attributes::new([10, 9, 9, host].into());
            attrs.local_pref = Some(100);
            (host, host, prefix.parse().unwrap(), attrs)
        };
        Network {
            configs: [undrained, drained].map(Arc::new),
            neighbours: HOSTS.map(neighbour).collect(),
            paths: paths.iter().map(path).collect(),
            dead: vec![PE],
        }
    }

    fn losses(&self) -> Losses {
        let decided = decide(&self.configs[NEW], &self.sessions(true));
        self.answer(&decided, &mut StdRng::seed_from_u64(0))
    }

    fn sessions(&self, has_pe: bool) -> Vec<(Source, Dialect, AdjIn)> {
        let session = |host: u8| {
            let mut routes = AdjIn::default();
            let sent = (self.paths.iter()).filter(|it| it.0 == host && (has_pe || it.1 != PE));
            for (.., key, attrs) in sent {
                let list = match key.of::<bgp::Opaque>() {
                    Some(key) => RouteBuffer::of(&[Route::<bgp::Opaque> {
                        key,
                        path_id: 0,
                        payload: bgp::OpaquePayload::of_labels(&[16]),
                    }]),
                    None => {
                        RouteBuffer::of(&[Route::<bgp::Ipv4>::named(typed::<bgp::Ipv4>(key), 0)])
                    }
                };
                routes.announce(&attrs.to_bytes(), list.routes().unwrap(), |_, _| {});
            }
            let source = Source {
                session: SessionId(host.into()),
                address: address(host),
                router_id: [1, 1, 1, host].into(),
                asn: 65000,
                role: self.configs[NEW].peer(address(host)).unwrap().group.role,
            };
            (source, Dialect::default(), routes)
        };
        (1..=REFLECTOR).map(session).collect()
    }

    /// What the command does. `decided` is the Loc-RIB before its last receipt.
    fn answer(&self, decided: &LocRib, rng: &mut StdRng) -> Losses {
        let sessions = self.sessions(true);
        let excerpt = |some: &[(Source, Dialect, AdjIn)], after, most| {
            let mut picker = Picker::new(everything(after, most));
            some.iter()
                .for_each(|it| it.2.pick(it.0.clone(), &mut picker));
            picker.finish()
        };
        let begin = || {
            let inputs = (&Arc::default(), &Arc::default());
            let mut outage = Outage::new(
                address(PE),
                self.configs.each_ref(),
                inputs,
                &self.neighbours,
            );
            let drained = &self.configs[NEW].router.drained_peers;
            for one in sessions
                .chunks(1)
                .filter(|it| drained.contains(&it[0].0.address))
            {
                outage.note_drained(&excerpt(one, None, 1000));
            }
            outage
        };
        let mut earlier = begin();
        earlier.note_decided(&decided.excerpt(everything(None, 1000)));
        let (mut outage, mut after) = (begin().after(earlier), None);
        loop {
            let excerpts =
                Vec::from_iter(sessions.chunks(2).map(|it| excerpt(it, after.clone(), 10)));
            after = excerpts.iter().filter_map(|it| it.cut_at.clone()).min();
            let mut batch = outage.batch(excerpts, None, after.as_ref());
            while !outage.step(&mut batch, || rng.random()) {}
            if after.is_none() {
                while !outage.settle(|| rng.random()) {}
                return outage.finish();
            }
        }
    }

    fn entry(&self, host: u8, key: &Key, attrs: &Attributes, is_best: bool) -> Entry {
        let IpAddr::V4(next_hop) = attrs.next_hop else {
            unreachable!()
        };
        let (leads_to, filter) = (
            next_hop.octets()[3],
            &self.neighbours[usize::from(host) - 1].filter,
        );
        let targets = (attrs.extended_communities.iter().copied())
            .filter(|&it| filter.as_ref().is_none_or(|filter| filter.has(it)))
            .chain((!key.family().has_rd()).then_some(0));
        let is_dead = self.dead.contains(&leads_to);
        Entry {
            key: key.clone(),
            leads_to,
            is_alive: !is_dead && !attrs.is_stale(),
            is_stale_best: is_best && is_dead && leads_to == STALE && !attrs.is_stale(),
            uses: targets.map(|it| (destination(key), it)).collect(),
        }
    }

    /// What a client is sent, and its own paths.
    fn held(&self, host: u8, config: &Config, table: &LocRib) -> Vec<Entry> {
        let (peer, mut held) = (&self.neighbours[usize::from(host) - 1], Vec::new());
        let group = &config.peer(peer.address).unwrap().group;
        let groups = UpdateGroups::new(config, group, &peer.dialect.unwrap());
        let excerpt = table.excerpt(everything(None, 1000));
        for row in &excerpt.rows {
            let sent =
                groups.preview_under(peer.filter.as_ref(), peer.address, &excerpt.decided(row));
            held.extend((sent.iter().enumerate()).map(|(rank, it)| {
                self.entry(
                    host,
                    &row.key,
                    &Attributes::parse(&it.attrs).unwrap(),
                    rank == 0,
                )
            }));
        }
        let default = group
            .default_route(Family::Ipv4)
            .zip(Key::default_route(Family::Ipv4));
        held.extend(
            default.map(|(it, key)| self.entry(host, &key, &Attributes::parse(it).unwrap(), true)),
        );
        let own = self.paths.iter().filter(|it| it.0 == host && it.1 != PE);
        held.extend(own.map(|(.., key, attrs)| self.entry(host, key, attrs, false)));
        held
    }
}

#[test]
fn a_drain_lists_just_the_routes_that_some_client_then_lacks() {
    let (mut cleared, mut listed, mut withheld, mut moved) = (0, 0, 0, 0);
    for seed in 0..150 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let network = Network::random(rng);
        let stages = [(OLD, true), (NEW, true), (NEW, false)].map(|(side, has_pe)| {
            let config = &network.configs[side];
            (config, decide(config, &network.sessions(has_pe)))
        });
        let (answer, mut lost) = (network.answer(&stages[1].1, rng), BTreeSet::new());
        let clients = HOSTS
            .filter(|&it| it != PE && network.neighbours[usize::from(it) - 1].dialect.is_some());
        for host in clients {
            let held = (stages.each_ref()).map(|(config, table)| network.held(host, config, table));
            let announced = (network
                .paths
                .iter()
                .filter(|it| it.0 == PE && host == WATCHER))
            .map(|(.., key, attrs)| network.entry(host, key, attrs, false));
            let announced = Vec::from_iter(announced);
            let [before, drained, off] = &held;
            for route in held
                .iter()
                .flatten()
                .chain(&announced)
                .filter(|it| it.leads_to == PE)
            {
                let is_in_use = before
                    .iter()
                    .any(|it| it.leads_to == PE && it.key == route.key);
                let is_served = |vrf| {
                    [drained, off].into_iter().all(|all| {
                        let mut alike = all.iter().filter(|it| it.uses.contains(vrf));
                        alike.clone().any(|it| it.is_alive)
                            && !(is_in_use && alike.any(|it| it.is_stale_best))
                    })
                };
                lost.extend((!route.uses.iter().all(is_served)).then(|| route.key.clone()));
            }
        }
        let missed = Vec::from_iter(lost.difference(&answer.routes).map(Key::to_string));
        assert!(
            missed.is_empty(),
            "seed {seed}: an all-clear for {missed:?}"
        );
        // A stale path is held against a route even if only other clients use that route.
        let needless =
            (answer.routes.difference(&lost)).filter(|it| !answer.moved_to_stale.contains(*it));
        let needless = Vec::from_iter(needless.map(Key::to_string));
        assert!(
            needless.is_empty(),
            "seed {seed}: {needless:?} have alternatives"
        );
        cleared += (network.paths.iter())
            .filter(|it| it.0 == PE && !lost.contains(&it.2))
            .count();
        listed += lost.len();
        withheld += answer.withheld.len();
        moved += answer.moved_to_stale.len();
    }
    let counts = [cleared, listed, withheld, moved];
    assert!(counts.iter().all(|&it| it > 50), "{counts:?}");
}

#[test]
fn an_alternative_counts_only_once_the_loc_rib_has_it() {
    let rng = &mut StdRng::seed_from_u64(0);
    let network = Network::random(rng);
    let announced = network.paths.iter().filter(|it| it.0 == PE).map(|it| &it.2);
    let decided = decide(&network.configs[NEW], &network.sessions(true));
    let [now, early] = [&decided, &LocRib::default()].map(|it| network.answer(it, rng).routes);
    assert!(announced.clone().all(|it| early.contains(it)));
    assert!(!announced.clone().all(|it| now.contains(it)));
}

#[test]
fn bug_3420_an_ebgp_peer_is_not_expected_to_announce_what_it_is_sent() {
    let backups = |role: &str, asn: &str| {
        let rest = format!(
            "policy.any.default = 'accept'
            group.limited = {{ {role}, families = ['ipv4'], import = 'any', export = 'any', max_prefixes = 1 }}
            [[peer]]
            address = '10.0.0.1'
            group = 'limited'
            {asn}"
        );
        let network = Network::with_twin(&rest, &[(2, "10.1.0.0/16"), (2, "10.2.0.0/16")]);
        (network.losses().backups.values().flat_map(Backups::values)).sum::<u64>()
    };
    assert_eq!(backups("role = 'client'", ""), 2);
    assert_eq!(backups("role = 'ebgp'", "asn = 64500"), 0);
}

#[test]
fn bug_3421_what_stays_on_the_router_is_listed_and_refuses_no_drain() {
    let client = "[[peer]]\naddress = '10.0.0.7'\ngroup = 'g'";
    let near_twin = format!(
        "igp.location.near = {{ default_cost = 100, costs = {{ '10.9.9.4' = 5 }} }}
        {client}
        location = 'near'"
    );
    let by_policy = format!(
        "policy.via = {{ default = 'accept', term = [{{ then.next_hop = '10.0.0.1' }}] }}
        {client}
        export = 'via'"
    );
    let prefix = "10.1.0.0/16";
    for (rest, senders) in [
        (&near_twin, &[2, TWIN][..]),
        (&near_twin, &[PE, 2, TWIN]),
        (&by_policy, &[2]),
        (&by_policy, &[PE, 2]),
    ] {
        let paths = Vec::from_iter(senders.iter().map(|&it| (it, prefix)));
        let losses = Network::with_twin(rest, &paths).losses();
        assert_eq!(
            Vec::from_iter(losses.routes.iter().map(Key::to_string)),
            [prefix]
        );
        assert!(losses.withheld.is_empty(), "{senders:?} with {rest}");
    }
}

#[test]
fn bug_3421_only_the_drained_sessions_routes_go_to_stale_paths_or_bring_backups() {
    let limited = "[[peer]]\naddress = '10.0.0.7'\ngroup = 'g'\nmax_prefixes = 1";
    let [own, twins] = ["10.1.0.0/16", "10.2.0.0/16"];
    let paths = [
        (PE, own),
        (TWIN, twins),
        (REFLECTOR, own),
        (REFLECTOR, twins),
    ];
    let mut network = Network::with_twin(limited, &paths);
    network.neighbours[usize::from(REFLECTOR) - 1].has_stale_routes = true;
    let losses = network.losses();
    assert_eq!(losses.routes.len(), 2);
    assert_eq!(
        Vec::from_iter(losses.moved_to_stale.iter().map(Key::to_string)),
        [own]
    );
    assert_eq!(losses.backups[&address(7)][&Family::Ipv4], 1);
}
