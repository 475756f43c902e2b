//! Random histories that mix ACCEPT_OWN, AIGP, long-lived stale routes, ROAs, learned costs and memberships.
//!
//! The decisions must be those of a model that is written from the manual, and those of shards that are given
//! only the last inputs (I6).

use std::{cmp::Reverse, collections::BTreeMap};

use bgp::{Family, Key, Opaque, OpaquePayload, Route};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::{roas_and_costs::roas_and_costs, *};

const RULES: &str = r#"
router = { asn = 65000, router_id = "192.0.2.1", addresses = ["192.0.2.1"] }
igp = { routers = ["10.1.1.9"], track = ["10.1.1.0/31"] }
rpki.caches = ["192.0.2.53:323"]
peer = [
    { address = "10.0.0.0/24", group = "clients" },
    { address = "10.0.1.1", group = "east" },
    { address = "10.0.1.2", group = "west" },
]
[group.clients]
role = "client"
families = ["ipv4", "vpnv4", "ipv4-labelled", "rt-constrain"]
accept_own = true
import = "valid"
graceful_restart = true
long_lived_stale_time = 3600
[group.east]
role = "non-client"
families = ["vpnv4", "rt-constrain"]
rt_constrain.send = "memberships"
export = "east"
[group.west]
role = "non-client"
families = ["vpnv4", "rt-constrain"]
rt_constrain.send = "memberships"
export = "west"
[policy]
valid = { default = "accept", term = [{ match.rpki = ["invalid"], then.action = "reject" }] }
east = { default = "accept", term = [{ match.community = ["1:1"], then.action = "reject" }] }
west = { default = "accept", term = [{ match.community = ["1:2"], then.action = "reject" }] }
"#;
const KEYS: [&str; 4] = [
    "20.0.0.0/24",
    "1:1:20.0.0.0/24",
    "ipv4-labelled:20.0.0.1/32",
    "rt-constrain:as=1,target=rt:1:1",
];

#[derive(Clone, Copy, Debug)]
struct Offer {
    local_pref: u32,
    origin_as: u32,
    /// The next hops 0 and 1 are tracked, and 2 is not.
    exit: u8,
    aigp: Option<u64>,
    accepts_own: bool,
    is_stale: bool,
    tag: u32,
}

impl Offer {
    fn random(family: Family, rng: &mut StdRng) -> Offer {
        let metrics = [None, Some(10), Some(11), Some(1 << 33), Some(1 << 34)];
        let tags = [1 << 16, 1 << 16 | 1, 1 << 16 | 2, bgp::NO_ADVERTISE];
        Offer {
            local_pref: 100 + u32::from(rng.random_bool(0.1)),
            origin_as: rng.random_range(1..3),
            exit: rng.random_range(0..3),
            aigp: (metrics.choose(rng).unwrap()).filter(|_| family == Family::Ipv4Labelled),
            accepts_own: rng.random(),
            is_stale: rng.random_bool(0.2),
            tag: *tags.choose(rng).unwrap(),
        }
    }

    fn attributes(self) -> Attributes {
        let marks = [
            (self.accepts_own, bgp::ACCEPT_OWN),
            (self.is_stale, bgp::LLGR_STALE),
        ];
        let marks = marks.into_iter().filter_map(|(has, it)| has.then_some(it));
        let aigp = |it: u64| [&[0x80, 26, 11, 1, 0, 11], &it.to_be_bytes()[..]].concat();
        Attributes {
            local_pref: Some(self.local_pref),
            next_hop: [10, 1, 1, self.exit].into(),
            communities: marks.chain([self.tag]).collect(),
            others: self.aigp.map(aigp).unwrap_or_default(),
            ..through(&[self.origin_as])
        }
    }
}

#[derive(Debug)]
struct Inputs {
    offers: BTreeMap<(Key, u8), Offer>,
    costs: BTreeMap<u8, u32>,
    valid_as: u32,
}

impl Inputs {
    fn teach(&self, owner: &mut Owner) {
        let costs = self.costs.iter().map(|(&exit, &cost)| (exit, [cost; 2]));
        owner.learn(&roas_and_costs(
            [(prefix("20.0.0.0/8"), self.valid_as)],
            costs,
        ));
    }

    /// The peer with the best of those paths that are `eligible`.
    fn best(&self, key: &Key, eligible: impl Fn(&Offer) -> bool) -> Option<IpAddr> {
        let family = key.family();
        let usable = self.offers.iter().filter(|&((its_key, _), it)| {
            let is_invalid = family == Family::Ipv4 && it.origin_as != self.valid_as;
            its_key == key && !is_invalid && eligible(it)
        });
        let best = usable.min_by_key(|&(&(_, host), it)| {
            let cost = self.costs.get(&it.exit).map_or(u32::MAX, |&it| it);
            let is_lost = it.exit < 2 && !self.costs.contains_key(&it.exit);
            (
                is_lost && family != Family::RtConstrain,
                it.is_stale,
                Reverse(it.local_pref),
                Reverse(it.accepts_own && family == Family::Vpnv4),
                it.aigp.map_or(u64::MAX, |it| it + u64::from(cost)),
                cost,
                host,
            )
        });
        Some(source(Role::Client, best?.0.1).address)
    }
}

