//! A copy of some routes, which leaves the thread that owns them to be read at leisure (I10).
//!
//! It has the lowest keys that were asked for, as many as fit, and says where it stops. A hundred
//! thousand routes can share one long attribute set, so each set is copied once, and an excerpt is
//! bounded both in routes and in bytes.

use std::{collections::BTreeMap, ops::Range};

use bgp::{Format, Key, Payload, Reader, with_format};
use bytes::Bytes;
use hashbrown::HashMap;
use ids::ShardId;
use serde::{Deserialize, Serialize};

use crate::{Decided, Source, secret::SecretHash, shard_of};

/// Which keys to copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Keys {
    /// This one alone.
    One(Key),
    /// The lowest of these shards that lie above this one.
    After(Range<u16>, Option<Key>),
}

impl Keys {
    /// The shards that hold them.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        let numbers = match self {
            Keys::One(key) => {
                let ShardId(shard) = shard_of(key.clone());
                shard..shard + 1
            }
            Keys::After(shards, _) => shards.clone(),
        };
        numbers.map(ShardId)
    }
}

/// Which keys to copy, and how much. The paths of one key are never parted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Window {
    /// The keys.
    pub keys: Keys,
    /// Only a single key has more routes than this.
    pub most_routes: usize,
    /// Likewise for the bytes of its attribute sets or decisions.
    pub most_bytes: usize,
    /// Not even a single key has more bytes than this.
    pub most_bytes_of_a_key: usize,
}

/// What an NLRI has besides its key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nlri {
    /// As [`Payload::write`] writes it.
    pub payload: Vec<u8>,
    /// Its whole length on the wire, without a path id.
    pub(crate) len: u16,
}

impl Nlri {
    #[inline]
    pub(crate) fn new<F: Format>(key: &F::Key, payload: F::Payload) -> Nlri {
        let mut bytes = Vec::new();
        payload.write(&mut bytes);
        Nlri {
            payload: bytes,
            len: F::wire_len(key, payload) as u16,
        }
    }

    /// Equal for those that fit the same UPDATEs and the same sessions.
    pub fn shape(&self) -> u32 {
        u32::from(self.len) << 8 | self.payload.len() as u32
    }

    /// Whether a peer of this dialect can read it, if it is that of `key`.
    pub(super) fn suits(&self, key: &Key, dialect: &bgp::Dialect) -> bool {
        self.payload.is_empty()
            || with_format!(key.family(), F => {
                let payload = <F as Format>::Payload::read(&mut Reader::new(&self.payload));
                (key.of::<F>().zip(payload)).is_some_and(|(key, payload)| F::suits(&key, payload, dialect))
            })
    }

    /// Its MPLS labels, if it is that of `key`.
    pub fn labels(&self, key: &Key) -> Vec<u32> {
        with_format!(key.family(), F => {
            let payload = <F as Format>::Payload::read(&mut Reader::new(&self.payload));
            (key.of::<F>().zip(payload)).map_or_else(Vec::new, |(key, payload)| F::labels(&key, payload))
        })
    }

    /// Its other fields as text, if it is that of `key`.
    pub fn fields(&self, key: &Key) -> Option<String> {
        with_format!(key.family(), F => {
            let payload = <F as Format>::Payload::read(&mut Reader::new(&self.payload));
            (key.of::<F>().zip(payload)).and_then(|(key, payload)| F::fields(&key, payload))
        })
    }
}

impl Decided {
    /// That of its best path.
    pub fn nlri(&self) -> Nlri {
        with_format!(self.key.family(), F => {
            let best = self.choice::<<F as Format>::Payload>().best_from(config::LocationId::OWN);
            (self.key.of::<F>().zip(best)).map_or_else(Nlri::default, |(key, (_, payload))| Nlri::new::<F>(&key, payload))
        })
    }
}

/// One route of an excerpt.
#[derive(Debug, Serialize, Deserialize)]
pub struct Row {
    /// Where it leads.
    pub key: Key,
    /// The id that its peer gave it with ADD-PATH, or 0.
    pub path_id: u32,
    /// The rest of its NLRI.
    pub nlri: Nlri,
    /// The number of its attribute set or decision, below [`Excerpt::set_count`]. A set has one source.
    pub set: u32,
    /// It is long-lived stale (RFC 9494), which its attributes as received do not show.
    lacks_stale_mark: bool,
}

/// Routes in no order, and the attribute sets or decisions that they share.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Excerpt {
    /// The routes.
    pub rows: Vec<Row>,
    /// For each set, the offset of its source, and where its bytes end.
    sets: Vec<(u32, u32)>,
    bytes: Bytes,
    /// None if it is from the Loc-RIB, whose decisions name their own.
    sources: Vec<Source>,
    /// The last key that it covers, if the window has more.
    pub cut_at: Option<Key>,
    /// The lowest key, if its paths take more than any excerpt may. It then has no routes.
    pub too_long: Option<Key>,
}

