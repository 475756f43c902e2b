//! The edge by which [facts from outside](rib::facts) come in. All but [`Worker::facts`] is for the deciding thread.

use std::sync::Arc;

use bgp::Family;
use bytes::Bytes;
use config::Config;
use rib::facts::RoaState;
use rib::{Decided, Facts, LogIndex, ShardId};

use super::Worker;
use crate::deciding::{SessionCheck, WriterTerm};
use crate::senders::Producer;

/// What the node that fetches the facts works from.
pub struct Writer {
    /// It must start afresh when this changes.
    pub term: WriterTerm,
    /// The configuration in force.
    pub config: Arc<Config>,
    /// The facts in the log.
    pub facts: Arc<Facts>,
    /// Its last transaction has yet to come back from the log.
    pub is_busy: bool,
    /// What [`Worker::check_sessions`] began is over.
    pub has_checked_sessions: bool,
    /// Every shard decides by the configuration in force.
    pub has_reached_config: bool,
    /// Its memory budget.
    pub budget_bytes: usize,
    /// It rises with each change of a BGP-LS route.
    pub link_state_changes: usize,
    /// The established sessions that have BGP-LS routes.
    pub producers: Vec<Producer>,
}

impl Worker {
    /// The facts in the log, unless this node is still copying them.
    pub fn facts(&self) -> Option<Arc<Facts>> {
        self.with_table(|table| Arc::clone(table.facts()))
    }

    /// Whether this thread's shards go by all the facts that the configuration asks for.
    pub fn has_facts(&self) -> bool {
        let Some(deciding) = &self.deciding else {
            return true;
        };
        (deciding.stage.decider().zip(self.facts())).is_some_and(|((view, decider), facts)| {
            (view.config.rpki.is_none() || facts.roa_state() == RoaState::Loaded)
                && (!view.config.learns_igp() || facts.igp_prefixes().is_some())
                && decider.shards.goes_by(&facts)
        })
    }

    /// None unless this node is the one to fetch them.
    pub fn writer(&self) -> Option<Writer> {
        let (stage, loc_rib) = (&self.deciding.as_ref()?.stage, self.bus.threads.loc_rib());
        let ((view, decider), table) = (stage.decider()?, loc_rib.read());
        Some(Writer {
            term: WriterTerm::of(view, &table)?,
            config: Arc::clone(&view.config),
            facts: Arc::clone(table.facts()),
            is_busy: decider.facts.is_busy(),
            has_checked_sessions: decider.session_check == SessionCheck::Done,
            has_reached_config: table.oldest_version() >= view.policy_version(),
            budget_bytes: view.budget.total_bytes,
            link_state_changes: table.changes()[Family::LinkState as usize],
            producers: stage.producers(),
        })
    }

    /// Proposes a [transaction](Facts::transaction_to), unless the term is over or the facts are not of version `base`.
    pub fn propose_facts(&mut self, term: WriterTerm, base: LogIndex, entries: Vec<Bytes>) {
        let loc_rib = self.bus.threads.loc_rib();
        if let Some((view, decider)) =
            (self.deciding.as_mut()).and_then(|it| it.touch().decider_mut())
        {
            (decider.facts).begin((term, base), entries, view, &loc_rib.read());
        }
    }

    /// Begins to make sure that no session among [`Writer::producers`] has ended before now.
    pub fn check_sessions(&mut self) {
        if let Some((_, decider)) = (self.deciding.as_mut()).and_then(|it| it.touch().decider_mut())
        {
            decider.session_check = SessionCheck::Wanted;
        }
    }

    /// The BGP-LS routes of a shard.
    pub fn link_state(&self, shard: ShardId) -> Option<Vec<Decided>> {
        self.with_table(|table| table.decided_in(Family::LinkState, shard))
    }
}