fn take_shard(owner: &mut Owner, key: &Key) {
    let shard = crate::shard_of(key.clone());
    while !(owner.shards).catch_up(shard, owner.table.applied(), &owner.table) {}
    owner.shards.activate(shard, &owner.table);
}

fn owner(config: &Arc<Config>, keys: &[Key]) -> Owner {
    let mut owner = Owner {
        shards: Shards::new(Arc::clone(config), 1),
        table: LocRib::default(),
        version: PolicyVersion(0),
    };
    for key in keys {
        owner.shards.acquire(crate::shard_of(key.clone()));
        take_shard(&mut owner, key);
    }
    owner
}

fn send(owner: &mut Owner, (key, host): &(Key, u8), offer: Option<Offer>) {
    let (from, attrs) = (source(Role::Client, *host), offer.map(Offer::attributes));
    let Some(opaque) = key.of::<Opaque>() else {
        return owner.send(&from, key.prefix().unwrap(), attrs.as_ref());
    };
    let mut route = Route::<Opaque>::named(opaque, 0);
    if key.family() != Family::RtConstrain {
        route.payload = OpaquePayload::of_labels(&[16]);
    }
    let (mut routes, mut buffer) = (RouteWriter::default(), Vec::new());
    match attrs {
        Some(attrs) => routes.announce(&attrs.to_bytes(), route.to_wire(&mut buffer)),
        None => routes.withdraw(route.to_wire(&mut buffer)),
    }
    owner.shards.add_source(from.clone());
    (owner.shards.apply(from.session, &routes.take(), |_| true)).unwrap();
}

fn history(tried: &mut Owner, keys: &[Key], rng: &mut StdRng) -> Inputs {
    let mut inputs = Inputs {
        offers: BTreeMap::new(),
        costs: BTreeMap::from([(9, 0)]),
        valid_as: 1,
    };
    inputs.teach(tried);
    for _ in 0..rng.random_range(1..200) {
        let name = (keys.choose(rng).unwrap().clone(), rng.random_range(1..5));
        let step = rng.random_range(0..14);
        match step {
            0 => inputs.valid_as = rng.random_range(1..3),
            1 | 2 => _ = (inputs.costs).insert(rng.random_range(0..3), rng.random_range(1..4)),
            3 => _ = inputs.costs.remove(&rng.random_range(0..3)),
            4..9 => _ = (inputs.offers).insert(name.clone(), Offer::random(name.0.family(), rng)),
            9 => _ = inputs.offers.remove(&name),
            10 => tried.pass_barrier(),
            _ => _ = tried.decide(3),
        }
        match step {
            ..4 => inputs.teach(tried),
            4..10 => send(tried, &name, inputs.offers.get(&name).copied()),
            _ => {}
        }
    }
    inputs
}

#[test]
fn after_any_history_decisions_are_those_of_a_model_and_of_fresh_shards() {
    let config = Arc::new(Config::parse(RULES).unwrap());
    let keys = KEYS.map(|it| it.parse::<Key>().unwrap());
    for seed in 0..500 {
        let [mut tried, mut fresh] = [(); 2].map(|()| owner(&config, &keys));
        let inputs = history(&mut tried, &keys, &mut StdRng::seed_from_u64(seed));
        for key in keys.iter().filter(|_| seed % 2 == 0) {
            tried.shards.stand_by(crate::shard_of(key.clone()));
            take_shard(&mut tried, key);
        }
        inputs.teach(&mut fresh);
        (inputs.offers.iter()).for_each(|(name, &offer)| send(&mut fresh, name, Some(offer)));
        tried.outcome();
        fresh.outcome();
        for (key, core) in keys.iter().flat_map(|key| [(key, 1), (key, 2)]) {
            let decision = tried.table.get(key.clone());
            let group = &config.peer([10, 0, 1, core].into()).unwrap().group;
            let offered = decision.and_then(|it| it.ranking(group.ranking_in(key.family())).next());
            let hiding = [1 << 16 | u32::from(core), bgp::NO_ADVERTISE];
            let expected = (inputs.best(key, |it| !hiding.contains(&it.tag)))
                .filter(|_| key.family() == Family::RtConstrain)
                .or(inputs.best(key, |_| true));
            assert_eq!(
                offered.map(|it| it.1.source),
                expected,
                "seed {seed}, {key}"
            );
            assert_eq!(decision, fresh.table.get(key.clone()), "seed {seed}, {key}");
        }
    }
}
