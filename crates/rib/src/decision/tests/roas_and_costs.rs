//! Shards that follow changing ROAs and costs, against shards that are given only the last.

use std::collections::{BTreeMap, BTreeSet};

use config::{LocationId, RootId};
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;
use crate::roas_and_costs::{CostTable, Extent, Roa, RoaState, RoaSummary, RoaTable, RoasAndCosts};

const RULES: &str = r#"
[[policy.in.term]]
match.rpki = ["invalid"]
then.action = "reject"
[[policy.in.term]]
match.not = { rpki = ["valid"], med = 0 }
then.local_pref = "-1"
[rpki]
caches = ["192.0.2.53:323"]
"#;
const ELSEWHERE: &str = "[igp.location.east]\nrouters = ['10.1.1.9']\n";
const PREFIXES: u8 = 12;

/// For each prefix and source, its origin and next hop.
type Input = BTreeMap<(u8, u8), (u32, u8)>;

fn owner(is_ranked: bool) -> Owner {
    let igp = "[igp]\nrouters = ['10.1.1.9']\ntrack = ['10.1.1.0/24']";
    let text = CONFIG.replace("[igp]", igp) + RULES + if is_ranked { ELSEWHERE } else { "" };
    let mut owner = Owner {
        shards: Shards::new(Arc::new(Config::parse(&text).unwrap()), 1),
        table: LocRib::default(),
        version: PolicyVersion(0),
    };
    for shard in BTreeSet::from_iter((0..PREFIXES).map(|it| shard_of(numbered(it)))) {
        owner.shards.acquire(shard);
        owner.shards.activate(shard, &owner.table);
    }
    owner
}

fn numbered(number: u8) -> Prefix {
    prefix(&format!("20.{}.{number}.0/24", number % 3))
}

pub(super) fn roas_and_costs(
    roas: impl IntoIterator<Item = (Prefix, u32)>,
    costs: impl IntoIterator<Item = (u8, [u32; 2])>,
) -> RoasAndCosts {
    let (mut roas_and_costs, mut table) = (RoasAndCosts::default(), RoaTable::default());
    for (prefix, asn) in roas {
        _ = table.update(
            Roa {
                prefix,
                max_length: 24,
                asn,
            },
            true,
        );
    }
    roas_and_costs.set_roas(&table);
    roas_and_costs.set_roa_summary(RoaSummary {
        state: RoaState::Loaded,
        ..RoaSummary::default()
    });
    let row = |(host, costs): (u8, [u32; 2])| (IpAddr::from([10, 1, 1, host]).into(), costs.into());
    roas_and_costs.set_costs(CostTable {
        columns: [LocationId::OWN, LocationId::named("east")]
            .map(|it| (it, RootId::of(&[], &[])))
            .into(),
        rows: costs.into_iter().map(row).collect(),
        extent: Extent::Whole,
    });
    roas_and_costs
}

impl Owner {
    pub(super) fn learn(&mut self, roas_and_costs: &RoasAndCosts) {
        for entry in self.table.roas_and_costs().transaction_to(roas_and_costs) {
            let index = LogIndex(self.table.applied().0 + 1);
            self.table.apply(index, &entry, |_| true).unwrap();
        }
        self.shards.follow_roas_and_costs(&self.table);
    }

    fn offer(&mut self, (number, host): (u8, u8), path: Option<(u32, u8)>) {
        let attrs = path.map(|(origin, exit)| Attributes {
            next_hop: [10, 1, 1, exit].into(),
            ..through(&[origin])
        });
        // The policy of clients does not validate.
        let role = if host == 0 { Role::Client } else { Role::Ebgp };
        self.send(&source(role, host), numbered(number), attrs.as_ref());
    }

    pub(super) fn pass_barrier(&mut self) {
        self.shards.begin_barrier_report(&self.table);
        self.shards.begin_barrier();
        self.shards.finish_barrier();
    }

    pub(super) fn outcome(&mut self) -> Vec<Option<u64>> {
        self.shards.limit_sweeps(None);
        self.settle();
        while self.shards.wants_barrier() {
            self.pass_barrier();
            self.settle();
        }
        Vec::from_iter(
            (0..PREFIXES).map(|it| Some(self.table.get(names::key(numbered(it)))?.hash())),
        )
    }
}

