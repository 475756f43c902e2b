//! What a change of [`ClusterMode`](crate::ClusterMode) does to the rest of the state.

use ids::{LogIndex, SlotId};

use super::State;
use crate::{Attempt, ClusterModeStep, Map, Refusal, Restart};

impl State {
    pub(super) fn change_cluster_mode(
        &mut self,
        map: &mut Map,
        (attempt, step): (Attempt, ClusterModeStep),
        index: LogIndex,
    ) -> Result<(), Refusal> {
        let current = map.settings_version;
        if matches!(step, ClusterModeStep::Pause { settings_version, .. } if settings_version != current)
        {
            return Err(Refusal::Conflict { current });
        }
        let overtaken =
            || Refusal::Unsafe("the pause is over, or another upgrade has begun".into());
        map.cluster_mode = (map.cluster_mode)
            .after(attempt, &step, &mut map.last_offer)
            .ok_or_else(overtaken)?;
        match step {
            ClusterModeStep::Follow {
                bfd_key,
                settings_version,
                ..
            } => {
                (map.bfd_key, map.settings_version) = (bfd_key, current.max(settings_version));
                // Its peers' tables will be whole before it says a word.
                map.restart.end();
                self.drop_sessions(map, index);
            }
            // A change that is on its way would be confirmed, and reach no peer.
            ClusterModeStep::Release(_) => map.settings_version += 1,
            ClusterModeStep::Force => {
                map.restart = Restart::begin(map.restart.number.wrapping_add(1));
                self.drop_sessions(map, index);
            }
            ClusterModeStep::Forget | ClusterModeStep::Abandon => self.drop_sessions(map, index),
            _ => {}
        }
        // Peers wait for a confirmation, and the release has a stamp already.
        if step.is_saved() && step != ClusterModeStep::Confirm {
            self.stamp = self.stamp.edited();
        }
        Ok(())
    }

    pub(super) fn drop_sessions(&mut self, map: &mut Map, index: LogIndex) {
        self.lost.extend((0..).map(SlotId).take(map.slots.len()));
        self.replace_lost(map, index);
    }
}

/// Only the owner that has sealed a slot knows of that, and the other cluster has copied the rest.
pub(super) fn end_pause_if_moved(old: &Map, map: &mut Map) {
    let has_moved = || (old.slots.iter().zip(&map.slots)).any(|(was, is)| was.epoch != is.epoch);
    if map.cluster_mode.pause().is_some()
        && (has_moved() || old.settings_version != map.settings_version)
    {
        map.cluster_mode.interrupt();
    }
}
