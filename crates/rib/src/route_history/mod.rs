//! The route history: each change of a best path, with its time, its peers and its `causes`.
//!
//! Applying appends an `entry` for each batch, and keeps no index: readers `search` a copy on their own thread.
//! The latest entries are kept whole, and `older` ones are thinned. All of it follows from the log and the
//! budget, so nodes agree. Nothing that routes ever reads it (I6).

mod causes;
mod chunks;
mod churn;
mod entry;
mod older;
mod search;
#[cfg(test)]
mod tests;

use bgp::Family;
use bytes::Bytes;
use ids::LogIndex;
use serde::{Deserialize, Serialize};

pub use causes::Causes;
use chunks::Chunks;
pub use churn::{Churn, Period, Series};
use entry::Entry;
pub use entry::Occasion;
pub(crate) use entry::{EntryWriter, Written};
pub use older::Forgotten;
use older::Older;
pub use search::{BestChange, BestPath};

/// Begins a batch that has a time. No family and no ROA's entry does.
const DATED: u8 = 253;

const MOST_BYTES: usize = 128 << 20;
/// Any flood fills this part, so it stays small.
const MOST_LATEST_BYTES: usize = 8 << 20;
const MOST_CHUNK_BYTES: usize = 256 << 10;

/// The batch with the time at which it was made, in milliseconds since 1970.
pub fn dated(batch: &[u8], time_ms: u64) -> Bytes {
    [&[DATED], &time_ms.to_be_bytes()[..], batch]
        .concat()
        .into()
}

/// Undoes that, if it was done.
pub(crate) fn split_date(batch: &[u8]) -> (Option<u64>, &[u8]) {
    match batch.split_first_chunk::<9>() {
        Some(([DATED, time @ ..], rest)) => (Some(u64::from_be_bytes(*time)), rest),
        _ => (None, batch),
    }
}

/// The share of a node's memory budget. It is rounded, so that like machines keep the same.
pub fn share_bytes(budget_bytes: usize) -> usize {
    MOST_BYTES.min(1 << (budget_bytes / 64).max(1).ilog2())
}

#[derive(Clone, Copy, Default)]
struct Room {
    latest_bytes: usize,
    older_bytes: usize,
    chunk_bytes: usize,
}

/// One node's route history. A default one has no room, and records nothing. A clone shares nearly all bytes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RouteHistory {
    #[serde(skip)]
    room: Room,
    latest: Chunks,
    older: Older,
    /// It lacks the log up to here.
    skipped: LogIndex,
    /// It has followed the log so far.
    followed: LogIndex,
    /// No entry after this has been thinned.
    thinned: LogIndex,
    /// The times of the first and the last batch that it has followed.
    first_ms: Option<u64>,
    last_ms: u64,
}

impl RouteHistory {
    /// Gives it so much room from now on.
    pub fn limit(&mut self, bytes: usize) {
        let latest_bytes = MOST_LATEST_BYTES.min(bytes / 2);
        self.room = Room {
            latest_bytes,
            older_bytes: bytes - latest_bytes,
            chunk_bytes: MOST_CHUNK_BYTES.min(latest_bytes / 16),
        };
        self.thin();
        self.older.trim(self.room);
    }

    /// What it takes.
    pub fn bytes(&self) -> usize {
        self.latest.bytes() + self.older.bytes()
    }

    /// The index up to which it lacks the log. Zero if it began with the cluster.
    pub fn skipped(&self) -> LogIndex {
        self.skipped
    }

    /// Whether it has followed the log at this index.
    pub fn covers(&self, index: LogIndex) -> bool {
        self.skipped < index && index <= self.followed
    }

    /// Whether it may have merged or forgotten anything.
    pub fn has_thinned(&self) -> bool {
        self.thinned > LogIndex(0)
    }

    /// From this time on, every change is either kept or among the [forgotten](Self::forgotten).
    /// None if it has yet to see a batch.
    pub fn since_ms(&self) -> Option<u64> {
        self.older.trimmed_ms.or(self.first_ms)
    }

    /// Whether earlier changes have been dropped for their age.
    pub fn is_trimmed(&self) -> bool {
        self.older.trimmed_ms.is_some()
    }

