//! Copies that never finish.
//!
//! An owner waits for its joiners, and a node sends and receives only a few copies at a time, so a
//! copy that hangs would hold up others for ever. It is dropped, and the plan then begins it anew.
//! It may only have been slow, as on a narrow link during a flood, so each try gets twice the time.

use std::collections::BTreeMap;
use std::time::Duration;

use ids::{MapVersion, NodeId, SlotId};

use crate::map::{Holder, Slot};
use crate::raft::state::{Move, Step};
use crate::timing::clock::Moment;

/// Far longer than a slot with several full tables takes on a link that has room.
const FIRST_TRY: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct Joins {
    map_version: MapVersion,
    /// When this leader first saw each joiner, and how long it has.
    begun: BTreeMap<(SlotId, Holder), (Moment, Duration)>,
    /// How long the copies that were dropped will have next time.
    next_try: BTreeMap<(SlotId, NodeId), Duration>,
}

impl Joins {
    /// The move that drops a joiner which has had its time.
    pub(super) fn overdue(
        &mut self,
        version: MapVersion,
        slots: &[Slot],
        now: Moment,
    ) -> Option<Move> {
        if self.map_version != version {
            self.map_version = version;
            let before = std::mem::take(&mut self.begun);
            for (slot, number) in slots.iter().zip(0..) {
                for key in slot.joiners.iter().map(|&joiner| (SlotId(number), joiner)) {
                    let begun = before.get(&key).copied().unwrap_or_else(|| {
                        let allowed = self.next_try.remove(&(key.0, key.1.node));
                        (now, allowed.unwrap_or(FIRST_TRY))
                    });
                    self.begun.insert(key, begun);
                }
            }
        }
        let mut joins = self.begun.iter();
        let (&(slot, joiner), &(_, allowed)) = joins.find(|(_, it)| now.since(it.0) >= it.1)?;
        self.next_try.insert((slot, joiner.node), 2 * allowed);
        tracing::warn!(
            partition = slot.0,
            "a copy does not finish, and is begun again"
        );
        Some(Move::Slot {
            slot,
            epoch: slots[usize::from(slot.0)].epoch,
            step: Step::Drop,
            node: joiner.node,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_that_is_only_slow_ends_and_the_next_has_the_usual_time() {
        let mut slot = Slot {
            born: Default::default(),
            owner: NodeId(1),
            epoch: Default::default(),
            standbys: Vec::new(),
            joiners: Vec::new(),
            lagging: None,
            reserves: Vec::new(),
            content: Default::default(),
            content_since: Default::default(),
        };
        let (mut joins, mut now) = (Joins::default(), Moment::default());
        let mut version = MapVersion::default();
        // The second in which a copy that needs ten minutes is dropped.
        let mut copy = || {
            version.0 += 1;
            let (node, since) = (NodeId(2), version.index());
            slot.joiners = vec![Holder { node, since }];
            (0..600).find(|_| {
                now = now + Duration::from_secs(1);
                // The leader asks again until its move has been committed.
                let mut ask = || joins.overdue(version, std::slice::from_ref(&slot), now);
                ask().and_then(|_| ask()).is_some()
            })
        };
        let dropped = [(); 5].map(|()| copy());
        assert_eq!(dropped, [Some(120), Some(240), Some(480), None, Some(120)]);
    }
}
