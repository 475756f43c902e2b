//! The BGP-LS routes, for the node that computes IGP costs. It reads them in pieces, and has the changes
//! recorded that come meanwhile.

use bgp::{Family::LinkState, Key, Opaque, Reader};

use super::{Decided, LocRib};
use crate::excerpt::{Excerpt, Picker, Window};

/// The changed routes in order, each with its new decision unless it was withdrawn.
pub type LinkStateChanges = Vec<(Key, Option<Decided>)>;

pub(super) struct Recording {
    changes: LinkStateChanges,
    room_bytes: usize,
}

impl LocRib {
    /// Copies the BGP-LS decisions that are in `window`.
    pub fn link_state(&self, window: Window) -> Excerpt {
        let (shards, mut picker) = (window.keys.shards(), Picker::new(window));
        for (key, choice) in shards.flat_map(|it| self.tables.of::<Opaque>(LinkState).shard(it)) {
            picker.offer::<Opaque>((key.clone(), 0, choice.payload), || {
                Some(choice.decision.bytes())
            });
        }
        picker.finish()
    }

    /// Ends a recording, and returns it unless it outgrew its room. Begins another if it is given room.
    pub fn record_link_state(&mut self, room_bytes: Option<usize>) -> Option<LinkStateChanges> {
        let next = room_bytes.map(|room_bytes| Recording {
            changes: Vec::new(),
            room_bytes,
        });
        Some(std::mem::replace(&mut self.recording, next)?.changes)
    }

    /// Follows one part of a batch of BGP-LS decisions.
    #[cold]
    pub(super) fn record(&self, mut recording: Recording, part: &[u8]) -> Option<Recording> {
        for change in crate::batch::read::<Opaque>(Reader::new(part), &|_| true)?.changes {
            let mut bytes = size_of::<(Key, Decided)>() + 2 * change.key.bytes().len();
            let key = Key::from(change.key);
            let decided = self.decided_for(&key);
            bytes += decided.as_ref().map_or(0, |it| it.decision().bytes().len());
            recording.room_bytes = recording.room_bytes.checked_sub(bytes)?;
            recording.changes.push((key, decided));
        }
        Some(recording)
    }
}
