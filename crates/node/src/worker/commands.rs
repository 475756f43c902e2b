//! The little that an operator does to a thread's sessions directly. All else goes through the cluster log.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use bgp::Notification;
use rib::LogIndex;

use super::Worker;
use crate::clock::WallClock;
use crate::sessions::partition::{Clearing, Slots};

impl Worker {
    /// Tells the worker the time since 1970. It only dates sessions and decisions; nothing else depends on it.
    pub fn set_wall_clock(&mut self, unix_time: Duration, now: Instant) {
        if let Some(deciding) = &mut self.deciding {
            deciding.stage.wall_clock = WallClock::new(unix_time, now);
        }
        if let Some(group) = &mut self.sessions {
            group.stage.wall_clock = WallClock::new(unix_time, now);
        }
    }

    /// Takes the [ages](Self::ages) that other nodes know. Returns false if it is not in that generation yet.
    pub fn learn_ages(
        &mut self,
        generation: u64,
        ages: &[(LogIndex, Duration)],
        now: Instant,
    ) -> bool {
        let Some(group) = self.sessions.as_mut().map(|it| &mut it.stage) else {
            return true;
        };
        let is_in_it = (group.slots()).is_some_and(|it| it.view.map.generation == generation);
        if is_in_it {
            group.recorder.learn_ages(ages, now);
        }
        is_in_it
    }

    /// Gives it the peers that an earlier process has saved, for whose tables a restart waits.
    pub fn remember_peers(&mut self, peers: Vec<IpAddr>) {
        if let Some(deciding) = &mut self.deciding {
            deciding.stage.deferral().known.load(peers);
        }
    }

    /// Those that the next process should be given, if they have changed.
    pub fn poll_known_peers(&mut self) -> Option<Vec<IpAddr>> {
        self.deciding
            .as_mut()?
            .stage
            .deferral()
            .known
            .poll_changed()
    }

    /// These are on this node's disk. From the first call on, new sources wait until they are among them.
    pub fn note_saved_peers(&mut self, peers: Vec<IpAddr>) {
        if let Some(deciding) = &mut self.deciding {
            deciding.stage.deferral().known.handle_saved(peers);
        }
    }

    /// Counts sessions that have ended with no owner left to see it.
    pub fn count_lost_sessions(&mut self, count: u64) {
        self.bus.events.lost_sessions += count;
    }

    /// Proposes to end every connection with `peer` with a Cease and a `message`, and to lift its
    /// hold-down. None if this thread does not own its slot.
    pub fn clear(&mut self, peer: IpAddr, message: &str) -> Option<Clearing> {
        self.slots_mut()?.clear(peer, message)
    }

    /// Whether every copy of the slot has that.
    pub fn is_cleared(&mut self, clearing: &Clearing) -> bool {
        self.slots_mut().is_some_and(|it| it.is_cleared(clearing))
    }

    /// Ends every connection with a Cease and a `message`, and begins no more in this generation.
    pub fn shut_down(&mut self, message: &str) {
        if let Some(slots) = self.slots_mut() {
            slots.is_stopping = true;
            (slots.sessions_mut())
                .for_each(|it| it.fsm.notify(&Notification::shutdown(message), None));
        }
    }

    /// Whether [`Self::shut_down`] has been called.
    pub fn is_shut_down(&self) -> bool {
        (self.sessions.as_ref().and_then(|it| it.stage.slots())).is_some_and(|it| it.is_stopping)
    }

    /// Whether [`Self::reset_all`] has yet to be called, and would find any.
    pub fn awaits_resets(&mut self) -> bool {
        (self.sessions.as_mut()).is_some_and(|it| it.touch().awaits_resets())
    }

    /// Resets the connections that [`Self::shut_down`] could not end, and returns whether there were any.
    /// This needs no lease, so the process must exit next. If it `is_apart` from the majority, it spares
    /// those that a KEEPALIVE from other nodes would not put out of its reach.
    pub fn reset_all(&mut self, is_apart: bool, now: Instant) -> bool {
        (self.sessions.as_mut()).is_some_and(|it| it.touch().reset_all(is_apart, now))
    }

    fn slots_mut(&mut self) -> Option<&mut Slots> {
        self.sessions.as_mut()?.touch().slots_mut()
    }
}