impl Excerpt {
    /// How many attribute sets or decisions it has.
    pub fn set_count(&self) -> usize {
        self.sets.len()
    }

    /// What those take together.
    pub fn set_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// A route's attribute set as it was received, or in the Loc-RIB its decision.
    pub fn bytes(&self, row: &Row) -> &[u8] {
        let end = |set: u32| self.sets[set as usize].1 as usize;
        &self.bytes[row.set.checked_sub(1).map_or(0, end)..end(row.set)]
    }

    /// The session over which a route of an Adj-RIB-In came.
    pub fn source(&self, row: &Row) -> &Source {
        &self.sources[self.source_number(row)]
    }

    pub(super) fn source_number(&self, row: &Row) -> usize {
        self.sets[row.set as usize].0 as usize
    }

    pub(super) fn sources(&self) -> &[Source] {
        &self.sources
    }

    /// The routes of Adj-RIBs-In as the shards are fed them: those that are long-lived stale have
    /// LLGR_STALE, or are left out for their NO_LLGR.
    pub fn with_stale_marks(mut self) -> Excerpt {
        if !self.rows.iter().any(|it| it.lacks_stale_mark) {
            return self;
        }
        let (mut rows, mut bytes) = (std::mem::take(&mut self.rows), self.bytes.to_vec());
        let mut marked_sets = BTreeMap::new();
        rows.retain_mut(|row| {
            if !std::mem::take(&mut row.lacks_stale_mark) {
                return true;
            }
            let marked = *marked_sets.entry(row.set).or_insert_with(|| {
                bytes.extend(crate::stale_mark::marked(self.bytes(row))?);
                (self.sets).push((self.source_number(row) as u32, bytes.len() as u32));
                Some(self.sets.len() as u32 - 1)
            });
            marked.map(|set| row.set = set).is_some()
        });
        Excerpt {
            rows,
            bytes: bytes.into(),
            ..self
        }
    }

    /// A route of the Loc-RIB.
    pub fn decided(&self, row: &Row) -> Decided {
        Decided::copied(row, self.bytes(row))
    }
}

/// Collects an [`Excerpt`] from tables that it borrows.
pub struct Picker<'a> {
    window: Window,
    /// It takes only keys of these buckets.
    buckets: u64,
    /// Keys above this have been given up.
    cut_at: Option<Key>,
    /// Until the end, `set` is the offset of the route's source.
    found: Vec<(Row, &'a [u8])>,
    sources: Vec<Source>,
    /// That of the routes which are offered now, until one of them is taken.
    next_source: Option<Source>,
    /// When so many have been found, the higher keys are given up.
    full_at: usize,
}

