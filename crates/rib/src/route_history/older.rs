//! What is kept of the changes that are no longer among the latest.
//!
//! They pass a token bucket whose rate would take a day to fill the room, so no flood pushes out last night.
//! In one minute a peer may use as much as is then left in the bucket. That cuts off the noisiest peers first.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::IpAddr;

use bgp::Key;
use foldhash::fast::RandomState;
use ids::LogIndex;
use serde::{Deserialize, Serialize};

use super::Room;
use super::chunks::Chunks;
use super::entry::{Entry, EntryWriter, Occasion, Row, Written, for_each_entry};

const MINUTE_MS: u64 = 60_000;
const KEPT_MINUTES: usize = 24 * 60;
/// A time that lies further back comes from a clock that has been set, and not from one that is a little behind.
const MOST_SKEW_MINUTES: u64 = 60;
/// Half of it holds the end of a peer with 50,000 routes.
const BUCKET_BYTES: usize = 2 << 20;
/// Once an eighth of the bucket is spent, a route's further changes in one minute and chunk are merged into each peer's last.
const MOST_REPEATS: u32 = 32;
const NAMED_PEERS: usize = 8;

impl Room {
    fn forgotten_minutes(self) -> usize {
        (self.older_bytes / 4 / Forgotten::BYTES).min(2 * KEPT_MINUTES)
    }

    fn kept_bytes(self) -> usize {
        self.older_bytes - self.forgotten_minutes() * Forgotten::BYTES
    }

    fn bucket_bytes(self) -> usize {
        BUCKET_BYTES.min(self.older_bytes / 8)
    }
}

/// Changes that have been forgotten.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forgotten {
    /// The time of the first.
    pub from_ms: u64,
    /// The time of the last.
    pub until_ms: u64,
    /// How many they were.
    pub changes: u64,
    /// The peers that had the most of them, in that order, each with how many.
    pub peers: Vec<(IpAddr, u64)>,
}

impl Forgotten {
    const BYTES: usize = size_of::<Forgotten>() + NAMED_PEERS * size_of::<(IpAddr, u64)>();

    fn naming(self, peers: impl IntoIterator<Item = (IpAddr, u64)>) -> Forgotten {
        let mut peers = Vec::from_iter(peers.into_iter().filter(|it| it.1 > 0));
        peers.sort_unstable_by_key(|&(peer, changes)| (std::cmp::Reverse(changes), peer));
        peers.truncate(NAMED_PEERS);
        peers.shrink_to_fit();
        Forgotten { peers, ..self }
    }

    /// Joins those that are less than a minute apart.
    pub fn joined(all: impl IntoIterator<Item = Forgotten>) -> Vec<Forgotten> {
        let all = Vec::from_iter(all);
        let runs = all.chunk_by(|a, b| b.from_ms.abs_diff(a.until_ms) < MINUTE_MS);
        let join = |run: &[Forgotten]| {
            let (mut whole, mut peers) = (Forgotten::default(), BTreeMap::new());
            for part in run {
                whole.add(part.from_ms, part.until_ms, part.changes);
                for &(peer, changes) in &part.peers {
                    *peers.entry(peer).or_default() += changes;
                }
            }
            whole.naming(peers)
        };
        runs.map(join).collect()
    }

