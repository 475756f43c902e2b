//! I3: all members of a generation hand their workers the same log.
//!
//! It also works out what each batch decides, with a table of its own, for the order checker.

use std::{collections::BTreeMap, sync::Arc};

use bgp::{Attributes, Prefix};
use bytes::Bytes;
use cluster::{Event, LogIndex, Map, MapVersion, NodeId};
use config::LocationId;
use rib::{LocRib, ShardId};
use tracing::debug;

use super::{
    Violation,
    history::Bests,
    order::{Chosen, Path},
    require,
};
use crate::{ledger::Version, plan::LOCATIONS, vpn};

/// What a prefix's paths have become.
type Decided = Vec<(Prefix, Chosen)>;

#[derive(Default)]
struct Generation {
    maps: BTreeMap<MapVersion, Arc<Map>>,
    batches: BTreeMap<LogIndex, (NodeId, MapVersion, Bytes)>,
    table: LocRib,
    bests: Bests,
}

pub(super) struct Log {
    prefixes: BTreeMap<ShardId, Vec<Prefix>>,
    generations: BTreeMap<u64, Generation>,
    /// The last map that each node was given.
    maps: BTreeMap<usize, Arc<Map>>,
}

impl Log {
    pub(super) fn new(all: &[Prefix]) -> Self {
        let mut prefixes = BTreeMap::<_, Vec<_>>::new();
        for &prefix in all {
            prefixes
                .entry(rib::shard_of(vpn::key(prefix)))
                .or_default()
                .push(prefix);
        }
        Self {
            prefixes,
            generations: BTreeMap::new(),
            maps: BTreeMap::new(),
        }
    }

    pub(super) fn bests(&self) -> impl Iterator<Item = (u64, &Bests)> {
        (self.generations.iter()).map(|(&generation, it)| (generation, &it.bests))
    }

    pub(super) fn event(&mut self, node: usize, event: &Event) -> Result<Decided, Violation> {
        match event {
            Event::Map(map) | Event::Snapshot { map, .. } => {
                let maps = &mut self.generations.entry(map.generation).or_default().maps;
                let first = maps.entry(map.version).or_insert_with(|| map.clone());
                require!(
                    first == map,
                    "I3",
                    "n{node} has its own map {:?}",
                    map.version
                );
                self.maps.insert(node, map.clone());
            }
            Event::Decisions {
                index,
                proposer,
                seen,
                batch,
            } => {
                return self.decisions(node, *index, (*proposer, *seen, batch.clone()));
            }
            _ => {}
        }
        Ok(Vec::new())
    }

    fn decisions(
        &mut self,
        node: usize,
        index: LogIndex,
        entry: (NodeId, MapVersion, Bytes),
    ) -> Result<Decided, Violation> {
        let bad = |what| Violation::new("I3", format!("n{node} has {what} at {index:?}"));
        let map = self.maps.get(&node).ok_or_else(|| bad("no map"))?;
        let Generation {
            batches,
            table,
            bests,
            ..
        } = self.generations.entry(map.generation).or_default();
        if batches
            .last_key_value()
            .is_some_and(|(&last, _)| last >= index)
        {
            let same = batches.get(&index) == Some(&entry);
            return same.then(Vec::new).ok_or_else(|| bad("its own decisions"));
        }
        let (proposer, seen, batch) = batches.entry(index).or_insert(entry);
        let touched = std::sync::Mutex::new(Vec::new());
        let unfenced = |shard: ShardId| {
            touched.lock().unwrap().push(shard);
            let shard = map.shards[usize::from(shard.0)];
            shard.owner == *proposer && shard.epoch.index() <= seen.index()
        };
        (table.apply(index, batch, unfenced)).map_err(|_| bad("a malformed batch"))?;
        debug!("the log decides at {index:?}");
        let locations: [_; LOCATIONS] = std::array::from_fn(|location| match location {
            0 => LocationId::OWN,
            _ => LocationId::named(&location.to_string()),
        });
        let ranking = |prefix, location| {
            let paths = table
                .get(vpn::key(prefix))
                .into_iter()
                .flat_map(|d| d.ranking(location));
            let paths = paths.filter_map(|(id, path)| {
                let attributes = Attributes::parse(path.attrs).ok()?;
                Some(Path {
                    id: id.into(),
                    version: Version::of(&attributes)?,
                    is_stale: attributes.communities.contains(&bgp::LLGR_STALE),
                })
            });
            paths.collect()
        };
        let chosen = |prefix| locations.map(|location| ranking(prefix, location));
        let touched = touched.into_inner().unwrap();
        let prefixes = touched.iter().filter_map(|shard| self.prefixes.get(shard));
        for key in prefixes.clone().flatten().map(|&it| vpn::key(it)) {
            let best = table.get(key.clone()).and_then(|it| it.best());
            bests.note(key, index, best);
        }
        Ok(prefixes.flatten().map(|&p| (p, chosen(p))).collect())
    }
}
