//! What one stage knows of the quarantine, and what it has found that the cluster does not know yet.

use std::{ops::Deref, sync::Arc};

use crate::{Cost, Incident, Quarantine};

/// So many incidents of one step are described. The others are counted.
const DESCRIBED: usize = 16;

/// The quarantine as a stage must obey it: with its own findings, from the moment that it makes them.
#[derive(Default)]
pub struct Suspects {
    known: Arc<Quarantine>,
    is_ahead_of_log: bool,
    found: Quarantine,
    described: Vec<Incident>,
    count: u64,
}

impl Suspects {
    /// Notes a bug that this stage has met.
    pub fn note(&mut self, incident: Incident) {
        if matches!(
            incident.cost,
            Cost::QuarantinedRoutes(_) | Cost::QuarantinedPeer
        ) {
            Arc::make_mut(&mut self.known).add(&incident);
            self.found.add(&incident);
            self.is_ahead_of_log = true;
        }
        self.count += 1;
        if self.described.len() < DESCRIBED {
            self.described.push(incident);
        }
    }

    /// The same quarantine with no findings, for a thread that takes a part of the stage's work.
    pub fn for_helper(&self) -> Suspects {
        Suspects {
            known: Arc::clone(&self.known),
            ..Suspects::default()
        }
    }

    /// Makes the findings of such a thread its own.
    pub fn take_over(&mut self, helpers: Suspects) {
        if helpers.is_ahead_of_log {
            Arc::make_mut(&mut self.known).merge(&helpers.found);
            self.found.merge(&helpers.found);
            self.is_ahead_of_log = true;
        }
        self.count += helpers.count;
        self.described.extend(helpers.described);
        self.described.truncate(DESCRIBED);
    }

    /// Whether it holds something that the other nodes may never hear of.
    pub fn is_ahead_of_log(&self) -> bool {
        self.is_ahead_of_log
    }

    /// Whether there has been an incident since its findings were last taken.
    #[inline]
    pub fn has_findings(&self) -> bool {
        self.count > 0
    }

    /// Moves what is to be quarantined to `found`. Returns the number of incidents since the last
    /// call, and the first few.
    pub fn take_findings(&mut self, found: &mut Quarantine) -> (u64, Vec<Incident>) {
        found.merge(&std::mem::take(&mut self.found));
        let described = std::mem::take(&mut self.described);
        (std::mem::take(&mut self.count), described)
    }

    /// Takes the node's quarantine, which must include the findings. Returns whether it is another.
    pub fn follow(&mut self, known: &Arc<Quarantine>, is_ahead_of_log: bool) -> bool {
        self.is_ahead_of_log = is_ahead_of_log;
        let is_new = !Arc::ptr_eq(&self.known, known);
        if is_new {
            self.known = Arc::clone(known);
        }
        is_new
    }
}

impl Deref for Suspects {
    type Target = Quarantine;

    #[inline]
    fn deref(&self) -> &Quarantine {
        &self.known
    }
}
