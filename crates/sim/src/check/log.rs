//! I3: all members of a generation hand their workers the same log.
//!
//! It also works out what each batch decides, with a table of its own, for the order checker.

use std::{collections::BTreeMap, sync::Arc};

use bgp::{Attributes, Prefix};
use bytes::Bytes;
use cluster::{Event, Index, Map, NodeId};
use rib::{ShardId, Table};
use tracing::debug;

use super::{Violation, require};
use crate::ledger::Version;

/// What a prefix's best path has become.
type Decided = Vec<(Prefix, Option<Version>)>;

#[derive(Default)]
struct Generation {
    maps: BTreeMap<Index, Arc<Map>>,
    batches: BTreeMap<Index, (NodeId, Index, Bytes)>,
    table: Table,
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
                .entry(rib::shard_of(prefix))
                .or_default()
                .push(prefix);
        }
        Self {
            prefixes,
            generations: BTreeMap::new(),
            maps: BTreeMap::new(),
        }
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
        index: Index,
        entry: (NodeId, Index, Bytes),
    ) -> Result<Decided, Violation> {
        let bad = |what| Violation::new("I3", format!("n{node} has {what} at {index:?}"));
        let map = self.maps.get(&node).ok_or_else(|| bad("no map"))?;
        let Generation { batches, table, .. } = self.generations.entry(map.generation).or_default();
        if batches
            .last_key_value()
            .is_some_and(|(&last, _)| last >= index)
        {
            let same = batches.get(&index) == Some(&entry);
            return same.then(Vec::new).ok_or_else(|| bad("its own decisions"));
        }
        let (proposer, seen, batch) = batches.entry(index).or_insert(entry);
        let touched = std::cell::RefCell::new(Vec::new());
        let unfenced = |shard: ShardId| {
            touched.borrow_mut().push(shard);
            let shard = map.shards[usize::from(shard.0)];
            shard.owner == *proposer && shard.epoch <= *seen
        };
        (table.apply(rib::Index(index.0), batch, unfenced))
            .map_err(|_| bad("a malformed batch"))?;
        debug!("the log decides at {index:?}");
        let best = |prefix| {
            let path = table.get(prefix)?.0.best()?;
            Version::of(&Attributes::parse(path.attrs).ok()?)
        };
        let touched = touched.into_inner();
        let prefixes = touched.iter().filter_map(|shard| self.prefixes.get(shard));
        Ok(prefixes.flatten().map(|&p| (p, best(p))).collect())
    }
}
