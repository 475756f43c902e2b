//! Copying a table to a node that has skipped part of the log.
//!
//! The copy goes one shard at a time while both nodes go on applying the log, so each shard is of
//! a different moment. That is harmless because entries carry their indexes and the higher one
//! wins. Tombstones are copied too: the new node may inherit a cursor from before them.
//!
//! A shard is sent as the sender's `changed` and `forgotten`, its highest path id, each [`Since`]
//! that it has, the indexes of its depths and its entries, and a batch that has those in the same order.

use bgp::{Prefix, Reader};
use bytes::Bytes;

use super::{Since, Table};
use crate::{BatchWriter, Index, Malformed, ShardId};

impl Table {
    /// An empty table that skips the log up to `index`, and is to be filled by
    /// [`Table::merge_shard`] from ready tables that have applied at least as much.
    pub fn skipping_to(index: Index) -> Table {
        Table {
            applied: index,
            copying: true,
            ..Table::default()
        }
    }

    /// Forgets every entry, to be filled again in the same way. The log brings no horizon twice.
    pub fn start_over(&mut self) {
        *self = Table {
            horizon: self.horizon,
            ..Table::skipping_to(self.applied)
        };
    }

    /// One shard, for [`Table::merge_shard`].
    pub fn write_shard(&self, shard: ShardId) -> Bytes {
        let slab = self.slab(shard);
        let mut out = Vec::new();
        out.extend(self.changed.0.to_be_bytes());
        out.extend(self.forgotten.0.to_be_bytes());
        out.push(slab.highest_id);
        let since = slab.since.iter().map(|(&place, since)| {
            let entry = &slab.entries[place as usize];
            (entry.prefix(), entry.index, since)
        });
        out = postcard::to_extend(&Vec::from_iter(since), out).expect("plain values serialise");
        out.extend((1 + slab.len() as u32).to_be_bytes());
        self.warm(slab.entries.iter().filter_map(|entry| entry.decision));
        let (mut batch, (depths, stated)) = (BatchWriter::default(), &slab.depths);
        out.extend(stated.0.to_be_bytes());
        batch.state_depths(shard, depths);
        for entry in slab.entries.iter().filter(|entry| !entry.is_vacant()) {
            out.extend(entry.index.0.to_be_bytes());
            match entry.decision {
                Some(id) => batch.announce(entry.prefix(), self.decision(id)),
                None => batch.withdraw(entry.prefix()),
            }
        }
        out.extend_from_slice(&batch.take());
        out.into()
    }

    /// Takes in a shard of another node's table. Nothing is exported until [`Table::mark_complete`].
    pub fn merge_shard(&mut self, shard: ShardId, bytes: &[u8]) -> Result<(), Malformed> {
        let mut reader = Reader::new(bytes);
        let changed = read_index(&mut reader).ok_or(Malformed)?;
        let forgotten = read_index(&mut reader).ok_or(Malformed)?;
        let highest_id = reader.u8().ok_or(Malformed)?;
        let (since, rest): (Vec<(Prefix, Index, Since)>, _) =
            postcard::take_from_bytes(reader.rest()).map_err(|_| Malformed)?;
        let mut reader = Reader::new(rest);
        let count = reader.u32().ok_or(Malformed)? as usize;
        let mut indexes = Reader::new(reader.bytes(count * 8).ok_or(Malformed)?);
        self.copying = true;
        self.changed = self.changed.max(changed);
        self.forgotten = self.forgotten.max(forgotten);
        let slab = &mut self.slabs[shard.place()];
        slab.highest_id = slab.highest_id.max(highest_id);
        let result = self.take_in(reader.rest(), |s| s == shard, || read_index(&mut indexes));
        let slab = &mut self.slabs[shard.place()];
        for (prefix, index, since) in since {
            if let Some(place) = slab
                .find(prefix)
                .filter(|&p| slab.entries[p].index == index)
            {
                slab.since.insert(place as u32, since);
            }
        }
        self.history.raise_floor(self.changed);
        while self.history.has_spare_block(self.applied) {
            self.history.drop_oldest_block(&mut self.store);
        }
        result
    }

    /// Says that every shard has been merged in. The history for exact differences starts here.
    pub fn mark_complete(&mut self) {
        if std::mem::take(&mut self.copying) {
            self.copied = self.changed;
            self.history.raise_floor(self.changed);
        }
    }
}

fn read_index(reader: &mut Reader<'_>) -> Option<Index> {
    reader.array().map(u64::from_be_bytes).map(Index)
}
