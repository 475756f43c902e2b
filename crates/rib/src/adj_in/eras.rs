//! How old each route is, for graceful restart and enhanced route refresh.
//!
//! Every route carries the *era* in which it was last announced. The era is kept with its attribute
//! set, so it costs a route nothing. Routes older than their family's *floor* are dead: nobody is
//! shown them, but they stay until they are purged, so that any copy can still list them.

use bgp::{Nlri, Reader};
use bytes::Bytes;

use super::AdjIn;
use crate::{Malformed, RouteWriter, ShardId, pool::PoolId, read_routes, shard_of};

/// A stretch of a peer's input. Later ones are higher.
pub type Era = u64;

/// An era for each family, in the order of [`bgp::Family::ALL`].
pub type Floors = [Era; 2];

#[inline]
pub(super) fn is_below(era: Era, nlri: Nlri, floors: Floors) -> bool {
    era < floors[nlri.prefix.family() as usize]
}

impl AdjIn {
    /// Routes that are announced from now on belong to `era`. One that was last announced in
    /// another counts as changed.
    #[inline]
    pub fn set_era(&mut self, era: Era) {
        self.era = era;
    }

    /// Routes of earlier eras are dead from now on.
    pub fn set_floors(&mut self, floors: Floors) {
        self.floors = floors;
    }

    /// One shard's routes, dead or not, each with its era.
    fn dated(&self, shard: ShardId) -> impl Iterator<Item = (Era, PoolId, Nlri)> {
        self.routes.iter().flat_map(move |routes| {
            let all = routes.parts[shard.place()].iter();
            all.map(|(set, nlri)| (*routes.sets.extra(set), set, nlri))
        })
    }

    /// Calls `found` with each route of a shard that is below `floors`. Returns how many it saw.
    pub fn find_below(&self, shard: ShardId, floors: Floors, mut found: impl FnMut(Nlri)) -> usize {
        let mut seen = 0;
        for (era, _, nlri) in self.dated(shard) {
            seen += 1;
            if is_below(era, nlri, floors) {
                found(nlri);
            }
        }
        seen
    }

    /// Removes the routes of a shard that are below `floors`. Returns how many it saw.
    pub fn purge(&mut self, shard: ShardId, floors: Floors) -> usize {
        let mut dead = Vec::new();
        let seen = self.find_below(shard, floors, |nlri| dead.push(nlri));
        dead.into_iter().for_each(|nlri| _ = self.withdraw(nlri));
        seen
    }

    /// A shard's routes with their eras, for a new copy, without those below `floors`.
    pub fn copy_shard(&self, shard: ShardId, floors: Floors) -> Bytes {
        let Some(routes) = &self.routes else {
            return Bytes::new();
        };
        let wanted = |&(era, _, nlri): &(Era, PoolId, Nlri)| !is_below(era, nlri, floors);
        let mut listed: Vec<_> = self.dated(shard).filter(wanted).collect();
        listed.sort_unstable_by_key(|&(era, set, _)| (era, set));
        let mut out = Vec::new();
        for of_one_era in listed.chunk_by(|a, b| a.0 == b.0) {
            let mut writer = RouteWriter::default();
            for &(_, set, nlri) in of_one_era {
                writer.announce(routes.sets.bytes(set), nlri);
            }
            out.extend(of_one_era[0].0.to_be_bytes());
            out.extend((writer.len() as u32).to_be_bytes());
            out.extend_from_slice(&writer.take());
        }
        out.into()
    }

    /// Makes a shard's routes those that [`AdjIn::copy_shard`] wrote on another node.
    pub fn replace_shard(&mut self, shard: ShardId, copy: &[u8]) -> Result<(), Malformed> {
        self.clear_shard(shard);
        let (mut reader, mut as_written, era) = (Reader::new(copy), true, self.era);
        while !reader.is_empty() {
            self.era = reader.array().map(Era::from_be_bytes).ok_or(Malformed)?;
            let routes = reader.u32().and_then(|len| reader.bytes(len as usize));
            read_routes(routes.ok_or(Malformed)?, |attrs, nlri| match attrs {
                Some(attrs) if nlri.iter().all(|nlri| shard_of(nlri.prefix) == shard) => {
                    self.announce(attrs, nlri, |_, _| {})
                }
                _ => as_written = false,
            })?;
        }
        self.era = era;
        as_written.then_some(()).ok_or(Malformed)
    }
}
