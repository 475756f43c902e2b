//! What has lately happened to the peers of one thread, for `stratus events`.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Instant;

use super::reports::{Effect, RecentEvents, SessionEvent, Severity};

const EVENTS: usize = 8192;

const INCIDENTS: usize = 256;

#[derive(Default)]
pub(crate) struct EventLog {
    pub(crate) contained_bugs: u64,
    pub(crate) lost_sessions: u64,
    events: VecDeque<SessionEvent>,
    event_count: u64,
    /// The last bugs that were made events.
    incidents: VecDeque<(Instant, IpAddr, guard::Stage)>,
}

impl EventLog {
    /// A flood of them must not push the other events out, so a peer's next within a second is only logged.
    pub(crate) fn note_incident(&mut self, incident: &guard::Incident, now: Instant) {
        let is_repeat = |(at, peer, stage): &(Instant, _, _)| {
            now < *at + crate::clock::LOG_SPACING
                && (*peer, *stage) == (incident.peer, incident.stage)
        };
        if self.incidents.iter().any(is_repeat) {
            // Each line of code has its own allowance in the log, so repeats cannot use up the next one's.
            tracing::error!("contained a bug again: {incident}");
        } else {
            tracing::error!("contained a bug: {incident}");
            push(
                &mut self.incidents,
                (now, incident.peer, incident.stage),
                INCIDENTS,
            );
            let text = format!("contained a bug: {incident}");
            self.note(incident.peer, Severity::Error, text, now);
        }
    }

    pub(crate) fn note(
        &mut self,
        peer: IpAddr,
        severity: Severity,
        text: String,
        now: Instant,
    ) -> &mut SessionEvent {
        self.event_count += 1;
        let event = SessionEvent {
            at: now,
            peer,
            text,
            effect: Effect::None,
            severity,
        };
        push(&mut self.events, event, EVENTS);
        self.events.back_mut().expect("one was just added")
    }

    pub(crate) fn events_after(&self, after: u64) -> RecentEvents {
        let unread = self.event_count.saturating_sub(after);
        let read = (self.events.len() as u64).saturating_sub(unread) as usize;
        RecentEvents {
            last: self.event_count,
            events: self.events.range(read..).cloned().collect(),
        }
    }
}

/// Adds to a queue, whose oldest item makes room at the limit.
fn push<T>(queue: &mut VecDeque<T>, item: T, limit: usize) {
    if queue.len() == limit {
        queue.pop_front();
    }
    queue.push_back(item);
}
