//! The outcome of the decision process for one route: its best path, and any others that are sent.
//!
//! A decision is written once, by the shard's owner, and then stored by all nodes as it is. So its
//! attributes are already reflected, and it comes with its hash. A shard remembers its last decision
//! only by that hash, which is therefore keyed with a secret: a peer that could make two collide
//! could keep a dead route alive.
//!
//! Most decisions are *single*: one path, the same for every peer. The others are *ranked*, for
//! ADD-PATH and optimal route reflection. They hold each path once, and then [`lists`] that rank
//! some of them for each location.
//!
//! A single decision has no payload in it, so that routes which differ only in their labels share
//! it. The two together are a [`Choice`]. A ranked one has each path's payload after that path.
//!
//! The policy version is filled in when a decision is proposed. It is no part of the hash, so a
//! decision that a new policy leaves as it was is not proposed again.
//!
//! ```text
//! single: | hash | 0          | version | path |
//! ranked: | hash | highest id | version | length | (path, length, payload) ... | lists |
//! path:   | role | address | length | attributes |
//! ```

mod lists;

use std::net::IpAddr;

use bgp::{Payload, Reader};
use config::{LocationId, Role};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use smallvec::SmallVec;

use self::lists::{List, ListWriter};
use crate::Malformed;

const HASH_LEN: usize = 8;
const VERSION_AT: usize = HASH_LEN + 1;
const HEADER_LEN: usize = VERSION_AT + 4;
const SINGLE: u8 = 0;
/// Beside the highest id, if some location has another best path. If not, most peers need none of the lists.
const BESTS_DIFFER: u8 = 0x80;

/// The bits of a decision's hash by which a shard's review sorts its changes. A ranked decision takes them from its
/// best path, so prefixes with one best path still share UPDATEs, whatever their other paths are.
const RANK_BITS: u64 = !0 << 48;

/// Counts the changes of the configuration.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct PolicyVersion(pub u32);

impl PolicyVersion {
    const PROVISIONAL: u32 = 1 << 31;

    /// What a decision is labelled with instead, if it is provisional.
    pub(crate) fn provisional(self) -> PolicyVersion {
        PolicyVersion(self.0 | Self::PROVISIONAL)
    }
}

/// One path of a decision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Path<'a> {
    /// The peer that announced it.
    pub source: IpAddr,
    /// That peer's role.
    pub role: Role,
    /// A canonical attribute set, in the form that is sent to iBGP peers.
    pub attrs: &'a [u8],
}

