//! Applying: the one stage that reads the cluster log, and the only one that changes routes in the Loc-RIB.
//!
//! It turns each map into a [`View`] for the other stages, applies the `decisions`, and vouches for
//! the node's `health`.

mod copy;
mod decisions;
mod health;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use cluster::{Event, LogIndex, Map, NodeId, Progress, Request};
use config::Config;

use crate::budget::Budget;
use crate::bus::{Address, Bus, Threads};
use crate::clock::TICK;
use crate::memory;
use crate::messages::{ToApplying, ToDeciding, ToExporting, ToSessions, ToSteering};
use crate::observe::Stats;
use crate::view::View;
use decisions::{APPLY_BYTES_PER_STEP, Decisions, Entry};
use health::Health;

pub(crate) struct Applying {
    pub(crate) me: NodeId,
    /// The memory of the machine or control group.
    machine_bytes: usize,
    /// What interrupted stages have left allocated.
    lost_bytes: usize,
    /// Configurations of which the log is about to bring one, the newest last.
    prepared: Vec<Arc<Config>>,
    /// Each message with its bytes. None of them depends on a view.
    pub(crate) inbox: Vec<(usize, ToApplying)>,
    view: Option<View>,
    /// The version of a configuration in the log that this release cannot read. The node then does
    /// nothing, and the cluster keeps it out of service.
    unreadable: Option<u64>,
    decisions: Decisions,
    pub(crate) run: rib::RunJobs,
    health: Health,
    /// The Loc-RIB's newest change, as the sessions were last told.
    told_change: LogIndex,
    /// How far it had got at the last report of progress, and when that was.
    reported: (LogIndex, Instant),
    is_report_due: bool,
    /// The end of the last lease, and a moment that is past. No stage of a silent cluster is given a lease.
    lease: Instant,
    started: Instant,
}

impl Applying {
    pub(crate) fn new(
        me: NodeId,
        machine_bytes: usize,
        threads: &Threads,
        now: Instant,
    ) -> Applying {
        Applying {
            me,
            machine_bytes,
            lost_bytes: 0,
            prepared: Vec::new(),
            inbox: Vec::new(),
            view: None,
            unreadable: None,
            decisions: Decisions::new(threads.loc_rib()),
            run: rib::run_in_turn(),
            health: Health::new(threads, now),
            told_change: LogIndex(0),
            reported: (LogIndex(0), now),
            is_report_due: true,
            lease: now,
            started: now,
        }
    }

    pub(crate) fn handle_event(&mut self, event: Event, bus: &mut Bus) {
        match event {
            Event::Reset => {
                self.leave(bus);
                self.decisions = Decisions::new(bus.threads.loc_rib());
                self.unreadable = None;
                bus.requests.clear();
            }
            Event::Snapshot { index, map } => {
                let former = self.decisions.start_after(index);
                let has_copies = map.slots.iter().any(|it| it.involves(self.me));
                let former = (has_copies && former.is_ready()).then(|| Box::new(former));
                bus.tell_exporting(ToExporting::Replaced(former));
                self.handle_map(map, bus);
            }
            Event::Map(map) => self.handle_map(map, bus),
            Event::Decisions { index, .. } if self.unreadable.is_some() => {
                self.decisions.skip_to(index);
            }
            Event::Lease { .. } | Event::Proved(_) if self.unreadable.is_some() => {}
            Event::Decisions {
                index,
                proposer,
                seen,
                batch,
            } => {
                let view = self.view.as_ref().expect("a map comes before any decision");
                let map = view.map.clone();
                self.decisions.push(Entry::Batch {
                    index,
                    proposer,
                    seen,
                    batch,
                    map,
                });
            }
            Event::Lease { until } => {
                self.lease = until;
                if self.speaks() {
                    tell_lease(until, bus);
                }
            }
            Event::Proved(id) => bus.tell_group(id.group, ToSessions::Proved(id.asked)),
        }
    }

    /// Each node may have one change under way and a rollback, and it is not known which will win.
    pub(crate) fn prepare(&mut self, config: Arc<Config>) {
        let nodes = self.view.as_ref().map_or(1, |view| view.map.nodes.len());
        self.prepared.retain(|it| it.text() != config.text());
        self.prepared
            .drain(..self.prepared.len().saturating_sub(nodes));
        self.prepared.push(config);
    }