impl<'a> Picker<'a> {
    /// It has nothing yet.
    pub fn new(window: Window) -> Picker<'a> {
        Picker::of_buckets(window, u64::MAX)
    }

    /// The same, for only some [buckets](crate::change_log::bucket_of).
    pub fn of_buckets(window: Window, buckets: u64) -> Picker<'a> {
        Picker {
            buckets,
            full_at: 2 * window.most_routes,
            window,
            cut_at: None,
            found: Vec::new(),
            sources: Vec::new(),
            next_source: None,
        }
    }

    pub(crate) fn keys(&self) -> Keys {
        self.window.keys.clone()
    }

    /// Says whose routes follow.
    pub(crate) fn begin_source(&mut self, source: Source) {
        self.next_source = Some(source);
    }

    /// `set` is asked only for a route that is wanted. One that is shared must be the same slice each time.
    #[inline]
    pub(crate) fn offer<F: Format>(
        &mut self,
        route: (F::Key, u32, F::Payload),
        set: impl FnOnce() -> Option<&'a [u8]>,
    ) where
        Key: From<F::Key>,
    {
        self.offer_received::<F>(route, || Some((set()?, false)));
    }

    /// The same, and `set` also says whether the route is long-lived stale.
    #[inline]
    pub(crate) fn offer_received<F: Format>(
        &mut self,
        (key, path_id, payload): (F::Key, u32, F::Payload),
        set: impl FnOnce() -> Option<(&'a [u8], bool)>,
    ) where
        Key: From<F::Key>,
    {
        let named = Key::from(key.clone());
        let is_wanted = match &self.window.keys {
            Keys::One(only) => named == *only,
            Keys::After(_, after) => Some(&named) > after.as_ref(),
        } && self.cut_at.as_ref().is_none_or(|last| named <= *last)
            && (self.buckets == u64::MAX
                || self.buckets & crate::change_log::bucket_of(&named) != 0);
        let Some((set, lacks_stale_mark)) = is_wanted.then(set).flatten() else {
            return;
        };
        self.sources.extend(self.next_source.take());
        let row = Row {
            key: named,
            path_id,
            nlri: Nlri::new::<F>(&key, payload),
            set: self.sources.len().saturating_sub(1) as u32,
            lacks_stale_mark,
        };
        self.found.push((row, set));
        if self.found.len() >= self.full_at {
            self.keep_lowest(self.window.most_routes);
            self.full_at = 2 * self.window.most_routes.max(self.found.len());
        }
    }

    /// Gives up all keys but those of the lowest so many routes, or the very lowest. Returns whether there were any.
    fn keep_lowest(&mut self, count: usize) -> bool {
        let before = self.found.len();
        if before <= count {
            return false;
        }
        let (lower, (first_beyond, _), _) =
            (self.found).select_nth_unstable_by(count, |a, b| a.0.key.cmp(&b.0.key));
        let keys = lower.iter().map(|(row, _)| &row.key);
        let last = keys.filter(|&key| *key < first_beyond.key).max();
        let last = last.unwrap_or(&first_beyond.key).clone();
        self.found.retain(|(row, _)| row.key <= last);
        if self.found.len() < before {
            self.cut_at = Some(last);
        }
        self.found.len() < before
    }

    /// Copies what it has found, or the lowest keys of it.
    pub fn finish(mut self) -> Excerpt {
        self.keep_lowest(self.window.most_routes);
        let mut most_bytes = self.window.most_bytes;
        loop {
            if let Some((numbers, sets, bytes)) = self.copy_sets(most_bytes) {
                let numbered = self.found.into_iter().zip(numbers);
                return Excerpt {
                    rows: Vec::from_iter(numbered.map(|((row, _), set)| Row { set, ..row })),
                    sets,
                    bytes: bytes.into(),
                    sources: self.sources,
                    cut_at: self.cut_at,
                    too_long: None,
                };
            }
            if self.keep_lowest(self.found.len() / 2) {
                continue;
            }
            if most_bytes >= self.window.most_bytes_of_a_key {
                return Excerpt {
                    too_long: Some(self.found[0].0.key.clone()),
                    ..Excerpt::default()
                };
            }
            most_bytes = self.window.most_bytes_of_a_key;
        }
    }

    /// The number of each route's set, and the sets, if they fit.
    #[expect(clippy::type_complexity)]
    fn copy_sets(&self, most_bytes: usize) -> Option<(Vec<u32>, Vec<(u32, u32)>, Vec<u8>)> {
        let mut known = HashMap::with_capacity_and_hasher(self.found.len(), SecretHash);
        let (mut numbers, mut distinct, mut end) = (Vec::new(), Vec::new(), 0);
        for &(ref row, set) in &self.found {
            numbers.push(*known.entry(set.as_ptr().addr()).or_insert_with(|| {
                end += set.len();
                distinct.push(((row.set, end as u32), set));
                distinct.len() as u32 - 1
            }));
            (end <= most_bytes).then_some(())?;
        }
        let (sets, bytes): (_, Vec<_>) = distinct.into_iter().unzip();
        Some((numbers, sets, bytes.concat()))
    }
}

#[cfg(test)]
mod tests {
    use bgp::{Ipv4, Ipv4Prefix};

    use super::*;

    fn window(after: Option<Key>) -> Window {
        Window {
            keys: Keys::After(0..1, after),
            most_routes: 4096,
            most_bytes: 1 << 20,
            most_bytes_of_a_key: 2 << 20,
        }
    }

    #[test]
    fn a_reader_gets_every_path_once_in_pieces_that_are_short_in_routes_and_in_bytes() {
        for (count, set_bytes) in [(30_000_u32, 8), (300, 60_000)] {
            let sets = vec![vec![7; set_bytes]; count as usize];
            let key = |n: u32| Ipv4Prefix::masked((n / 3).wrapping_mul(0x9e37_79b9), 32);
            let (mut after, mut seen) = (None, Vec::new());
            loop {
                let mut picker = Picker::new(window(after));
                for n in 0..count {
                    picker.offer::<Ipv4>((key(n), n, ()), || Some(&sets[n as usize]));
                }
                let excerpt = picker.finish();
                assert!(excerpt.rows.len() <= 4096 && excerpt.bytes.len() <= 1 << 20);
                assert_eq!(excerpt.bytes(&excerpt.rows[0]), sets[0]);
                seen.extend(excerpt.rows.iter().map(|row| row.path_id));
                after = excerpt.cut_at;
                if after.is_none() {
                    break;
                }
            }
            seen.sort();
            assert_eq!(seen, Vec::from_iter(0..count));
        }
    }

    #[test]
    fn the_paths_of_one_key_are_copied_whole_or_not_at_all() {
        for (count, rows) in [(30, 30), (40, 0)] {
            let (sets, key) = (vec![vec![7; 60_000]; count], Ipv4Prefix::masked(0, 0));
            let mut picker = Picker::new(window(None));
            (sets.iter()).for_each(|set| picker.offer::<Ipv4>((key, 0, ()), || Some(set)));
            let excerpt = picker.finish();
            assert_eq!(excerpt.rows.len(), rows);
            assert_eq!(excerpt.too_long.is_some(), rows == 0);
        }
    }
}