impl<'a> Path<'a> {
    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        out.push(match self.role {
            Role::Client => 0,
            Role::NonClient => 1,
            Role::Ebgp => 2,
        });
        match self.source {
            IpAddr::V4(address) => out.extend([4].into_iter().chain(address.octets())),
            IpAddr::V6(address) => out.extend([16].into_iter().chain(address.octets())),
        }
        out.extend_from_slice(&(self.attrs.len() as u32).to_be_bytes());
        out.extend_from_slice(self.attrs);
    }

    #[inline]
    fn read(bytes: &'a [u8]) -> Option<Path<'a>> {
        Path::take(&mut Reader::new(bytes))
    }

    #[inline]
    fn take(reader: &mut Reader<'a>) -> Option<Path<'a>> {
        let role = match reader.u8()? {
            0 => Role::Client,
            1 => Role::NonClient,
            2 => Role::Ebgp,
            _ => return None,
        };
        let source = match reader.u8()? {
            4 => IpAddr::from(reader.array::<4>()?),
            16 => IpAddr::from(reader.array::<16>()?),
            _ => return None,
        };
        let len = reader.u32()?;
        let attrs = reader.bytes(len as usize)?;
        Some(Path {
            source,
            role,
            attrs,
        })
    }
}

/// The paths chosen for a route. Equal decisions have equal bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decision<'a>(&'a [u8]);

impl<'a> Decision<'a> {
    /// Looks at what [`Decision::bytes`] gave. A path that is damaged reads as absent.
    #[inline]
    pub fn from_bytes(bytes: &'a [u8]) -> Result<Decision<'a>, Malformed> {
        (bytes.len() >= HEADER_LEN)
            .then_some(Decision(bytes))
            .ok_or(Malformed)
    }

    /// All of it, to store or send.
    #[inline]
    pub fn bytes(self) -> &'a [u8] {
        self.0
    }

    /// A hash of its paths, the same on every node of a generation.
    #[inline]
    pub fn hash(self) -> u64 {
        self.0.first_chunk().copied().map_or(0, u64::from_be_bytes)
    }

    /// The policy version under which it was proposed.
    #[inline]
    pub fn version(self) -> PolicyVersion {
        PolicyVersion(self.label().0 & !PolicyVersion::PROVISIONAL)
    }

    /// It was made without the path of a session that is newer than its version. So it never passes
    /// the withdraw barrier, and is proposed again once its shard has been read.
    #[inline]
    pub(crate) fn is_provisional(self) -> bool {
        self.label() != self.version()
    }

    /// Its version field, which says both.
    #[inline]
    pub(crate) fn label(self) -> PolicyVersion {
        let bytes = self.0[VERSION_AT..].first_chunk().copied();
        PolicyVersion(bytes.map_or(0, u32::from_be_bytes))
    }

    /// Its bytes before the version field, and its bytes after it.
    #[inline]
    pub(crate) fn around_version(self) -> [&'a [u8]; 2] {
        [&self.0[..VERSION_AT], &self.0[HEADER_LEN..]]
    }

    /// Whether it is one path with id 1, for every location.
    #[inline]
    pub(crate) fn is_single(self) -> bool {
        self.0[HASH_LEN] == SINGLE
    }

    /// The highest path id that a ranked decision may use. Zero for a single decision.
    #[inline]
    pub(crate) fn highest_id(self) -> u8 {
        self.0[HASH_LEN] & !BESTS_DIFFER
    }

    /// The best path from the reflector's own location.
    #[inline]
    pub fn best(self) -> Option<Path<'a>> {
        let skipped = if self.is_single() { 0 } else { 4 };
        Path::read(self.0.get(HEADER_LEN + skipped..)?)
    }

    /// The paths chosen for a location, the best first, each with its path id.
    #[inline]
    pub fn ranking(self, location: LocationId) -> impl Iterator<Item = (u8, Path<'a>)> {
        self.ranking_in_place(Some(location))
            .map(|(id, path, _)| (id, path))
    }

    /// The same, with the bytes that follow each path. With no location it has only the best path, as number 1.
    #[inline]
    fn ranking_in_place(
        self,
        location: Option<LocationId>,
    ) -> impl Iterator<Item = (u8, Path<'a>, Reader<'a>)> {
        let (paths, list) = match (self.is_single(), location) {
            (true, _) => (&self.0[HEADER_LEN..], List::ONLY_THE_FIRST),
            (false, None) => (
                self.0.get(HEADER_LEN + 4..).unwrap_or_default(),
                List::ONLY_THE_FIRST,
            ),
            (false, Some(location)) => self.list(location).unwrap_or_default(),
        };
        list.filter_map(move |(id, offset)| {
            let mut reader = Reader::new(paths.get(offset..)?);
            Some((id, Path::take(&mut reader)?, reader))
        })
    }

    /// The path with the longest attributes, for whichever location it was chosen.
    #[inline]
    pub(crate) fn longest(self) -> Option<Path<'a>> {
        let longest = self.ranked_paths().max_by_key(|path| path.attrs.len());
        longest.or_else(|| self.best())
    }

    /// Each path of a ranked decision once, for whichever location it was chosen.
    #[inline]
    pub(crate) fn ranked_paths(self) -> impl Iterator<Item = Path<'a>> {
        let mut reader = Reader::new(self.parts().map_or(&[][..], |(paths, _)| paths));
        std::iter::from_fn(move || {
            let (path, payload_len) = (Path::take(&mut reader)?, reader.u8()?);
            reader.bytes(payload_len.into()).map(|_| path)
        })
    }

    /// Every path in it, the best first.
    pub(crate) fn paths(self) -> impl Iterator<Item = Path<'a>> {
        let single = self.is_single().then(|| self.best()).flatten();
        single.into_iter().chain(self.ranked_paths())
    }

    /// Reads the cache lines before its last, in which a long decision has its lists.
    #[inline]
    pub(crate) fn touch_lists(self) -> u8 {
        let lines = self.0.iter().rev().step_by(64).skip(1);
        lines
            .take(if self.0.len() > 256 { 5 } else { 0 })
            .fold(0, |all, byte| all ^ byte)
    }

    /// Equal for locations that have the same list.
    pub(crate) fn list_of(self, location: LocationId) -> usize {
        self.list(location).map_or(0, |it| it.1.address())
    }

    /// The paths of a ranked decision, and its list for a location.
    #[inline]
    fn list(self, location: LocationId) -> Option<(&'a [u8], List<'a>)> {
        let (paths, lists) = self.parts()?;
        Some((paths, List::find(lists, location)?))
    }

    /// The paths of a ranked decision, and its lists.
    #[inline]
    fn parts(self) -> Option<(&'a [u8], &'a [u8])> {
        let (len, rest) = self.0[HEADER_LEN..].split_first_chunk()?;
        (!self.is_single()).then(|| rest.split_at_checked(u32::from_be_bytes(*len) as usize))?
    }
}