    pub(crate) fn forget_prepared(&mut self) {
        self.prepared.clear();
    }

    pub(crate) fn unapplied_bytes(&self) -> usize {
        self.decisions.queued_bytes
    }

    pub(crate) fn memory_budget(&self) -> Option<usize> {
        Some(self.view.as_ref()?.budget.total_bytes)
    }

    pub(crate) fn set_machine_memory(&mut self, bytes: usize, bus: &mut Bus) {
        self.machine_bytes = bytes;
        self.divide_memory(bus);
    }

    pub(crate) fn set_lost_memory(&mut self, bytes: usize, bus: &mut Bus) {
        self.lost_bytes = bytes;
        self.divide_memory(bus);
    }

    fn divide_memory(&mut self, bus: &mut Bus) {
        if let Some(view) = &mut self.view {
            view.budget = Budget::new(&view.config, self.machine_bytes).less(self.lost_bytes);
            bus.publish(Some(view));
        }
    }

    fn leave(&mut self, bus: &mut Bus) {
        (self.view, self.lease) = (None, self.started);
        self.health.forget_sessions();
        bus.publish(None);
    }

    fn config_of(&mut self, map: &Map) -> Result<Arc<Config>, config::Error> {
        let fits = |config: &Config| config.text() == map.settings.text;
        if let Some(view) = &self.view
            && (view.map.settings == map.settings || fits(&view.config))
        {
            return Ok(view.config.clone());
        }
        let found = self.prepared.iter().position(|config| fits(config));
        let prepared = found.map(|at| self.prepared.remove(at));
        // The others have lost to it. But if this node is behind, the last may be for the next change.
        self.prepared.drain(..self.prepared.len().saturating_sub(1));
        prepared.map_or_else(|| Config::shared(&map.settings.text), Ok)
    }

    /// Running under another configuration than the cluster's would give peers wrong routes, and
    /// exiting would only repeat itself. So a node that cannot read it keeps still.
    fn handle_map(&mut self, map: Arc<Map>, bus: &mut Bus) {
        let version = map.settings_version;
        // Its copies are gone, so it may not go on in a tenure that it has kept still in.
        let is_in_service = map.tenure(self.me).is_some();
        if (self.unreadable).is_some_and(|bad| bad == version || is_in_service) {
            return;
        }
        let config = self.config_of(&map).inspect_err(|error| {
            tracing::error!(
                "this release cannot read version {version} of the cluster's configuration, so the \
                 node stays out of service; mend it through another node, or run the earlier \
                 release: {error}"
            );
        });
        self.unreadable = config.is_err().then_some(version);
        let Ok(config) = config else {
            bus.requests.push_back(Request::Halt);
            return self.leave(bus);
        };
        let writer = map.shards[rib::roas_and_costs::WRITER_SHARD.index()];
        let budget = Budget::new(&config, self.machine_bytes).less(self.lost_bytes);
        self.decisions.push(Entry::Map {
            index: map.version.index(),
            writer: map.tenure(writer.owner).map(|_| writer.epoch),
            has_caches: config.rpki.is_some(),
            budget_bytes: budget.total_bytes,
            speaks: map.cluster_mode.speaks(),
        });
        let view = View {
            me: self.me,
            map,
            config,
            budget,
        };
        let spoke = self.speaks();
        bus.publish(Some(self.view.insert(view)));
        match (spoke, self.speaks()) {
            (false, true) => tell_lease(self.lease, bus),
            (true, false) => tell_lease(self.started, bus),
            _ => {}
        }
    }

    fn speaks(&self) -> bool {
        self.view
            .as_ref()
            .is_none_or(|it| it.map.cluster_mode.speaks())
    }

    /// Returns whether any message was about the copying of a Loc-RIB.
    fn read_inbox(&mut self, bus: &Bus, now: Instant) -> bool {
        let mut any = false;
        for (bytes, message) in self.inbox.drain(..) {
            bus.threads
                .queue(Address::Applying)
                .fetch_sub(bytes, Relaxed);
            match (message, &self.view) {
                (ToApplying::LocRibCopy(message), Some(view)) => {
                    self.decisions.handle_copy(&message, view, now);
                    any = true;
                }
                (ToApplying::Spare(bytes), _) => self.decisions.spare_bytes = bytes,
                (report, _) => self.health.note(report, now),
            }
        }
        any
    }

