//! A random log, and what the table is at each of its indexes, worked out in the plainest way.

use std::collections::BTreeMap;

use bgp::Ipv6Prefix;
use rand::{Rng, rngs::StdRng};

use super::*;
use crate::{PolicyVersion, family::TableFormat, selection::Choice};

const KEYS: usize = 90;

/// The tags of a route's decision and fallbacks, the newest first, each with its version.
pub(super) type Levels = Vec<(u32, PolicyVersion)>;

#[derive(Clone)]
pub(super) struct Route {
    pub(super) position: Position,
    pub(super) levels: Levels,
    /// When each level was decided.
    indexes: Vec<LogIndex>,
    is_provisional: bool,
    /// No report has covered its decision.
    is_unreported: bool,
}

#[derive(Clone, Default)]
pub(super) struct State {
    pub(super) routes: BTreeMap<Ipv6Prefix, Route>,
    pub(super) changed: LogIndex,
    /// The version that all shards have stated, and where, until it is in force.
    waiting: Vec<(PolicyVersion, LogIndex)>,
    pub(super) in_force: PolicyVersion,
}

impl State {
    pub(super) fn not_passed(&self, shard: ShardId) -> Vec<(Ipv6Prefix, usize)> {
        let own = self.routes.iter().filter(|it| Ipv6::shard(it.0) == shard);
        let open = own.filter(|(_, it)| it.is_unreported || it.is_provisional);
        Vec::from_iter(open.map(|(key, it)| (*key, it.levels.len() - 1)))
    }
}

pub(super) struct Log {
    /// The first is for index 1.
    pub(super) batches: Vec<Bytes>,
    /// The first is for index 0.
    states: Vec<State>,
    version: PolicyVersion,
    origins: u32,
}

fn key(number: usize) -> Ipv6Prefix {
    let block = 0x2001_0db8 + number as u128 % 2;
    Ipv6Prefix::masked(block << 96 | (number as u128) << 80, 48)
}

pub(super) fn shards() -> [ShardId; 2] {
    [0, 1].map(|it| Ipv6::shard(&key(it)))
}

pub(super) fn levels_of(table: &Table<Ipv6>, value: &Value<()>) -> Levels {
    let level = |(id, _)| {
        let decision = table.decision(id);
        let attrs = Attributes::parse(decision.best().unwrap().attrs).unwrap();
        (attrs.med.unwrap(), decision.version())
    };
    table.levels(value).map(level).collect()
}

impl Log {
    pub(super) fn new(origins: u32) -> Log {
        Log {
            batches: Vec::new(),
            states: vec![State::default()],
            version: PolicyVersion(0),
            origins,
        }
    }

    pub(super) fn at(&self, index: LogIndex) -> &State {
        &self.states[index.0 as usize]
    }

    pub(super) fn grow(&mut self, random: &mut StdRng) {
        let index = LogIndex(self.states.len() as u64);
        let mut state = self.states.last().unwrap().clone();
        let mut batch = batch::PartWriter::<Ipv6>::default();
        let most = [3, KEYS][usize::from(random.random_ratio(1, 5))];
        let (len, withdrawn) = (random.random_range(0..=most), random.random_range(0..=4));
        let (first, tags) = (random.random_range(0..=KEYS - len), [3, 999][len % 2]);
        for key in (first..first + len).map(key) {
            if random.random_ratio(withdrawn, 4) {
                batch.withdraw(key);
                state.routes.remove(&key).inspect(|_| state.changed = index);
            } else {
                let tag = random.random_range(0..tags);
                self.announce((key, tag), &mut state, &mut batch, random);
            }
        }
        let mut proven = Vec::from_iter(random.random_ratio(1, 3).then(|| key(first % KEYS)));
        proven.iter().for_each(|it| batch.state_passed(it));
        for shard in shards() {
            if random.random_ratio(1, 3) {
                let passed = LogIndex(index.0.saturating_sub(random.random_range(1..4)));
                batch.state_barrier(passed, &[shard]);
                let own = state
                    .routes
                    .iter_mut()
                    .filter(|it| Ipv6::shard(it.0) == shard);
                for (key, route) in own.filter(|it| it.1.indexes[0] <= passed) {
                    route.is_unreported = false;
                    proven.push(*key);
                }
            }
        }
        for key in proven {
            let route = state.routes.get_mut(&key);
            if let Some(route) = route.filter(|it| it.levels.len() > 1 && !it.is_provisional) {
                route.levels.truncate(1);
                route.indexes.truncate(1);
                state.changed = index;
            }
        }
        self.change_version(&mut state, &mut batch, random);
        self.batches.push(whole_batch(batch));
        self.states.push(state);
    }

    fn announce(
        &self,
        (key, tag): (Ipv6Prefix, u32),
        state: &mut State,
        batch: &mut batch::PartWriter<Ipv6>,
        random: &mut StdRng,
    ) {
        let (index, is_provisional) = (self.states.len() as u64, random.random_ratio(1, 40));
        let mut writer = DecisionWriter::default();
        let decision = writer.single(Path {
            source: peer(tag as u8 % 3),
            role: Role::Client,
            attrs: &tagged(1 + tag % self.origins, tag),
        });
        let label = [self.version, self.version.provisional()][usize::from(is_provisional)];
        batch.announce(label, key, Choice::of(decision));
        let route = state.routes.entry(key).or_insert_with(|| Route {
            position: Bucket::of(Family::Ipv6, decision).position::<Ipv6>(&key),
            levels: Vec::new(),
            indexes: Vec::new(),
            is_provisional,
            is_unreported: true,
        });
        if random.random_ratio(1, 4) {
            batch.note_proven_predecessor();
            if !route.is_provisional {
                route.levels.truncate(1);
                route.indexes.truncate(1);
            }
        }
        route.levels.insert(0, (tag, self.version));
        route.indexes.insert(0, LogIndex(index));
        (route.is_provisional, route.is_unreported) = (is_provisional, true);
        state.changed = LogIndex(index);
    }

    fn change_version(
        &mut self,
        state: &mut State,
        batch: &mut batch::PartWriter<Ipv6>,
        random: &mut StdRng,
    ) {
        let index = LogIndex(self.states.len() as u64);
        if random.random_ratio(1, 12) {
            self.version.0 += 1;
            ShardId::all().for_each(|shard| batch.state_version(shard, self.version));
            state.waiting.push((self.version, index));
            state.changed = index;
        }
        while let Some(&(version, stated_at)) = state.waiting.first() {
            let holds_up = |route: &Route| {
                let mut fallbacks = route.levels[1..].iter().zip(&route.indexes);
                fallbacks.any(|(level, &replaced_at)| level.1 < version && replaced_at <= stated_at)
            };
            if state.routes.values().any(holds_up) {
                break;
            }
            state.in_force = state.waiting.remove(0).0;
        }
    }
}

fn whole_batch(part: batch::PartWriter<Ipv6>) -> Bytes {
    let mut batch = BatchWriter::default();
    batch.parts.ipv6 = part;
    batch.take()
}
