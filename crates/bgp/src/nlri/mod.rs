//! What each family's routes look like: their key, their payload and their next hop.
//!
//! The *key* says which route it is. The *payload* is whatever else the NLRI carries, such as a
//! label. A new payload is a change to the route, and a withdrawal is matched by its key alone.
//!
//! Code that handles routes is generic over a [`Format`], so a route of one family cannot reach
//! the table of another. Between stages, routes travel in wire form as [`WireRoute`]s.

mod key;
mod next_hop;
mod unicast;
mod vpn;
mod wire;

use std::{fmt, hash::Hash};

use serde::{Serialize, de::DeserializeOwned};

pub use self::{
    key::{BadKey, Key},
    next_hop::NextHop,
    unicast::{Ipv4, Ipv4Prefix, Ipv6, Ipv6Prefix, Nlri, write_announcements, write_withdrawals},
    vpn::{Label, RouteDistinguisher, VpnPrefix, Vpnv4},
    wire::{RouteBuffer, WireRoute, WireRoutes},
};
use crate::{Family, Prefix, Reader};

/// The NLRI of one family. It is implemented by an empty type that is named after the family.
pub trait Format: Copy + Default + Ord + Hash + fmt::Debug + Send + Sync + 'static {
    /// The family.
    const FAMILY: Family;

    /// Says which route it is. It may be of any length, but must be cheap to clone.
    type Key: Clone
        + Default
        + Ord
        + Hash
        + fmt::Debug
        + fmt::Display
        + Serialize
        + DeserializeOwned
        + Send
        + Sync;

    /// The rest of the NLRI, or `()` if there is none.
    type Payload: Payload;

    /// The form of the next hop in MP_REACH_NLRI.
    type NextHop: NextHop;

    /// Reads one NLRI, without its path id. `None` if it is malformed.
    fn read(reader: &mut Reader<'_>) -> Option<(Self::Key, Self::Payload)>;

    /// Appends one NLRI, without its path id.
    fn write(key: &Self::Key, payload: Self::Payload, out: &mut Vec<u8>);

    /// How many bytes [`Format::write`] appends.
    fn wire_len(key: &Self::Key, payload: Self::Payload) -> usize;

    /// The memory that a key takes outside its own type. Its peer is charged for that.
    fn heap_bytes(key: &Self::Key) -> usize;

    /// The IP prefix that a policy's prefix conditions are matched against, if the key has one.
    fn prefix(key: &Self::Key) -> Option<Prefix>;
}

/// The part of an NLRI that is not its key. Each path has its own, beside the attributes that it
/// shares with other paths.
pub trait Payload: Copy + Default + Eq + Hash + fmt::Debug + Send + Sync {
    /// What is written in its place in a withdrawal.
    const WITHDRAWN: Self;

    /// What is written in its place in an announcement.
    #[inline]
    fn announced(self) -> Self {
        self
    }

    /// Reads what [`Payload::write`] wrote.
    fn read(reader: &mut Reader<'_>) -> Option<Self>;

    /// Appends it by itself, in at most 255 bytes.
    fn write(self, out: &mut Vec<u8>);

    /// Its MPLS labels, to show to an operator.
    fn labels(self) -> Vec<u32>;
}

impl Payload for () {
    const WITHDRAWN: () = ();

    #[inline]
    fn read(_: &mut Reader<'_>) -> Option<()> {
        Some(())
    }

    #[inline]
    fn write(self, _: &mut Vec<u8>) {}

    fn labels(self) -> Vec<u32> {
        Vec::new()
    }
}

/// One NLRI of a known family.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route<F: Format> {
    /// Which route it is.
    pub key: F::Key,
    /// Its labels or the like. In a withdrawal it means nothing.
    pub payload: F::Payload,
    /// Tells a peer's paths to one key apart (RFC 7911). Zero without ADD-PATH.
    pub path_id: u32,
}

impl<F: Format> Route<F> {
    /// A route as a withdrawal names it.
    #[inline]
    pub fn named(key: F::Key, path_id: u32) -> Route<F> {
        Route {
            key,
            payload: F::Payload::WITHDRAWN,
            path_id,
        }
    }

    /// Its length on the wire, without the path id.
    #[inline]
    pub fn wire_len(&self) -> usize {
        F::wire_len(&self.key, self.payload)
    }

    /// Its wire form, which is written over `buffer`.
    #[inline]
    pub fn to_wire<'a>(&self, buffer: &'a mut Vec<u8>) -> WireRoute<'a> {
        buffer.clear();
        F::write(&self.key, self.payload, buffer);
        WireRoute {
            family: F::FAMILY,
            path_id: self.path_id,
            nlri: buffer,
        }
    }
}
