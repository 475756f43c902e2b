//! What a shard's owner chose for a prefix.
//!
//! A decision is a set of paths, the best first. It is written once, by the node that proposes it,
//! and then stored by all nodes as it is. So whatever can be done once is done there: the
//! attributes are already reflected, and the hash that every table needs comes with them.
//!
//! The bytes are that hash, then for each path its id, its source's role and address, and its
//! attributes with their length.

use std::net::IpAddr;

use bgp::Reader;
use config::Role;
use xxhash_rust::xxh3::xxh3_64;

use crate::Malformed;

const HASH_LEN: usize = 8;

/// One path of a decision.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Path<'a> {
    /// Tells it from the prefix's other paths.
    pub id: u32,
    /// The peer that announced it.
    pub source: IpAddr,
    /// That peer's role.
    pub role: Role,
    /// A canonical attribute set, in the form that is sent to iBGP peers.
    pub attrs: &'a [u8],
}

impl<'a> Path<'a> {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.id.to_be_bytes());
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
    fn read(reader: &mut Reader<'a>) -> Option<Path<'a>> {
        let id = reader.u32()?;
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
            id,
            source,
            role,
            attrs,
        })
    }
}

/// The paths chosen for a prefix. Equal decisions have equal bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decision<'a>(&'a [u8]);

impl<'a> Decision<'a> {
    /// Looks at what [`Decision::bytes`] gave. A path that is damaged reads as absent.
    #[inline]
    pub fn from_bytes(bytes: &'a [u8]) -> Result<Decision<'a>, Malformed> {
        (bytes.len() >= HASH_LEN)
            .then_some(Decision(bytes))
            .ok_or(Malformed)
    }

    /// All of it, to store or send.
    #[inline]
    pub fn bytes(self) -> &'a [u8] {
        self.0
    }

    /// A hash of its paths, the same on every node.
    #[inline]
    pub fn hash(self) -> u64 {
        self.0.first_chunk().copied().map_or(0, u64::from_be_bytes)
    }

    /// Its paths, the best first.
    #[inline]
    pub fn paths(self) -> impl Iterator<Item = Path<'a>> {
        let mut reader = Reader::new(&self.0[HASH_LEN..]);
        std::iter::from_fn(move || Path::read(&mut reader))
    }

    /// The best path.
    #[inline]
    pub fn best(self) -> Option<Path<'a>> {
        self.paths().next()
    }
}

/// Makes decisions, one after another in the same buffer.
#[derive(Default)]
pub struct DecisionWriter(Vec<u8>);

impl DecisionWriter {
    /// The decision for `paths`, of which the first is the best.
    pub fn write<'p>(&mut self, paths: impl IntoIterator<Item = Path<'p>>) -> Decision<'_> {
        self.0.clear();
        self.0.resize(HASH_LEN, 0);
        paths.into_iter().for_each(|path| path.write(&mut self.0));
        let (hash, paths) = self.0.split_at_mut(HASH_LEN);
        hash.copy_from_slice(&xxh3_64(paths).to_be_bytes());
        Decision(&self.0)
    }
}
