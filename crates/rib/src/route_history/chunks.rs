//! A queue of entries. All but the newest lie in shared chunks, so a reader's copy costs next to nothing.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::entry::{Entry, for_each_entry};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Chunks {
    sealed: VecDeque<Chunk>,
    sealed_bytes: usize,
    open: Vec<u8>,
    last_ms: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Chunk {
    /// A copy to another node sends these one by one.
    #[serde(skip)]
    pub(super) entries: Bytes,
    /// No entry in it has a later time.
    pub(super) last_ms: u64,
}

impl Chunks {
    pub(super) fn push(
        &mut self,
        time_ms: u64,
        chunk_bytes: usize,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        write(&mut self.open);
        self.last_ms = self.last_ms.max(time_ms);
        if self.open.len() >= chunk_bytes {
            self.sealed_bytes += self.open.len();
            self.sealed.push_back(Chunk {
                entries: Bytes::copy_from_slice(&self.open),
                last_ms: std::mem::take(&mut self.last_ms),
            });
            self.open.clear();
            self.open.shrink_to(2 * chunk_bytes);
        }
    }

    pub(super) fn bytes(&self) -> usize {
        self.sealed_bytes + self.open.len()
    }

    /// Takes out the oldest chunk, if all take more than `most_bytes`.
    pub(super) fn pop_beyond(&mut self, most_bytes: usize) -> Option<Chunk> {
        (self.bytes() > most_bytes).then_some(())?;
        let chunk = self.sealed.pop_front()?;
        self.sealed_bytes -= chunk.entries.len();
        Some(chunk)
    }

    /// Reads the entries from a time on, in the order in which they were pushed.
    pub(super) fn for_each(&self, since_ms: u64, each: &mut impl FnMut(&Entry<'_>)) {
        let sealed = self.sealed.iter().filter(|it| it.last_ms >= since_ms);
        for bytes in sealed.map(|it| &it.entries[..]).chain([&self.open[..]]) {
            for_each_entry(bytes, |entry| {
                if entry.occasion.time_ms >= since_ms {
                    each(entry);
                }
            });
        }
    }

    pub(super) fn sealed_mut(&mut self) -> impl Iterator<Item = &mut Bytes> {
        self.sealed.iter_mut().map(|it| &mut it.entries)
    }
}
