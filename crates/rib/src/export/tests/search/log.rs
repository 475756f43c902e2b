//! The cluster log of the search, with every state that each route ever had.

use std::{collections::BTreeMap, ops::Range};

use bgp::{AsPath, Attributes, Family, NO_ADVERTISE, Prefix};
use bytes::Bytes;
use config::Role;
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};

use super::{
    super::wire::{self, TestPath},
    Kind,
    policies::{DEPTH, PEERS, SETTINGS, Setting, address, east},
};
use crate::{BatchWriter, LogIndex, PolicyVersion, ShardId, test_names as names};

pub(super) type Index = u64;
pub(super) type Version = u32;

/// The shards are in so many sets, each of which takes up policy versions by itself.
const OWNERS: usize = 2;

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Chosen {
    pub(super) version: Version,
    pub(super) paths: Vec<TestPath>,
    /// Their order in the other location.
    pub(super) east: Vec<usize>,
}

pub(super) struct State {
    pub(super) index: Index,
    pub(super) chosen: Option<Chosen>,
    pub(super) proven_at: Index,
}

pub(super) enum Entry {
    Batch(Bytes),
    Configure(Version),
}

pub(super) struct Log {
    kind: Kind,
    pub(super) entries: Vec<Entry>,
    pub(super) routes: BTreeMap<Prefix, Vec<State>>,
    /// By version, as offsets into [`SETTINGS`].
    settings: Vec<usize>,
    /// The version by which each owner decides, and those that it has stated.
    owners: [(Version, Vec<Version>); OWNERS],
    /// By index.
    in_force: Vec<[Version; OWNERS]>,
    /// The seeds of decisions. With few, routes often share one, and often return to one.
    variety: Range<u64>,
}

/// How many route targets there are.
pub(super) const TARGETS: u32 = 8;

pub(super) fn target(n: u32) -> u64 {
    0x0002_fde8 << 32 | u64::from(n)
}

fn owner_of(shard: ShardId) -> usize {
    shard.index() % OWNERS
}

impl Log {
    pub(super) fn new(kind: Kind, rng: &mut StdRng) -> Log {
        let name = |n: u32| {
            let (block, len) = (n / 3, 23 + (n / 3 % 3).min(1) as u8);
            let prefix = Prefix::new((10 << 24 | block << 16).to_be_bytes().into(), len).unwrap();
            match n % 3 {
                0 => prefix,
                rd => names::vpn(rd as u16, prefix),
            }
        };
        let names = (0..*[3, 9, 90].choose(rng).unwrap()).map(name);
        let first = rng.random_range(0..1 << 32);
        let mut log = Log {
            kind,
            entries: Vec::new(),
            routes: names.map(|it| (it, Vec::new())).collect(),
            settings: vec![rng.random_range(0..SETTINGS.len())],
            owners: std::array::from_fn(|_| (0, vec![0])),
            in_force: vec![[0; OWNERS]],
            variety: first..first + [2, 4, 1 << 32, 1 << 32].choose(rng).unwrap(),
        };
        log.commit(Entry::Configure(0));
        (0..OWNERS).for_each(|owner| log.state(owner));
        log
    }

    pub(super) fn head(&self) -> Index {
        self.entries.len() as Index
    }