/// A decision with the payload that belongs to it for one route.
#[derive(Clone, Copy)]
pub(crate) struct Choice<'a, P> {
    pub(crate) decision: Decision<'a>,
    /// The payload of a single decision's path. A ranked decision holds its payloads itself.
    pub(crate) payload: P,
}

impl<'a, P: Payload> Choice<'a, P> {
    /// For a decision that needs no payload beside it.
    pub(crate) fn of(decision: Decision<'a>) -> Self {
        let payload = P::WITHDRAWN;
        Choice { decision, payload }
    }

    /// The paths chosen for a location, the best first, each with its path id and its payload.
    #[inline]
    pub(crate) fn ranking(self, location: LocationId) -> impl Iterator<Item = (u8, Path<'a>, P)> {
        self.ranking_for(location, true)
    }

    /// Whether locations can differ in their best path, or in their ranking if that `is_whole`.
    #[inline]
    pub(crate) fn varies(self, is_whole: bool) -> bool {
        is_whole && !self.decision.is_single() || self.decision.0[HASH_LEN] & BESTS_DIFFER != 0
    }

    /// A location's ranking. Unless it `is_whole`, it may end after the best path, and give that any id.
    #[inline]
    pub(crate) fn ranking_for(
        self,
        location: LocationId,
        is_whole: bool,
    ) -> impl Iterator<Item = (u8, Path<'a>, P)> {
        let needs_list = self.varies(is_whole);
        let paths = self
            .decision
            .ranking_in_place(needs_list.then_some(location));
        paths.filter_map(
            move |(id, path, mut rest)| match self.decision.is_single() {
                true => Some((id, path, self.payload)),
                false => Some((id, path, rest.u8().and_then(|_| P::read(&mut rest))?)),
            },
        )
    }

    pub(crate) fn best_from(self, location: LocationId) -> Option<(Path<'a>, P)> {
        self.ranking(location)
            .next()
            .map(|(_, path, payload)| (path, payload))
    }
}

/// A path in a ranking that is to be written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Pick {
    /// Its path id, from one.
    pub(crate) id: u8,
    /// The caller's small number for the path, by which a path in two rankings is written once.
    pub(crate) path: usize,
}

pub(crate) type Picks = SmallVec<[Pick; 2]>;

/// What was chosen for some locations.
#[derive(Clone, Debug)]
pub(crate) struct Ranking {
    pub(crate) locations: SmallVec<[LocationId; 16]>,
    /// The best first.
    pub(crate) picks: Picks,
}

#[cfg(test)]
impl Ranking {
    pub(crate) fn of(location: LocationId, picks: Vec<Pick>) -> Ranking {
        let (locations, picks) = (SmallVec::from_elem(location, 1), picks.into());
        Ranking { locations, picks }
    }
}

/// Makes decisions, one after another in the same buffer.
#[derive(Default)]
pub struct DecisionWriter {
    hasher: SipHasher13,
    out: Vec<u8>,
    /// The offset of each path that has been written.
    written: Vec<Option<u32>>,
    lists: ListWriter,
}

impl DecisionWriter {
    /// All who write decisions for one table must have the same `secret`.
    pub fn new(secret: u64) -> DecisionWriter {
        DecisionWriter {
            hasher: SipHasher13::new_with_keys(secret, 0),
            ..DecisionWriter::default()
        }
    }