    /// What has been thinned out from a time on, by the minute.
    pub fn forgotten(&self, since_ms: u64) -> impl Iterator<Item = Forgotten> {
        (self.older.forgotten()).filter(move |it| it.until_ms >= since_ms)
    }

    /// Notes that the changes up to `index` cannot be known. A history has no gaps, so it begins anew.
    pub(crate) fn skip_to(&mut self, index: LogIndex) {
        *self = RouteHistory {
            room: self.room,
            skipped: index,
            followed: index,
            ..RouteHistory::default()
        };
    }

    /// Forgets all, as if the cluster began now.
    pub(crate) fn clear(&mut self) {
        *self = RouteHistory {
            room: self.room,
            followed: self.followed,
            last_ms: self.last_ms,
            ..RouteHistory::default()
        };
    }

    /// Begins the batch at `index`. Returns whether its changes are wanted.
    pub(crate) fn begin_batch(&mut self, index: LogIndex, time_ms: Option<u64>) -> bool {
        // A copy can be ahead of the Loc-RIB.
        let is_wanted = self.room.latest_bytes > 0 && index > self.followed;
        if is_wanted {
            (self.followed, self.last_ms) = (index, time_ms.unwrap_or(self.last_ms));
            self.first_ms.get_or_insert(self.last_ms);
        }
        is_wanted
    }

    /// Takes that batch's changes in one family.
    pub(crate) fn append(&mut self, family: Family, writer: &mut EntryWriter) {
        if writer.is_empty() {
            return writer.clear();
        }
        let occasion = Occasion {
            family,
            index: self.followed,
            time_ms: self.last_ms,
            merged: 0,
        };
        self.push(occasion, |out| writer.finish(occasion, out));
    }

    fn push(&mut self, occasion: Occasion, write: impl FnOnce(&mut Vec<u8>)) {
        (self.latest).push(occasion.time_ms, self.room.chunk_bytes, write);
        self.thin();
    }

    fn thin(&mut self) {
        while let Some(chunk) = self.latest.pop_beyond(self.room.latest_bytes) {
            self.thinned = self.older.take_in(&chunk.entries, self.room);
        }
    }

    fn for_each(&self, since_ms: u64, mut each: impl FnMut(&Entry<'_>)) {
        self.older.chunks.for_each(since_ms, &mut each);
        self.latest.for_each(since_ms, &mut each);
    }
}

/// Copying it to a node that has skipped part of the log.
impl RouteHistory {
    /// All of it, for [`RouteHistory::from_pieces`].
    pub fn into_pieces(mut self) -> Vec<Bytes> {
        let frame = postcard::to_stdvec(&self).expect("plain values serialise");
        let chunks = self.sealed_mut().map(std::mem::take);
        [frame.into()].into_iter().chain(chunks).collect()
    }

    /// None if some are missing.
    pub fn from_pieces(pieces: Vec<Bytes>) -> Option<RouteHistory> {
        let mut pieces = pieces.into_iter();
        let mut history: RouteHistory = postcard::from_bytes(&pieces.next()?).ok()?;
        for chunk in history.sealed_mut() {
            *chunk = pieces.next()?;
        }
        Some(history)
    }

    fn sealed_mut(&mut self) -> impl Iterator<Item = &mut Bytes> {
        (self.older.chunks.sealed_mut()).chain(self.latest.sealed_mut())
    }

    /// Becomes what another node's `copy` would be by now. Returns false, and changes nothing, if that reaches
    /// no further back, or if this one lacks some of what has come since.
    pub(crate) fn adopt(&mut self, mut copy: RouteHistory) -> bool {
        let copied = copy.followed;
        if copy.skipped >= self.skipped || copied < self.skipped.max(self.thinned) {
            return false;
        }
        copy.limit(self.room.latest_bytes + self.room.older_bytes);
        self.latest.for_each(0, &mut |entry| {
            if entry.occasion.index > copied {
                copy.push(entry.occasion, |out| out.extend_from_slice(entry.bytes));
            }
        });
        if self.followed > copied {
            (copy.followed, copy.last_ms) = (self.followed, self.last_ms);
            copy.first_ms = copy.first_ms.or(self.first_ms);
        }
        *self = copy;
        true
    }
}