    fn add(&mut self, from_ms: u64, until_ms: u64, changes: u64) {
        if self.changes == 0 || from_ms < self.from_ms {
            self.from_ms = from_ms;
        }
        self.until_ms = self.until_ms.max(until_ms);
        self.changes += changes;
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Older {
    pub(super) chunks: Chunks,
    /// Up to this time changes may be missing that nothing tells of.
    pub(super) trimmed_ms: Option<u64>,
    /// One for each earlier minute that has lost any.
    forgotten: VecDeque<Forgotten>,
    /// What has been taken from the bucket, and has not flowed back.
    spent_bytes: usize,
    minute: Minute,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Minute {
    number: u64,
    forgotten: Forgotten,
    peers: HashMap<IpAddr, Usage, RandomState>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Usage {
    kept_bytes: usize,
    forgotten: u64,
}

impl Minute {
    fn forgotten(&self) -> Option<Forgotten> {
        let peers = self.peers.iter().map(|(&peer, it)| (peer, it.forgotten));
        (self.forgotten.changes > 0).then(|| self.forgotten.clone().naming(peers))
    }
}

/// What thinning one chunk needs for a while.
#[derive(Default)]
struct Scratch {
    writer: EntryWriter,
    /// The paths of the entry that is being written, by their place in the one that is being read.
    paths: HashMap<usize, Written, RandomState>,
    kept_peers: Vec<IpAddr>,
    repeats: HashMap<Key, u32, RandomState>,
    /// Each peer's last change of each route that has had too many, as an entry.
    merged: BTreeMap<(Key, IpAddr), (Occasion, Vec<u8>)>,
}

impl Scratch {
    fn write(writer: &mut EntryWriter, row: &Row<'_>, path: Option<Written>) {
        (writer.row(row.old, path, row.causes)).extend_from_slice(row.nlri);
    }
}

impl Older {
    /// Keeps as much of some entries as the bucket allows, and counts the rest. Returns the index of the last.
    pub(super) fn take_in(&mut self, entries: &[u8], room: Room) -> LogIndex {
        let (scratch, mut last) = (&mut Scratch::default(), LogIndex(0));
        for_each_entry(entries, |entry| {
            last = entry.occasion.index;
            let (minute, current) = (entry.occasion.time_ms / MINUTE_MS, self.minute.number);
            if minute > current || minute + MOST_SKEW_MINUTES < current {
                self.keep_merged(scratch, room);
                self.begin_minute(minute, room);
            }
            self.choose_peers(entry, &mut scratch.kept_peers, room);
            if !scratch.kept_peers.is_empty() {
                self.keep_rows(entry, scratch, room);
            }
        });
        self.keep_merged(scratch, room);
        self.trim(room);
        last
    }

    fn begin_minute(&mut self, number: u64, room: Room) {
        let passed = number.saturating_sub(self.minute.number) as usize;
        let slack_bytes = room.bucket_bytes() + 2 * room.chunk_bytes;
        let rate_bytes = (room.kept_bytes() - slack_bytes) / KEPT_MINUTES;
        self.spent_bytes = (self.spent_bytes).saturating_sub(passed.saturating_mul(rate_bytes));
        self.forgotten.extend(self.minute.forgotten());
        self.minute = Minute {
            number,
            ..Minute::default()
        };
    }

    fn choose_peers(&mut self, entry: &Entry<'_>, kept: &mut Vec<IpAddr>, room: Room) {
        let mut left_bytes = room.bucket_bytes().saturating_sub(self.spent_bytes);
        let rows: usize = entry.peers.iter().map(|it| it.1 as usize).sum();
        let (row_bytes, time_ms) = (entry.bytes.len().div_ceil(rows), entry.occasion.time_ms);
        kept.clear();
        for &(peer, changes) in entry.peers.iter().filter(|it| it.1 > 0) {
            let usage = self.minute.peers.entry(peer).or_default();
            let bytes = row_bytes * changes as usize;
            if usage.kept_bytes + 2 * bytes <= left_bytes {
                left_bytes -= bytes;
                kept.push(peer);
            } else {
                usage.forgotten += u64::from(changes);
                (self.minute.forgotten).add(time_ms, time_ms, changes.into());
            }
        }
        kept.sort_unstable();
    }

    fn keep_rows(&mut self, entry: &Entry<'_>, scratch: &mut Scratch, room: Room) {
        let writer = &mut scratch.writer;
        let keep = |row: Row<'_>| {
            if scratch.kept_peers.binary_search(&row.peer()).is_err() {
                return;
            }
            let repeats = scratch.repeats.entry(row.key.clone()).or_default();
            *repeats += u32::from(self.spent_bytes > room.bucket_bytes() / 8);
            if *repeats > MOST_REPEATS {
                let name = (row.key.clone(), row.peer());
                let merged = scratch.merged.get(&name).map_or(0, |it| it.0.merged + 1);
                let (mut alone, mut bytes) = (EntryWriter::default(), Vec::new());
                let path = row.new.map(|(peer, attrs)| alone.path(peer, attrs));
                Scratch::write(&mut alone, &row, path);
                let occasion = Occasion {
                    merged,
                    ..entry.occasion
                };
                alone.finish(occasion, &mut bytes);
                scratch.merged.insert(name, (occasion, bytes));
                return;
            }
            let before = writer.bytes();
            let path = row.new.map(|(peer, attrs)| {
                let known = scratch.paths.entry(attrs.as_ptr().addr());
                *known.or_insert_with(|| writer.path(peer, attrs))
            });
            Scratch::write(writer, &row, path);
            self.charge(row.peer(), writer.bytes() - before);
        };
        entry.for_each_row(|_| true, keep);
        scratch.paths.clear();
        if !writer.is_empty() {
            let write = |out: &mut Vec<u8>| writer.finish(entry.occasion, out);
            (self.chunks).push(entry.occasion.time_ms, room.chunk_bytes, write);
        }
    }

    fn keep_merged(&mut self, scratch: &mut Scratch, room: Room) {
        scratch.repeats.clear();
        for ((_, peer), (occasion, bytes)) in std::mem::take(&mut scratch.merged) {
            self.charge(peer, bytes.len());
            (self.chunks).push(occasion.time_ms, room.chunk_bytes, |out| out.extend(bytes));
        }
    }

    fn charge(&mut self, peer: IpAddr, bytes: usize) {
        self.minute.peers.entry(peer).or_default().kept_bytes += bytes;
        self.spent_bytes += bytes;
    }

    pub(super) fn trim(&mut self, room: Room) {
        while let Some(chunk) = self.chunks.pop_beyond(room.kept_bytes()) {
            self.trimmed_ms = self.trimmed_ms.max(Some(chunk.last_ms));
        }
        let most = room.forgotten_minutes();
        for dropped in (self.forgotten).drain(..self.forgotten.len().saturating_sub(most)) {
            self.trimmed_ms = self.trimmed_ms.max(Some(dropped.until_ms));
        }
    }

    pub(super) fn forgotten(&self) -> impl Iterator<Item = Forgotten> {
        (self.forgotten.iter().cloned()).chain(self.minute.forgotten())
    }

    pub(super) fn bytes(&self) -> usize {
        self.chunks.bytes() + self.forgotten.len() * Forgotten::BYTES
    }
}
