//! An entry: the changes of best path that one batch has made in one family.
//!
//! ```text
//! entry: | head | path ... | row ... |
//! path:  | number of its peer | length | attributes |
//! row:   | causes, and the offset of the new path plus one | number of the old path's peer | NLRI |
//! ```
//!
//! The head counts the changes by peer, so that a flood can be forgotten without reading its rows.

use std::net::IpAddr;

use bgp::{Family, Format, Key, Reader, with_format};
use foldhash::fast::RandomState;
use hashbrown::HashMap;
use ids::LogIndex;
use serde::{Deserialize, Serialize};

use super::Causes;
use crate::routes::read_counted;

const NO_PEER: u16 = u16::MAX;
const HINTS: usize = 1024;

/// What all changes of an entry share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Occasion {
    /// The family of their routes.
    pub family: Family,
    /// Their place in the log.
    pub index: LogIndex,
    /// Milliseconds since 1970, by the clock of the node that decided.
    pub time_ms: u64,
    /// How many earlier changes of the same route have been merged into this one.
    pub merged: u32,
}

/// A peer, and how many of an entry's changes count against it.
pub(super) type Tally = (IpAddr, u32);

/// A path that has been written.
#[derive(Clone, Copy)]
pub(crate) struct Written {
    offset: u32,
    peer: u16,
}

#[derive(Clone, Default)]
pub(crate) struct EntryWriter {
    peers: Vec<Tally>,
    numbers: HashMap<IpAddr, u16, RandomState>,
    /// The likely number of a peer, by the end of its address. That saves hashing it.
    hints: Vec<u16>,
    paths: Vec<u8>,
    rows: Vec<u8>,
}

impl EntryWriter {
    #[inline]
    fn number_of(&mut self, peer: IpAddr) -> u16 {
        let place = match peer {
            IpAddr::V4(address) => address.to_bits() as usize % HINTS,
            IpAddr::V6(address) => address.to_bits() as usize % HINTS,
        };
        let is_right = |hint: &&u16| {
            self.peers
                .get(usize::from(**hint))
                .is_some_and(|it| it.0 == peer)
        };
        if let Some(&number) = self.hints.get(place).filter(is_right) {
            return number;
        }
        self.hints.resize(HINTS, 0);
        self.hints[place] = self.look_up(peer);
        self.hints[place]
    }

    #[cold]
    fn look_up(&mut self, peer: IpAddr) -> u16 {
        *self.numbers.entry(peer).or_insert_with(|| {
            assert!(self.peers.len() < NO_PEER.into(), "no batch is so long");
            self.peers.push((peer, 0));
            self.peers.len() as u16 - 1
        })
    }

    #[inline]
    pub(crate) fn path(&mut self, source: IpAddr, attrs: &[u8]) -> Written {
        let (offset, peer) = (self.paths.len() as u32, self.number_of(source));
        self.paths.extend_from_slice(&peer.to_be_bytes());
        (self.paths).extend_from_slice(&(attrs.len() as u32).to_be_bytes());
        self.paths.extend_from_slice(attrs);
        Written { offset, peer }
    }

    /// The caller appends the NLRI to what this returns.
    #[inline]
    pub(crate) fn row(
        &mut self,
        old: Option<IpAddr>,
        new: Option<Written>,
        causes: Causes,
    ) -> &mut Vec<u8> {
        let old = old.map(|peer| self.number_of(peer));
        if let Some(peer) = causes.blame(old, new.map(|it| it.peer)) {
            self.peers[usize::from(peer)].1 += 1;
        }
        let path = new.map_or(0, |it| it.offset + 1) << Causes::BITS | u32::from(causes.bits());
        let ([a, b, c, d], [e, f]) = (path.to_be_bytes(), old.unwrap_or(NO_PEER).to_be_bytes());
        self.rows.extend_from_slice(&[a, b, c, d, e, f]);
        &mut self.rows
    }

    pub(super) fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// About how long the entry would be.
    pub(super) fn bytes(&self) -> usize {
        let head_bytes = usize::from(!self.is_empty()) * 16 + 6 * self.peers.len();
        head_bytes + self.paths.len() + self.rows.len()
    }