#[test]
fn two_families_with_equal_attributes_are_each_imported_anew() {
    const NEXT_HOP: &str = "[[policy.in.term]]\nthen.next_hop = '2001:db8::9'";
    let mut owner = Owner::with(&format!("{RULES}{NEXT_HOP}"));
    // Import's results are remembered within one shard.
    let ipv6 = prefix("2001:d00::/24");
    let mut ipv4 = (0..=u16::MAX).map(|n| prefix(&format!("20.{}.{}.0/24", n >> 8, n & 255)));
    let ipv4 = ipv4.find(|&it| shard_of(it) == shard_of(ipv6)).unwrap();
    let prefixes = [ipv4, ipv6];
    let attrs = Attributes {
        next_hop: "2001:db8::1".parse().unwrap(),
        ..through(&[1])
    };
    owner.learn(&roas_and_costs(prefixes.map(|it| (it, 2)), []));
    for prefix in prefixes {
        owner.send(&source(Role::Ebgp, 1), prefix, Some(&attrs));
    }
    owner.outcome();
    assert_eq!(prefixes.map(|it| owner.best(it)), [None, None]);
    owner.learn(&roas_and_costs(prefixes.map(|it| (it, 1)), []));
    owner.outcome();
    let next_hops = prefixes.map(|it| owner.best(it).unwrap().1.next_hop.to_string());
    assert_eq!(next_hops, ["2001:db8::1", "2001:db8::9"]);
}

#[test]
fn decisions_depend_only_on_the_last_roas_and_costs_and_nothing_is_left_over() {
    for seed in 0..200 {
        let (rng, is_ranked) = (&mut StdRng::seed_from_u64(seed), seed % 2 == 0);
        let (mut tried, mut input, mut last) =
            (owner(is_ranked), Input::new(), RoasAndCosts::default());
        let (mut roas, mut costs) = (BTreeMap::new(), BTreeMap::from([(0, [1, 1]), (1, [1, 1])]));
        for _ in 0..rng.random_range(1..400) {
            let name = (rng.random_range(0..PREFIXES), rng.random_range(0..4));
            let (asn, exit) = (rng.random_range(1..3), rng.random_range(0..3));
            let covering =
                Prefix::new(numbered(name.0).address(), [8, 16, 24][usize::from(exit)]).unwrap();
            let step = rng.random_range(0..16);
            match step {
                0 => _ = roas.insert(covering, asn),
                1 => _ = roas.remove(&covering),
                2 | 3 => _ = costs.insert(exit, [asn, rng.random_range(1..3)]),
                4 => _ = costs.remove(&exit),
                5..9 => _ = input.insert(name, (asn, exit)),
                9 => _ = input.remove(&name),
                10 => tried.pass_barrier(),
                11 => (tried.shards).limit_sweeps(Some(tried.shards.swept() + u64::from(exit))),
                _ => _ = tried.decide(3),
            }
            if step < 5 {
                last = roas_and_costs(roas.clone(), costs.clone());
                tried.learn(&last);
            } else if step < 10 {
                tried.offer(name, input.get(&name).copied());
            }
        }
        let mut fresh = owner(is_ranked);
        fresh.learn(&last);
        (input.iter()).for_each(|(&name, &path)| fresh.offer(name, Some(path)));
        assert_eq!(tried.outcome(), fresh.outcome(), "seed {seed}");
        for host in 0..4 {
            for role in [Role::Client, Role::Ebgp] {
                tried.shards.remove_source(source(role, host).session);
            }
        }
        assert!(tried.outcome().iter().all(Option::is_none));
        assert_eq!(
            (tried.shards.charged_bytes(), tried.shards.charges().count()),
            (0, 0)
        );
    }
}

fn only_origin(asn: u32) -> RoasAndCosts {
    roas_and_costs([(prefix("20.0.0.0/8"), asn)], [(1, [1, 1])])
}

fn offer_both_origins(owner: &mut Owner) {
    for name in (0..PREFIXES).flat_map(|number| [(number, 1), (number, 2)]) {
        owner.offer(name, Some((name.1.into(), 1)));
    }
}

