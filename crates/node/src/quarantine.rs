//! Between a stage's findings and the cluster log (I13).
//!
//! A stage obeys the quarantine in its map, and at once also what it has found itself. It asks for
//! its findings to be put in the log until the map shows them.

use std::sync::Arc;
use std::time::Instant;

use cluster::Request;
use guard::{Quarantine, Suspects};

use crate::bus::Bus;
use crate::clock::REPEAT_INTERVAL;

#[derive(Default)]
pub(crate) struct Findings {
    logged: Arc<Quarantine>,
    unlogged: Quarantine,
    /// Both together.
    known: Arc<Quarantine>,
    /// The report that is on its way, and when to give up on it.
    reported: Option<(Quarantine, Instant)>,
}

impl Findings {
    /// Takes the quarantine of a new map. Returns whether something was released.
    pub(crate) fn follow(&mut self, logged: &Arc<Quarantine>) -> bool {
        if self.logged == *logged {
            return false;
        }
        let before = std::mem::replace(&mut self.logged, Arc::clone(logged));
        self.reported.take_if(|(report, _)| logged.covers(report));
        self.combine();
        !logged.covers(&before)
    }

    fn combine(&mut self) {
        self.unlogged.subtract(&self.logged);
        self.known = Arc::clone(&self.logged);
        if !self.unlogged.is_empty() {
            Arc::make_mut(&mut self.known).merge(&self.unlogged);
        }
    }

    /// Takes what the stage has found, reports it, and gives the stage the quarantine. Returns
    /// whether that has changed.
    pub(crate) fn exchange(&mut self, stage: &mut Suspects, bus: &mut Bus, now: Instant) -> bool {
        self.collect(stage, bus, now);
        // One report is under way at a time, and findings merge meanwhile.
        self.reported.take_if(|(_, until)| *until <= now);
        if self.reported.is_none() && !self.unlogged.is_empty() {
            self.reported = Some((self.unlogged.clone(), now + REPEAT_INTERVAL));
            (bus.requests).push_back(Request::Quarantine(self.unlogged.clone()));
        }
        stage.follow(&self.known, !self.unlogged.is_empty())
    }

    /// The first part of that.
    pub(crate) fn collect(&mut self, stage: &mut Suspects, bus: &mut Bus, now: Instant) {
        if !stage.has_findings() {
            return;
        }
        let mut found = Quarantine::default();
        let (count, incidents) = stage.take_findings(&mut found);
        bus.events.contained_bugs += count;
        for incident in &incidents {
            bus.events.note_incident(incident, now);
        }
        if !found.is_empty() {
            self.unlogged.merge(&found);
            self.combine();
        }
    }
}
