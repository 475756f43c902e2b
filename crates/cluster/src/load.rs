//! What routes take of a node's memory, in the parts that can move.

use std::iter::Sum;
use std::ops::Add;

use ids::{ShardId, SlotId};
use serde::{Deserialize, Serialize};

/// Some of a node's share for routes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RouteBytes {
    /// All of it.
    pub bytes: u64,
    /// The part that is oversized attributes.
    pub oversized_bytes: u64,
    /// What slow readers have yet to read, which is no part of that. It has a limit of its own.
    pub unread_bytes: u64,
}

impl RouteBytes {
    /// Whether a node with so much room can hold this. Oversized attributes may take half of what the
    /// other routes leave, and from seven eighths on peers are closed for adding routes, however few.
    pub fn fits(self, room_bytes: u64) -> bool {
        let ordinary_bytes = self.bytes.saturating_sub(self.oversized_bytes);
        ordinary_bytes <= room_bytes / 8 * 7
            && self.oversized_bytes <= (room_bytes - ordinary_bytes) / 2
    }

    /// Whether such a node also keeps its slow readers. They may take an eighth, and half of what
    /// ordinary routes then leave, unless oversized attributes have that.
    pub fn fits_unread(self, room_bytes: u64) -> bool {
        let ordinary_bytes = self.bytes.saturating_sub(self.oversized_bytes);
        let left_bytes = (room_bytes / 8 * 7).saturating_sub(ordinary_bytes);
        let more_bytes = (left_bytes / 2).min(left_bytes.saturating_sub(self.oversized_bytes));
        self.unread_bytes <= room_bytes / 8 + more_bytes
    }

    /// A fraction of it.
    pub fn scaled(self, times: usize, over: usize) -> RouteBytes {
        let scale = |bytes: u64| (u128::from(bytes) * times as u128 / over.max(1) as u128) as u64;
        RouteBytes {
            bytes: scale(self.bytes),
            oversized_bytes: scale(self.oversized_bytes),
            unread_bytes: scale(self.unread_bytes),
        }
    }

    pub(crate) fn distance(self, other: RouteBytes) -> u64 {
        (self.bytes.abs_diff(other.bytes))
            .max(self.oversized_bytes.abs_diff(other.oversized_bytes))
            .max(self.unread_bytes.abs_diff(other.unread_bytes))
    }
}

impl Add for RouteBytes {
    type Output = RouteBytes;

    fn add(self, other: RouteBytes) -> RouteBytes {
        RouteBytes {
            bytes: self.bytes.saturating_add(other.bytes),
            oversized_bytes: self.oversized_bytes.saturating_add(other.oversized_bytes),
            unread_bytes: self.unread_bytes.saturating_add(other.unread_bytes),
        }
    }
}

impl Sum for RouteBytes {
    fn sum<I: Iterator<Item = RouteBytes>>(all: I) -> RouteBytes {
        all.fold(RouteBytes::default(), Add::add)
    }
}

/// A worker's account of its memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// All but the slots and the shards.
    pub node: NodeLoad,
    /// Each slot that it owns, with what one copy takes.
    pub slots: Vec<(SlotId, RouteBytes)>,
    /// How many established sessions each of those has.
    pub sessions: Vec<(SlotId, u32)>,
    /// Each shard that it owns, or none if it cannot say just now.
    pub shards: Vec<(ShardId, RouteBytes)>,
}

/// The part of a [`Load`] that the log keeps by node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeLoad {
    /// The share of its budget that is for routes.
    pub room_bytes: u64,
    /// The Loc-RIB, which every node has.
    pub loc_rib: RouteBytes,
}