#[test]
fn a_route_that_has_a_path_under_both_versions_is_never_withdrawn() {
    let mut owner = owner(false);
    offer_both_origins(&mut owner);
    assert!(
        owner.outcome().iter().all(Option::is_none),
        "it has no ROAs yet"
    );
    owner.learn(&only_origin(1));
    owner.outcome();
    owner.learn(&only_origin(2));
    while owner.shards.is_reconsidering() {
        (owner.shards).limit_sweeps(Some(owner.shards.swept() + 1));
        owner.settle();
        (0..PREFIXES).for_each(|number| owner.offer((number, 1), Some((1, 1))));
        owner.pass_barrier();
        owner.settle();
        assert_eq!(owner.table.len(), usize::from(PREFIXES));
    }
    assert!(
        (0..PREFIXES)
            .all(|it| owner.best(numbered(it)).unwrap().0 == source(Role::Ebgp, 2).address)
    );
}

#[test]
fn a_standby_that_is_behind_undoes_nothing_when_it_takes_over() {
    let (mut first, mut standby) = (owner(false), owner(false));
    let shards = BTreeSet::from_iter((0..PREFIXES).map(|it| shard_of(numbered(it))));
    shards.iter().for_each(|&it| standby.shards.stand_by(it));
    for node in [&mut first, &mut standby] {
        node.learn(&only_origin(1));
        offer_both_origins(node);
    }
    first.learn(&only_origin(2));
    first.outcome();
    let changes = first.table.changes();
    standby.table = first.table;
    for shard in shards {
        while !(standby.shards).catch_up(shard, standby.table.applied(), &standby.table) {}
        standby.shards.activate(shard, &standby.table);
    }
    standby.outcome();
    assert_eq!(standby.table.changes(), changes);
}

#[test]
fn shards_that_were_acquired_under_many_versions_all_reach_the_last() {
    let mut owner = owner(false);
    for number in 0..3 {
        owner.learn(&only_origin(7));
        owner.learn(&only_origin(1));
        let shard = shard_of(numbered(number));
        owner.shards.acquire(shard);
        owner.shards.activate(shard, &owner.table);
    }
    offer_both_origins(&mut owner);
    owner.learn(&only_origin(7));
    assert!(owner.outcome().iter().all(Option::is_none));
}

#[test]
fn a_standby_that_is_ahead_keeps_the_pace_when_it_takes_over() {
    let mut owner = owner(false);
    offer_both_origins(&mut owner);
    owner.learn(&only_origin(1));
    let before = owner.outcome();
    let shards = BTreeSet::from_iter((0..PREFIXES).map(|it| shard_of(numbered(it))));
    owner.pass_barrier();
    owner.settle();
    shards.iter().for_each(|&it| owner.shards.stand_by(it));
    owner.learn(&only_origin(2));
    owner.settle();
    (owner.shards).limit_sweeps(Some(owner.shards.swept() + 2));
    (shards.iter()).for_each(|&it| owner.shards.activate(it, &owner.table));
    owner.settle();
    let is_new = |&it: &u8| owner.best(numbered(it)).unwrap().0 == source(Role::Ebgp, 2).address;
    assert_eq!((0..PREFIXES).filter(is_new).count(), 2);
    assert!(owner.outcome().iter().zip(before).all(|it| *it.0 != it.1));
}

#[test]
fn bugs_1110_and_1252_an_unreachable_next_hop_is_the_last_resort() {
    let whole = roas_and_costs([], [(2, [1, 1])]);
    let of_extent = |extent| {
        let mut roas_and_costs = whole.clone();
        roas_and_costs.set_costs(CostTable {
            extent,
            ..whole.cost_table().unwrap()
        });
        roas_and_costs
    };
    for (is_ranked, has_paths_first) in [(false, false), (false, true), (true, true)] {
        let mut owner = owner(is_ranked);
        owner.learn(&of_extent(if has_paths_first {
            Extent::Partial
        } else {
            Extent::Restored
        }));
        // The client's path has the higher LOCAL_PREF.
        owner.offer((0, 0), Some((1, 1)));
        owner.offer((0, 2), Some((1, 2)));
        owner.offer((1, 0), Some((1, 1)));
        let (dead, living) = (source(Role::Client, 0), source(Role::Ebgp, 2));
        for (extent, expected) in [
            (Extent::Restored, [Some(&living), Some(&dead)]),
            (Extent::Partial, [Some(&dead), Some(&dead)]),
            (Extent::Whole, [Some(&living), Some(&dead)]),
        ] {
            owner.outcome();
            owner.learn(&of_extent(extent));
            owner.outcome();
            let best = [0, 1].map(|it| owner.best(numbered(it)).map(|it| it.0));
            assert_eq!(
                best,
                expected.map(|it| it.map(|it| it.address)),
                "{extent:?}"
            );
        }
    }
}