    /// Ends the thread's turn. Returns whether the other stages have left it more to do.
    pub(crate) fn finish(&mut self, has_all_rules: bool, bus: &mut Bus, now: Instant) -> bool {
        let has_more = self.read_inbox(bus, now);
        self.report(has_all_rules, bus, now);
        has_more
    }

    pub(crate) fn tick(&mut self, bus: &mut Bus, now: Instant) {
        self.is_report_due = true;
        let Some(view) = &self.view else {
            return;
        };
        // Every node has the same Loc-RIB, and each closes the peers whose slots it owns.
        for peer in memory::crowding(&mut self.decisions.table.write(), &view.config) {
            let reason = "its prefixes crowd one shard".into();
            bus.tell_slot(view.slot_of(peer), ToSessions::HoldDown { peer, reason });
        }
        let changed = self.decisions.table.read().changed();
        if std::mem::replace(&mut self.told_change, changed) != changed {
            bus.tell_all_groups(|| ToSessions::Changed(changed, now));
        }
    }

    /// Returns whether there is more to do.
    pub(crate) fn step(&mut self, bus: &mut Bus, now: Instant) -> bool {
        self.read_inbox(bus, now);
        let Some(view) = &self.view else {
            return false;
        };
        guard::enter(&"applying the log");
        let applied = self.decisions.step(view, &self.run, now);
        // Our shards do not wait for others' decisions, but many of those call for a review of memory.
        if applied.own > 0 || applied.ends_a_wait || applied.bytes >= APPLY_BYTES_PER_STEP / 4 {
            let proposals = applied.own;
            bus.tell_deciding(ToDeciding::Applied { proposals });
        }
        if applied.any {
            bus.tell_exporting(ToExporting::Changed);
        }
        while let Some(message) = self.decisions.poll_message() {
            bus.tell_deciding(ToDeciding::LocRibCopy(message));
        }
        self.decisions.is_behind()
    }

    /// Vouches for the node at each tick, and in between if the Loc-RIB has moved on.
    ///
    /// A node without `has_all_rules` missed a configuration whose export rules some decisions still
    /// need. Its sessions would wait for those to be decided again, so it stays out of service, unless
    /// the others need it for that.
    fn report(&mut self, has_all_rules: bool, bus: &mut Bus, now: Instant) {
        let Decisions {
            applied, snapshot, ..
        } = self.decisions;
        let has_news = self.reported.0 != applied && now >= self.reported.1 + TICK / 2;
        if !(self.is_report_due || has_news) || self.unreadable.is_some() || !self.health.vouch(now)
        {
            return;
        }
        (self.reported, self.is_report_due) = ((applied, now), false);
        let can_stay_out = |View { me, map, .. }: &View| {
            map.tenure(*me).is_none()
                && !map.holds_anything(*me)
                && map.in_service().next().is_some()
        };
        let awaits_rules = !has_all_rules && self.view.as_ref().is_some_and(can_stay_out);
        bus.requests.push_back(Request::Progress(Progress {
            applied,
            snapshot,
            table_complete: self.view.is_some() && self.decisions.is_complete() && !awaits_rules,
            ..self.health.progress()
        }));
    }

    pub(crate) fn has_applied(&self, generation: u64, index: LogIndex) -> bool {
        (self.view.as_ref()).is_some_and(|it| it.map.generation == generation)
            && self.decisions.applied >= index
    }

    pub(crate) fn has_view(&self) -> bool {
        self.view.is_some()
    }

    pub(crate) fn stats(&self) -> Stats {
        let (table, mut stats) = (self.decisions.table.read(), Stats::default());
        (stats.prefixes, stats.tombstones) = (table.len() as u64, table.tombstones() as u64);
        stats.memory.history_bytes = table.history_bytes() as u64;
        stats.memory.used_bytes = stats.memory.history_bytes + table.former_position_bytes() as u64;
        stats
    }
}

fn tell_lease(until: Instant, bus: &mut Bus) {
    bus.tell_steering(ToSteering::Lease(until));
    bus.tell_all_groups(|| ToSessions::Lease(until));
}
