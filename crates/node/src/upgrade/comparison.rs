//! Reading the Loc-RIB for a comparison with another cluster's, in slices of about a millisecond.

use std::sync::Arc;

use bgp::Key;
use handover::{Reply, Result, failed, parse};
use rib::{Classes, LocRib, LogIndex, SHARDS, ShardId, UpdateGroups};

use super::terms;
use crate::{Threads, bus::SharedLocRib};

/// Routes, times the classes that each is exported for.
const SLICE: usize = 2048;

/// Some classes of peers, and the table that they are served from. Any thread may use it.
pub struct Comparer {
    table: SharedLocRib,
    pub(crate) classes: Classes,
}

/// Lists the digests of one part of the table, and then of its routes that change.
pub struct Digester {
    comparer: Comparer,
    reader: u64,
    part: [usize; 2],
    next_shard: usize,
    keys: Vec<Key>,
}

impl Comparer {
    /// `peers` has one of each class.
    pub fn new(
        threads: &Threads,
        config: &config::Config,
        peers: &[handover::Peer],
    ) -> Result<Comparer> {
        let groups = |it: &handover::Peer| -> Result<Arc<UpdateGroups>> {
            let unknown = || failed(format!("{} is not a configured peer", it.address));
            let peer = config.peer(parse(&it.address)?).ok_or_else(unknown)?;
            Ok(UpdateGroups::new(
                config,
                &peer.group,
                &terms::read(it.agreement.as_ref())?.dialect,
            ))
        };
        Ok(Comparer {
            table: threads.loc_rib(),
            classes: Classes(peers.iter().map(groups).collect::<Result<_>>()?),
        })
    }

    /// Equal for peers that have the same export rules and dialect.
    pub fn fingerprint(&self) -> u64 {
        self.classes
            .0
            .iter()
            .map(|it| it.fingerprint())
            .fold(0, u64::wrapping_add)
    }

    /// The table's last change, once it is whole.
    pub fn index(&self) -> Option<LogIndex> {
        let table = self.table.read();
        table.is_ready().then(|| table.changed())
    }

    /// How many routes one call should be given.
    pub fn slice_len(&self) -> usize {
        SLICE.div_ceil(self.classes.0.len().max(1))
    }

    /// What each class is sent of these routes.
    pub fn describe(&self, names: &[String], is_brief: bool) -> Result<Vec<handover::Route>> {
        let keys: Vec<Key> = names.iter().map(|it| parse(it)).collect::<Result<_>>()?;
        self.read(&keys, |table, key| {
            self.classes.describe(table, key, is_brief)
        })
    }

    /// A route that breaks export must not cost the old cluster a node here either (I13).
    fn read<T>(&self, keys: &[Key], mut each: impl FnMut(&LocRib, &Key) -> T) -> Result<Vec<T>> {
        let table = self.table.read();
        guard::run(|| keys.iter().map(|key| each(&table, key)).collect())
            .map_err(|bug| failed(format!("a route triggers {bug} in export")))
    }
}

impl Digester {
    /// Displaces any other on this node. `reader` must differ from theirs.
    pub fn new(comparer: Comparer, [part, parts]: [u32; 2], reader: u64) -> Digester {
        comparer.table.write().watch(reader);
        Digester {
            comparer,
            reader,
            part: [part as usize, parts.max(1) as usize],
            next_shard: part as usize,
            keys: Vec::new(),
        }
    }

    /// See [`Comparer::index`].
    pub fn index(&self) -> Option<LogIndex> {
        self.comparer.index()
    }

    /// Takes on the routes that have changed so far.
    pub fn collect(&mut self) -> Result<()> {
        let changed = self.comparer.table.write().take_watched(self.reader);
        let mut changed = changed.ok_or_else(|| failed("the Loc-RIB has been replaced"))?;
        changed.retain(|key| rib::shard_of(key.clone()).index() % self.part[1] == self.part[0]);
        changed.sort_unstable();
        changed.dedup();
        self.keys.append(&mut changed);
        Ok(())
    }

    /// Adds one slice to `reply`, and says there whether any is left.
    pub fn step(&mut self, reply: &mut Reply) -> Result<()> {
        if self.keys.is_empty() && self.next_shard < SHARDS {
            let shard = ShardId(self.next_shard as u16);
            self.comparer
                .table
                .read()
                .keys(shard, |key| self.keys.push(key));
            self.next_shard += self.part[1];
        }
        let keys = (self.keys).split_off(self.keys.len().saturating_sub(self.comparer.slice_len()));
        let (classes, mut buffer) = (&self.comparer.classes, Vec::new());
        let digests =
            (self.comparer).read(&keys, |table, key| classes.digest(table, key, &mut buffer))?;
        reply.digests.extend(digests);
        reply.names.extend(keys.iter().map(Key::to_string));
        reply.has_more = !self.keys.is_empty() || self.next_shard < SHARDS;
        Ok(())
    }
}

impl Drop for Digester {
    fn drop(&mut self) {
        self.comparer.table.write().unwatch(self.reader);
    }
}
