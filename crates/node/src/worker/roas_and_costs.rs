//! The edge by which [ROAs and costs](rib::roas_and_costs) come in. All but [`Worker::roas_and_costs`] is for the deciding thread.

use std::collections::BTreeSet;
use std::sync::Arc;

use bgp::Family;
use bytes::Bytes;
use config::Config;
use rib::inspect::{Excerpt, LinkStateChanges, Window};
use rib::roas_and_costs::{RoaState, Topic};
use rib::{LogIndex, PolicyVersion, RoasAndCosts, ShardId};

use super::Worker;
use crate::deciding::WriterTerm;
use crate::restart::senders::Producer;

/// What the node that fetches the ROAs and costs works from.
pub struct Writer {
    /// It must start afresh when this changes.
    pub term: WriterTerm,
    /// The configuration in force.
    pub config: Arc<Config>,
    /// The ROAs and costs in the log.
    pub roas_and_costs: Arc<RoasAndCosts>,
    /// For each [`Topic`], whether its last transaction has yet to come back from the log.
    pub are_busy: [bool; 2],
    /// How far its Loc-RIB has followed the log.
    pub applied: LogIndex,
    /// That of the configuration in force.
    pub version: PolicyVersion,
    /// Every shard decides by the configuration in force.
    pub has_reached_config: bool,
    /// Its memory budget.
    pub budget_bytes: usize,
    /// It rises with each change of a BGP-LS route.
    pub link_state_changes: usize,
    /// The established sessions that have BGP-LS routes.
    pub producers: Vec<Producer>,
}

/// The end of [`Worker::flush_link_state`].
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Flushed {
    /// The shards for which it is done.
    pub shards: BTreeSet<ShardId>,
    /// The log up to here has their announcements.
    pub index: LogIndex,
}

impl Worker {
    /// The ROAs and costs in the log, unless this node is still copying them.
    pub fn roas_and_costs(&self) -> Option<Arc<RoasAndCosts>> {
        self.with_table(|table| Arc::clone(table.roas_and_costs()))
    }

    /// The [kinds](handover::facts) that the configuration asks for, each with whether this thread's shards go by it.
    pub fn wanted_roas_and_costs(&self) -> Vec<(&'static str, bool)> {
        use handover::facts::{APPLIED, COSTS, CURRENT_COSTS, CURRENT_ROAS, ROAS};
        let decider = self.deciding.as_ref().and_then(|it| it.stage.decider());
        let Some(((view, decider), roas_and_costs)) = decider.zip(self.roas_and_costs()) else {
            return vec![(APPLIED, false)];
        };
        let mut kinds = vec![(APPLIED, decider.shards.goes_by(&roas_and_costs))];
        if view.config.rpki.is_some() {
            let has_roas = roas_and_costs.roa_state() == RoaState::Loaded;
            kinds.push((ROAS, has_roas));
            if has_roas && !view.map.cluster_mode.speaks() {
                kinds.push((CURRENT_ROAS, roas_and_costs.has_current_roas()));
            }
        }
        if view.config.learns_igp() {
            // Those from the disk do not count.
            let has_costs = roas_and_costs
                .cost_summary()
                .is_some_and(|it| it.routers > 0);
            kinds.push((COSTS, has_costs));
            // A silent cluster has heard nothing of the IGP between two upgrades.
            let is_current = roas_and_costs
                .cost_summary()
                .is_some_and(|it| it.frozen.is_none());
            if has_costs && !view.map.cluster_mode.speaks() {
                kinds.push((CURRENT_COSTS, is_current));
            }
        }
        kinds
    }

    /// Whether its cluster is known to hear no IGP, as it has no `igp.routers` or no sessions of its own.
    pub fn ignores_igp(&self) -> bool {
        let decider = self.deciding.as_ref().and_then(|it| it.stage.decider());
        decider
            .is_some_and(|(view, _)| !view.config.learns_igp() || !view.map.cluster_mode.speaks())
    }

    /// None unless this node is the one to fetch them.
    pub fn writer(&self) -> Option<Writer> {
        let (stage, loc_rib) = (&self.deciding.as_ref()?.stage, self.bus.threads.loc_rib());
        let ((view, decider), table) = (stage.decider()?, loc_rib.read());
        Some(Writer {
            term: WriterTerm::of(view, &table)?,
            config: Arc::clone(&view.config),
            roas_and_costs: Arc::clone(table.roas_and_costs()),
            are_busy: decider.roas_and_costs.are_busy(),
            applied: table.applied(),
            version: view.policy_version(),
            has_reached_config: table.oldest_version() >= view.policy_version(),
            budget_bytes: view.budget.total_bytes,
            link_state_changes: table.changes()[Family::LinkState as usize],
            producers: stage.producers(),
        })
    }

    /// Proposes a [transaction](RoasAndCosts::transaction_to), unless the term is over or the ROAs and costs are not of version `base`.
    pub fn propose_roas_and_costs(
        &mut self,
        term: WriterTerm,
        base: LogIndex,
        entries: (Topic, Vec<Bytes>),
    ) {
        let loc_rib = self.bus.threads.loc_rib();
        if let Some((view, decider)) =
            (self.deciding.as_mut()).and_then(|it| it.touch().decider_mut())
        {
            (decider.roas_and_costs).begin((term, base), entries, view, &loc_rib.read());
        }
    }

    /// Begins to get the BGP-LS announcements for its shards that have been acknowledged so far into the log.
    /// Once that is done, no session among [`Writer::producers`] has ended before now.
    pub fn flush_link_state(&mut self) {
        if let Some((_, decider)) = (self.deciding.as_mut()).and_then(|it| it.touch().decider_mut())
        {
            decider.flush.begin();
        }
    }

    /// None until that is done.
    pub fn flushed(&self) -> Option<Flushed> {
        let (_, decider) = self.deciding.as_ref()?.stage.decider()?;
        Some(Flushed {
            shards: decider.flush.flushed()?.clone(),
            index: self.with_table(|table| table.applied())?,
        })
    }

    /// Some of the BGP-LS routes.
    pub fn link_state(&self, window: Window) -> Option<Excerpt> {
        self.with_table(|table| table.link_state(window))
    }

    /// See [`rib::LocRib::record_link_state`].
    pub fn record_link_state(&self, room_bytes: Option<usize>) -> Option<LinkStateChanges> {
        (self.bus.threads.loc_rib().write()).record_link_state(room_bytes)
    }
}
