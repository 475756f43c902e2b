//! News of a session's end that overtakes the feed.
//!
//! A node that reads shards is sent whole tables, and each channel to it can be some tenths of a second
//! behind by itself. It must not fall back on the paths of a session that ended that long ago. So an
//! end also goes beside the channel, if that has a backlog. It may be lost, as the channel brings it too.

use bytes::Bytes;
use cluster::SlotId;
use rib::SessionId;
use serde::{Deserialize, Serialize};

use crate::mesh::FRAME_TAG;

/// Sets it apart from the frames of channels and from table copies, which share its lane.
const END_TAG: u8 = FRAME_TAG + 2;

/// The end has committed, so it is true whoever owns the slot by now.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct EarlyEnd {
    pub(crate) slot: SlotId,
    pub(crate) session: SessionId,
}

impl EarlyEnd {
    pub(crate) fn encode(self) -> Bytes {
        let encoded = postcard::to_stdvec(&(END_TAG, self));
        encoded.expect("plain values always serialise").into()
    }

    pub(crate) fn decode(frame: &[u8]) -> Option<EarlyEnd> {
        postcard::from_bytes(frame.strip_prefix(&[END_TAG])?).ok()
    }
}