    /// Starts afresh after a bug.
    pub(crate) fn renew(&mut self, bug: &guard::Bug) {
        bug.renew(&mut self.out);
        bug.renew(&mut self.written);
        bug.renew(&mut self.lists);
    }

    /// The decision for one path.
    pub fn single(&mut self, path: Path<'_>) -> Decision<'_> {
        self.out.clear();
        self.out.resize(HEADER_LEN, SINGLE);
        path.write(&mut self.out);
        self.seal(self.hasher.hash(&self.out[HEADER_LEN..]))
    }

    /// The decision that gives each location its ranking. The first is the reflector's own, which is
    /// also what a location gets that has none. No two are equal, and no id is over 127.
    pub(crate) fn ranked<'p, P: Payload>(
        &mut self,
        rankings: &[Ranking],
        path: impl Fn(usize) -> (Path<'p>, P),
    ) -> Choice<'_, P> {
        let own = &rankings[0];
        // A location is left out if its ranking is shorter only because fewer paths were asked for.
        let others = || (rankings.iter()).filter(|other| !own.picks.starts_with(&other.picks));
        if let ([Pick { id: 1, path: only }], None) = (&own.picks[..], others().next()) {
            let (path, payload) = path(*only);
            let decision = self.single(path);
            return Choice { decision, payload };
        }
        let picks = || [own].into_iter().chain(others()).flat_map(|r| &r.picks);
        self.out.clear();
        self.out.resize(HASH_LEN, 0);
        self.out.extend(picks().map(|pick| pick.id).max());
        if others()
            .any(|it| it.picks.first().map(|it| it.path) != own.picks.first().map(|it| it.path))
        {
            self.out[HASH_LEN] |= BESTS_DIFFER;
        }
        self.out.resize(HEADER_LEN, 0);
        let best_hash = self.write_paths(picks(), path);
        self.lists.clear();
        let listed = |pick: &Pick| {
            let offset = self.written[pick.path].expect("every path has been written");
            (pick.id, offset)
        };
        self.lists.add(&[], own.picks.iter().map(listed));
        for Ranking { locations, picks } in others() {
            self.lists.add(locations, picks.iter().map(listed));
        }
        self.lists.write(&mut self.out);
        let hash = self.hasher.hash(&self.out[HASH_LEN..]);
        Choice::of(self.seal(best_hash & RANK_BITS | hash & !RANK_BITS))
    }

    /// The last decision again. `payload` is that of its best path.
    pub(crate) fn last<P: Payload>(&self, payload: P) -> Choice<'_, P> {
        match Decision(&self.out) {
            decision if decision.is_single() => Choice { decision, payload },
            decision => Choice::of(decision),
        }
    }

    /// Writes each path once, and returns the hash that the first would have alone.
    fn write_paths<'a, 'p, P: Payload>(
        &mut self,
        picks: impl Iterator<Item = &'a Pick>,
        path: impl Fn(usize) -> (Path<'p>, P),
    ) -> u64 {
        self.out.extend([0; 4]);
        self.written.clear();
        let (start, mut first_hash) = (self.out.len(), None);
        for pick in picks {
            self.written
                .resize(self.written.len().max(pick.path + 1), None);
            if self.written[pick.path].is_none() {
                // Together the paths can take megabytes, which must not pass for a loop that allocates.
                guard::progress();
                self.written[pick.path] = Some((self.out.len() - start) as u32);
                let (path, payload) = path(pick.path);
                path.write(&mut self.out);
                first_hash.get_or_insert_with(|| self.hasher.hash(&self.out[start..]));
                let length_at = self.out.len();
                self.out.push(0);
                payload.write(&mut self.out);
                self.out[length_at] = (self.out.len() - length_at - 1) as u8;
            }
        }
        let len = (self.out.len() - start) as u32;
        self.out[start - 4..start].copy_from_slice(&len.to_be_bytes());
        first_hash.unwrap_or(0)
    }

    fn seal(&mut self, hash: u64) -> Decision<'_> {
        self.out[..HASH_LEN].copy_from_slice(&hash.to_be_bytes());
        Decision(&self.out)
    }
}