    /// Appends the entry, and starts the next.
    pub(super) fn finish(&mut self, occasion: Occasion, out: &mut Vec<u8>) {
        let head = (occasion, self.paths.len(), self.rows.len(), &self.peers);
        *out = postcard::to_extend(&head, std::mem::take(out)).expect("plain values serialise");
        out.extend_from_slice(&self.paths);
        out.extend_from_slice(&self.rows);
        self.clear();
    }

    pub(super) fn clear(&mut self) {
        self.peers.clear();
        self.numbers.clear();
        self.paths.clear();
        self.rows.clear();
    }
}

pub(super) struct Entry<'a> {
    pub(super) occasion: Occasion,
    pub(super) peers: &'a [Tally],
    /// All of it, with its head.
    pub(super) bytes: &'a [u8],
    paths: &'a [u8],
    rows: &'a [u8],
}

/// One change of a route's best path, as it is stored.
pub(super) struct Row<'a> {
    pub(super) key: Key,
    pub(super) nlri: &'a [u8],
    pub(super) causes: Causes,
    pub(super) old: Option<IpAddr>,
    pub(super) new: Option<(IpAddr, &'a [u8])>,
}

impl Row<'_> {
    pub(super) fn peer(&self) -> IpAddr {
        let peer = self.causes.blame(self.old, self.new.map(|it| it.0));
        peer.expect("a change has an old or a new path")
    }
}

/// Reads entries that lie one after another.
pub(super) fn for_each_entry(mut bytes: &[u8], mut each: impl FnMut(&Entry<'_>)) {
    let mut peers = Vec::new();
    while !bytes.is_empty() {
        let entry = Entry::read(bytes, &mut peers).expect("nodes speak one version");
        bytes = &bytes[entry.bytes.len()..];
        each(&entry);
    }
}

impl<'a> Entry<'a> {
    fn read(bytes: &'a [u8], peers: &'a mut Vec<Tally>) -> Option<Entry<'a>> {
        let ((occasion, paths_len, rows_len, count), mut rest) =
            postcard::take_from_bytes::<(_, _, _, usize)>(bytes).ok()?;
        peers.clear();
        for _ in 0..count {
            let tally;
            (tally, rest) = postcard::take_from_bytes(rest).ok()?;
            peers.push(tally);
        }
        let mut reader = Reader::new(rest);
        Some(Entry {
            occasion,
            peers,
            paths: reader.bytes(paths_len)?,
            rows: reader.bytes(rows_len)?,
            bytes: &bytes[..bytes.len() - reader.rest().len()],
        })
    }

    /// Reads the rows whose keys are `wanted`.
    #[inline]
    pub(super) fn for_each_row(
        &self,
        mut wanted: impl FnMut(&Key) -> bool,
        mut each: impl FnMut(Row<'a>),
    ) {
        let mut reader = Reader::new(self.rows);
        with_format!(self.occasion.family, F => while !reader.is_empty() {
            let read = self.read_row::<F>(&mut reader, &mut wanted, &mut each);
            read.expect("nodes speak one version");
        });
    }

    #[inline]
    fn read_row<F: Format>(
        &self,
        reader: &mut Reader<'a>,
        wanted: &mut impl FnMut(&Key) -> bool,
        each: &mut impl FnMut(Row<'a>),
    ) -> Option<()> {
        let (path, old, rest) = (reader.u32()?, reader.u16()?, reader.rest());
        let key = F::read(reader)?.0.into();
        if wanted(&key) {
            let peer = |number: u16| Some(self.peers.get(usize::from(number))?.0);
            let new = (path >> Causes::BITS).checked_sub(1).and_then(|offset| {
                let mut path = Reader::new(self.paths.get(offset as usize..)?);
                peer(path.u16()?).zip(read_counted(&mut path).ok())
            });
            each(Row {
                key,
                nlri: &rest[..rest.len() - reader.rest().len()],
                causes: Causes::from_bits(path),
                old: peer(old),
                new,
            });
        }
        Some(())
    }
}
