//! The memory that the shards take, and whose routes it is spent on (I11).

use std::net::IpAddr;

use super::{Shards, paths::Candidate};
use crate::{SessionId, ShardId, Weight, tables::each_table};

/// What a path is charged besides its attributes. A route's only path takes more, and its
/// eightieth less, but a peer's charge should not move with the routes of others.
const PATH_CHARGE_BYTES: usize = 96;

impl Shards {
    /// Gives back what many routes have left, and returns the memory that it then takes.
    pub fn trim(&mut self) -> Weight {
        let tables: usize = each_table!(&mut self.tables, table => table.trim())
            .iter()
            .sum();
        self.store.sets().weight() + Weight::ordinary(tables)
    }

    /// The part of that which releasing a shard is sure to free. Other shards may share its attribute sets.
    pub fn unshared_bytes(&mut self, shard: ShardId) -> usize {
        if !self.holds(shard) {
            return 0;
        }
        let sizes = each_table!(&mut self.tables, table => table.shards[shard.index()].as_mut().map_or(0, |it| it.trim()));
        sizes.iter().sum()
    }

    /// A measure of the part of that which is in one shard.
    pub fn rough_size(&self, shard: ShardId) -> usize {
        let sizes =
            each_table!(&self.tables, table => table.shard(shard).map_or(0, |it| it.rough_size()));
        sizes.iter().sum()
    }

    /// About what is charged to all peers together. This is quick enough to ask at every step.
    pub fn charged_bytes(&self) -> usize {
        self.store.sets().total_bytes() + self.store.all_paths * PATH_CHARGE_BYTES
    }

    /// What is charged to each peer. A peer may be named several times.
    pub fn charges(&self) -> impl Iterator<Item = (IpAddr, Weight)> {
        let sources = self.store.sources().filter(|&(_, paths, _)| paths > 0);
        let paths = sources.map(|(it, n, key_bytes)| {
            (
                it.address,
                Weight::ordinary(n * PATH_CHARGE_BYTES + key_bytes),
            )
        });
        paths.chain(self.store.set_charges())
    }

    /// What each peer is charged for routes' entries, and the part of that for routes that are there without it.
    /// It has the best path to `best` routes of all shards. A peer may be named several times.
    pub fn overcharges(&self, best: impl Fn(IpAddr) -> usize) -> Vec<(IpAddr, usize, usize)> {
        let (entry_bytes, held) = (PATH_CHARGE_BYTES - size_of::<Candidate<()>>(), self.held());
        let sources = self.store.sources().filter(|&(_, paths, _)| paths > 0);
        Vec::from_iter(sources.map(|(it, paths, _)| {
            let own = best(it.address) * held / crate::SHARDS;
            (
                it.address,
                paths * entry_bytes,
                paths.saturating_sub(own) * entry_bytes,
            )
        }))
    }

    /// How many paths each session's peer has added or replaced since the last call, if any.
    pub fn take_announced(&mut self) -> Vec<(IpAddr, usize)> {
        Vec::from_iter(self.store.take_announced().filter(|&(_, paths)| paths > 0))
    }

    /// Does [`Shards::remove_source`] for each session of a peer, and returns them. The caller must
    /// see to it that they really end.
    pub fn remove_peer(&mut self, peer: IpAddr) -> Vec<SessionId> {
        let sources = self.store.sources().filter(|(it, ..)| it.address == peer);
        let mut sessions = Vec::from_iter(sources.map(|(source, ..)| source.session));
        sessions.retain(|&session| self.store.find_source(session).is_some());
        sessions.iter().for_each(|&it| self.remove_source(it));
        self.store.sweeps.is_hurried = true;
        sessions
    }
}
