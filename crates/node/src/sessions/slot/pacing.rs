//! A group's two parts in [pacing](crate::pacing): it sends markers behind its sessions' routes, and
//! it says how much of the Loc-RIB it has sent.
//!
//! Only lag that is our own counts. A peer that reads slowly, is far away or has asked for a whole
//! table gets merged changes later, and slows nobody's input (I11).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use cluster::{LogIndex, SlotId};
use rib::SessionId;

use super::Slots;
use super::owner::Stage;
use crate::clock::TICK;
use crate::pacing::{Marker, Passed};

/// A session that is so many ticks behind has dropped out of the shared passes, and is not waited for.
const STRAGGLER_TICKS: u32 = 5;

#[derive(Default)]
pub(super) struct Pacing {
    last: Marker,
    /// The round trip to the farthest node.
    distance: Duration,
    /// The sessions whose credit waits for each marker.
    out: VecDeque<(Marker, SlotId, SessionId)>,
    /// The indexes that markers wait for, and those that they have waited for lately.
    awaited: VecDeque<LogIndex>,
    lately: VecDeque<(Instant, LogIndex)>,
    /// Those who have not been sent this much are stragglers.
    floor: LogIndex,
    /// Something may have been sent, or is newly awaited, since all sessions were last looked at.
    pub(super) has_news: bool,
}

impl Slots {
    /// Sends one marker for all the sessions that have parsed enough since their last.
    pub(super) fn send_marker(&mut self, now: Instant) {
        let Pacing {
            last,
            out,
            distance,
            ..
        } = &mut self.pacing;
        let marker = last.next();
        for owner in self
            .owned
            .ready_mut()
            .filter(|it| it.stage == Stage::Serving)
        {
            let slot = owner.id();
            for session in owner.sessions.ready_mut() {
                session.set_distance(*distance);
                if session.take_marker(marker, now) {
                    out.push_back((marker, slot, session.replica.id));
                    *last = marker;
                }
            }
        }
        if *last == marker {
            self.feeder.send_marker(marker);
        }
    }

    pub(crate) fn set_distance(&mut self, distance: Duration) {
        self.pacing.distance = distance;
    }

    pub(crate) fn handle_passed(&mut self, passed: Passed, now: Instant) {
        while let Some((_, slot, id)) = self.pacing.out.pop_front_if(|it| it.0 <= passed.marker) {
            if let Some(session) = self
                .owned
                .get_mut(slot)
                .and_then(|it| it.sessions.by_id(id))
            {
                session.handle_passed(passed, now);
            }
        }
    }

    pub(crate) fn await_export(&mut self, index: LogIndex, now: Instant) {
        self.pacing.has_news = true;
        self.pacing.awaited.push_back(index);
        self.pacing.lately.push_back((now, index));
    }

    /// The newest awaited index that has been sent, if that is news. A quarter of the sessions may
    /// lack it, so that one slow standby does not set the pace.
    pub(crate) fn poll_exported(&mut self, now: Instant) -> Option<LogIndex> {
        let Pacing { lately, floor, .. } = &mut self.pacing;
        while let Some((_, index)) = lately.pop_front_if(|it| it.0 + TICK * STRAGGLER_TICKS <= now)
        {
            *floor = index;
        }
        let floor = *floor;
        let has_sent = std::mem::take(&mut self.output.has_exported);
        (std::mem::take(&mut self.pacing.has_news) || has_sent).then_some(())?;
        self.pacing.awaited.front()?;
        let sent = self.sessions().filter_map(|session| session.exported());
        let mut sent = Vec::from_iter(sent.filter(|&index| index >= floor));
        let quarter = sent.len() / 4;
        let most = (!sent.is_empty()).then(|| *sent.select_nth_unstable(quarter).1);
        let is_sent = |index: &mut LogIndex| most.is_none_or(|most| *index <= most);
        std::iter::from_fn(|| self.pacing.awaited.pop_front_if(is_sent)).last()
    }
}
