//! A journal order as it travels between nodes.

use bytes::Bytes;
use cluster::{Epoch, SlotId};
use rib::Chunk;

/// What one copy of a slot tells another, with the chunks of output that it refers to.
#[derive(Clone)]
pub(crate) struct EncodedOrder {
    pub(crate) slot: SlotId,
    pub(crate) epoch: Epoch,
    pub(crate) body: Bytes,
    pub(crate) chunks: Vec<Chunk>,
}