    pub(super) fn setting(&self, version: Version) -> &'static Setting {
        &SETTINGS[self.settings[version as usize]]
    }

    /// The version under which a route's older decisions hold at an index.
    pub(super) fn in_force(&self, name: Prefix, index: Index) -> Version {
        self.in_force[index as usize][owner_of(names::shard_of(name))]
    }

    pub(super) fn oldest_version(&self, index: Index) -> Version {
        self.in_force[index as usize].into_iter().min().unwrap()
    }

    pub(super) fn up_to(&self, name: Prefix, index: Index) -> &[State] {
        let states = &self.routes[&name];
        &states[..states.partition_point(|it| it.index <= index)]
    }

    pub(super) fn of_family(&self, family: Family) -> impl Iterator<Item = Prefix> {
        (self.routes.keys().copied()).filter(move |&it| names::family(it) == family)
    }

    fn commit(&mut self, entry: Entry) {
        let stated = self.owners.each_ref().map(|it| &it.1);
        let oldest = stated.iter().filter_map(|it| it.last()).min().unwrap();
        (self.in_force).push(stated.map(|all| *all.iter().find(|&it| it >= oldest).unwrap()));
        self.entries.push(entry);
    }

    fn draw(&self, name: Prefix, rng: &mut StdRng) -> Chosen {
        let own = &mut StdRng::seed_from_u64(rng.random_range(self.variety.clone()));
        let usual = (names::prefix_in(name).bits() >> 112) as u32 % 5;
        let bucket = match self.kind {
            Kind::Steady => usual,
            _ => *[usual, own.random_range(0..5)].choose(own).unwrap(),
        };
        let count = *[1, 1, 2, DEPTH].choose(own).unwrap();
        let mut ids = (1..=DEPTH as u8).choose_multiple(own, count);
        ids.shuffle(own);
        ids[0] = if count == 1 && own.random() {
            1
        } else {
            ids[0]
        };
        // Most routes keep one target. Some have others too, or none, or so many that the index gives up.
        let targets = |rng: &mut StdRng| match (self.kind, rng.random_range(0..12)) {
            (_, 0..7) => vec![target(bucket)],
            (_, 7..10) => vec![target(bucket), target(rng.random_range(5..TARGETS))],
            (Kind::Steady, _) | (_, 10) => Vec::from_iter((bucket..TARGETS).map(target)),
            _ => Vec::new(),
        };
        let path = |id| {
            let source = own.random_range(0..=PEERS);
            let community = *[0, 0, 0, 1, 2, 3].choose(own).unwrap();
            let attrs = Attributes {
                as_path: AsPath::sequence([64500, 100 + bucket]),
                local_pref: Some(100),
                med: Some(own.random_range(0..2)),
                communities: vec![if community == 3 {
                    NO_ADVERTISE
                } else {
                    1 << 16 | community
                }],
                extended_communities: targets(own),
                ..Attributes::new([9; 4].into())
            };
            TestPath {
                source: address(source),
                role: if source < PEERS {
                    Role::Client
                } else {
                    Role::Ebgp
                },
                id,
                attrs,
                label: 100 + u32::from(rng.random_bool(0.2)),
            }
        };
        let (paths, mut east) = (
            Vec::from_iter(ids.into_iter().map(path)),
            Vec::from_iter(0..count),
        );
        east.shuffle(own);
        Chosen {
            version: self.owners[owner_of(names::shard_of(name))].0,
            paths,
            east,
        }
    }

    /// Changes so many routes in one batch.
    pub(super) fn decide(&mut self, count: usize, rng: &mut StdRng) {
        let (mut batch, index) = (BatchWriter::default(), self.head() + 1);
        for name in self.routes.keys().copied().choose_multiple(rng, count) {
            let (drawn, states) = (self.draw(name, rng), &self.routes[&name]);
            // An earlier decision often comes back, as that is what must not be sent again.
            let earlier = (states.iter().rev().take(5)).filter_map(|it| it.chosen.as_ref());
            let chosen = match (rng.random_range(0..4), earlier.choose(rng)) {
                (0, _) if states.last().is_some_and(|it| it.chosen.is_some()) => None,
                (1, Some(earlier)) => Some(Chosen {
                    version: drawn.version,
                    ..earlier.clone()
                }),
                _ => Some(drawn),
            };
            let is_proven = chosen.is_none() || rng.random_bool(0.15);
            match &chosen {
                None => batch.withdraw(names::key(name)),
                Some(it) => {
                    let route = (name, PolicyVersion(it.version));
                    wire::announce(&mut batch, route, &it.paths, &[(east(), &it.east)]);
                    is_proven.then(|| batch.state_passed(names::key(name)));
                }
            }
            self.routes.get_mut(&name).unwrap().push(State {
                index,
                chosen,
                proven_at: if is_proven { index } else { Index::MAX },
            });
        }
        self.commit(Entry::Batch(batch.take()));
    }

    /// Says that the decisions up to an index have passed the withdraw barrier, if they still stand.
    pub(super) fn prove(&mut self, up_to: Index) {
        let mut batch = BatchWriter::default();
        batch.state_barrier(LogIndex(up_to), &Vec::from_iter(ShardId::all()));
        self.commit(Entry::Batch(batch.take()));
        self.note_confirmation(up_to, |_| true);
    }

    fn note_confirmation(&mut self, up_to: Index, is_meant: impl Fn(ShardId) -> bool) {
        let head = self.head();
        let meant = (self.routes.iter_mut()).filter(|it| is_meant(names::shard_of(*it.0)));
        let standing = meant.filter_map(|(_, states)| states.last_mut());
        (standing.filter(|it| it.index <= up_to))
            .for_each(|it| it.proven_at = it.proven_at.min(head));
    }

    /// Begins a policy version. It is mostly a neighbour of the last, so changes are often taken back.
    pub(super) fn configure(&mut self, rng: &mut StdRng) {
        let step = *[0, 1, 1, SETTINGS.len() - 1, 5].choose(rng).unwrap();
        let last = self.settings[self.settings.len() - 1];
        self.settings.push((last + step) % SETTINGS.len());
        self.commit(Entry::Configure(self.settings.len() as Version - 1));
    }

    /// Has an owner take up the newest version, or else state that all its decisions hold under that.
    pub(super) fn follow_version(&mut self, rng: &mut StdRng) {
        let (owner, newest) = (
            rng.random_range(0..OWNERS),
            self.settings.len() as Version - 1,
        );
        let (version, stated) = &mut self.owners[owner];
        match stated.last() == Some(version) || *version < newest && rng.random_bool(0.3) {
            true => *version = newest,
            false => self.state(owner),
        }
    }

    pub(super) fn finish_versions(&mut self) {
        for owner in 0..OWNERS {
            self.owners[owner].0 = self.settings.len() as Version - 1;
            self.state(owner);
        }
    }

    fn state(&mut self, owner: usize) {
        let (mut batch, head, version) =
            (BatchWriter::default(), self.head(), self.owners[owner].0);
        let shards = Vec::from_iter(ShardId::all().filter(|&it| owner_of(it) == owner));
        let rules = (PolicyVersion(version), &*self.setting(version).config);
        batch.confirm(&shards, LogIndex(head), rules);
        self.owners[owner].1.push(version);
        self.commit(Entry::Batch(batch.take()));
        self.note_confirmation(head, |shard| owner_of(shard) == owner);
    }
}
