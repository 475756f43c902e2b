//! Tells the failure detector from which nodes messages still come. A node whose heartbeats wait
//! behind its own data, or for a processor, is busy, and must not be taken for dead.

use std::time::Instant;

use cluster::{NodeId, Request};

use crate::clock::TICK;

/// So many reports are made in a tick, which is several in the time that suspends a node.
const REPORTS_PER_TICK: u32 = 5;

#[derive(Default)]
pub(super) struct Traffic {
    unreported: Vec<(NodeId, Instant)>,
    next_report: Option<Instant>,
}

impl Traffic {
    pub(super) fn note(&mut self, from: NodeId, now: Instant) {
        match self.unreported.iter_mut().find(|it| it.0 == from) {
            Some(known) => known.1 = now,
            None => self.unreported.push((from, now)),
        }
    }

    pub(super) fn poll_report(&mut self, now: Instant) -> Option<Request> {
        if self.unreported.is_empty() || self.next_report > Some(now) {
            return None;
        }
        self.next_report = Some(now + TICK / REPORTS_PER_TICK);
        Some(Request::Heard(std::mem::take(&mut self.unreported)))
    }
}
