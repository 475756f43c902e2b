//! A node's answer to whether a [restart](cluster::Restart) of the router may end.
//!
//! The node knows which peers had routes, from its memory or its disk. A slot's owner says that a peer
//! is done behind that peer's routes in the feed. So once all are done, this node's shards have all
//! their paths, and it is ready when the decisions that follow have come back from the log.

mod known;
mod outages;
mod partial;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use cluster::{NodeId, Request, RestartFinding, RestartReport, RestartStage, SlotId};
use rib::{LocRib, LogIndex};

use super::decider::Decider;
use crate::clock::REPEAT_INTERVAL;
use crate::restart::senders::{Missing, Outage, Producer, QUIET_TIME, Senders, Table};
use crate::view::View;
use known::KnownPeers;
use outages::Outages;
use partial::Sources;

/// Routes wait for so long at most, which leaves half of P3's 30 s for sending them. If the sources
/// return by then, no client has a best path that it kept replaced by a worse one.
const ROUTE_DEFERRAL: Duration = Duration::from_secs(15);
/// Once no input is awaited, the nodes have so long to decide on what they have.
const DECIDING_TIME: Duration = Duration::from_secs(30);
const NAMED_IN_LOG: usize = 10;

/// It outlives generations.
#[derive(Default)]
pub(crate) struct Deferral {
    pub(crate) known: KnownPeers,
    pub(super) outages: Outages,
    slots: BTreeMap<SlotId, Senders>,
    /// The number of a restart, and for how long it had waited at some moment. That counts from
    /// when the first peer is reached, as the network may return long after the nodes.
    timer: Option<(u32, Duration, Instant)>,
    wait: Option<Wait>,
    reported: Option<((u32, RestartStage, RestartFinding), Instant)>,
}

struct Wait {
    number: u32,
    is_partial: bool,
    /// The least that an awaited peer must have sent.
    needed: Table,
    /// It is for the vote that lets unicast routes go, which awaits no peer.
    is_for_roas: bool,
    /// Since when the time of every input has been up.
    overdue_since: Option<Instant>,
    stage: Stage,
    /// Once all peers are done: how many routes have come in answer to memberships, and since when.
    on_demand: Option<(usize, Instant)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Receiving,
    /// Until the routes that were postponed at this index have been decided.
    Postponed(LogIndex),
    /// Until so many routes have had their turn.
    Deciding(rib::Turn),
    /// Until so many more proposals have returned.
    Committing(usize),
}

impl Deferral {
    /// What another node may lack, as it has an empty disk or has been out of service.
    pub(super) fn missing(&self, view: &View, now: Instant) -> Option<Missing> {
        let mut missing = Missing {
            outages: self.outages.all.clone(),
            has_all_outages: self.outages.is_complete(),
            ..Missing::default()
        };
        if view.is_restarting() {
            missing
                .known
                .extend(self.known.all.iter().filter(|_| self.known.has_served));
            missing.own_list = self.known.own_list.clone();
            missing.waited = (self.waited(view, now)).map(|it| (view.map.restart.number, it));
        }
        view.tenure().is_some().then_some(missing)
    }

    pub(super) fn handle_missing(
        &mut self,
        from: NodeId,
        missing: Missing,
        view: &View,
        now: Instant,
    ) {
        (self.known).merge(missing.known, missing.own_list.map(|it| (from, it)), view);
        if let Some((number, waited)) = missing.waited
            && number == view.map.restart.number
            && Some(waited) > self.waited(view, now)
        {
            self.timer = Some((number, waited, now));
        }
        (self.outages).merge(missing.outages, missing.has_all_outages);
    }

    pub(crate) fn portable_outages(&self) -> Vec<handover::Outage> {
        self.outages.all.iter().map(Outage::to_portable).collect()
    }

    /// Replaces the outages with those of the cluster whose sessions this one takes over.
    pub(crate) fn adopt_outages(&mut self, all: &[handover::Outage]) -> handover::Result<()> {
        let all: Vec<_> = handover::Result::from_iter(all.iter().map(Outage::from_portable))?;
        (self.known).add(
            all.iter()
                .filter(|it| it.matters())
                .flat_map(|it| &it.sources)
                .copied()
                .collect(),
        );
        self.outages.replace(all);
        Ok(())
    }

    fn waited(&self, view: &View, now: Instant) -> Option<Duration> {
        let (number, waited, at) = self.timer?;
        (number == view.map.restart.number).then(|| waited + (now - at))
    }

    pub(super) fn leave(&mut self) {
        self.known.leave_generation();
        self.outages.clear();
        (self.slots, self.timer, self.wait, self.reported) = Default::default();
    }

    pub(super) fn follow(&mut self, old: &View, view: &View) {
        // A report answers for the shards that the node has under its map.
        if let Some(wait) = (self.wait.as_mut()).filter(|_| old.map.shards != view.map.shards) {
            wait.stage = Stage::Receiving;
        }
        if view.tenure() != old.tenure() {
            self.outages.handle_new_tenure();
        }
        // To its peers, a slot that has lost all its copies has fallen silent.
        let is_lost = |&it: &SlotId| view.slot(it).born != old.slot(it).born;
        for slot in Vec::from_iter(self.slots.keys().copied().filter(is_lost)) {
            for peer in self.slots[&slot].connected.clone().into_keys() {
                self.handle_loss(peer, REPEAT_INTERVAL, view);
            }
        }
    }

    pub(super) fn handle_loss(&mut self, peer: IpAddr, silence: Duration, view: &View) {
        if view.map.cluster_mode.speaks() {
            (self.outages).handle_loss(peer, self.known.all.contains(&peer), silence, view);
        }
    }

    pub(super) fn handle_senders(&mut self, slot: SlotId, senders: Senders) {
        let before = self.slots.remove(&slot).unwrap_or_default();
        self.known.follow(&before.with_routes, &senders.with_routes);
        for (peer, session) in &senders.connected {
            if before.connected.get(peer) != Some(session) {
                self.outages.handle_return(*peer);
            }
        }
        self.slots.insert(slot, senders);
    }

    pub(super) fn handle_applied(&mut self, proposals: usize) {
        if let Some(Stage::Committing(left)) = self.wait.as_mut().map(|it| &mut it.stage) {
            *left = left.saturating_sub(proposals);
        }
    }

    pub(super) fn producers(&self) -> impl Iterator<Item = Producer> {
        self.slots.values().flat_map(|it| &it.producers).copied()
    }

    /// The peers whose tables the restart still waits for.
    pub(crate) fn awaited(&self, view: &View) -> BTreeSet<IpAddr> {
        self.short_of(Table::Whole, view).collect()
    }

    fn short_of(&self, needed: Table, view: &View) -> impl Iterator<Item = IpAddr> {
        let restart = &view.map.restart;
        let known = (!restart.is_partial && self.known.has_served).then_some(&self.known.all);
        let sources = known.into_iter().flatten().chain(self.outages.awaited());
        (view
            .is_restarting()
            .then_some(sources)
            .into_iter()
            .flatten()
            .copied())
        .filter(move |&it| lacks(needed, it, &self.slots, view))
    }

    pub(super) fn tick(
        &mut self,
        view: &View,
        decided: (&Decider, &LocRib),
        now: Instant,
    ) -> Option<Request> {
        let restart = &view.map.restart;
        let ended = (self.wait).take_if(|it| !restart.is_running() || it.number != restart.number);
        let has_answered = (self.wait.as_ref())
            .is_some_and(|it| it.needed == Table::Whole && it.stage == Stage::Committing(0));
        self.outages.tick(view);
        // Another node may have begun the next partial restart already. Only one of the whole cluster cuts a restart short.
        let slots = &self.slots;
        let sources = Sources { slots, view };
        match &ended {
            Some(_) if restart.is_running() && !restart.is_partial => {}
            Some(it) if it.is_partial => sources.release(&mut self.outages),
            Some(_) => self.outages.release(|_| BTreeSet::new()),
            None => {}
        }
        if restart.is_running() {
            sources.note_growth(&mut self.outages);
            if restart.is_partial {
                let is_receiving =
                    (self.wait.as_ref()).is_none_or(|it| it.stage == Stage::Receiving);
                if is_receiving && restart.stage < RestartStage::AwaitingRestartingPeers {
                    sources.note_first_vote(&mut self.outages);
                }
                sources.excuse(&mut self.outages);
            }
            if !has_answered {
                sources.note_whole(&mut self.outages);
            }
        }
        // A node that is out of service hears of no peer, and a silent cluster's peers are with another.
        if (!restart.is_running() || restart.is_partial)
            && view.tenure().is_some()
            && view.map.cluster_mode.speaks()
        {
            (self.known).forget_absent(|it| self.outages.cut_off.contains(&it));
        }
        let finding = if restart.is_running() {
            self.review(view, decided, now)?
        } else {
            if ended.is_some() && !self.known.all.is_empty() {
                tracing::info!("the restart is over");
            }
            self.outages.awaited().next()?;
            RestartFinding::PartialOutage
        };
        let report = (restart.number, restart.stage, finding);
        let is_repeat =
            (self.reported).is_some_and(|(it, at)| it == report && now < at + REPEAT_INTERVAL);
        if is_repeat || view.tenure().is_none() {
            return None;
        }
        self.reported = Some((report, now));
        Some(Request::Restart(RestartReport::new(&view.map, finding)))
    }

    /// The rule for End-of-RIB: every input is whole, or has had its own time. That is
    /// `deferral_time` for the peers' tables, and `rpki.startup_wait` for the ROAs.
    fn review(
        &mut self,
        view: &View,
        (decider, table): (&Decider, &LocRib),
        now: Instant,
    ) -> Option<RestartFinding> {
        let restart = &view.map.restart;
        if !view.is_restarting() {
            return Some(RestartFinding::Timeout);
        }
        let is_reached = |it: &Senders| it.is_reached && it.restart == restart.number;
        if self.waited(view, now).is_none() && self.slots.values().any(is_reached) {
            self.timer = Some((restart.number, Duration::ZERO, now));
        }
        let waited = match restart.is_partial {
            true => self.outages.longest_wait(),
            false => self.waited(view, now).unwrap_or_default(),
        };
        let longest = deferral_time(view);
        let needed = match restart.stage {
            RestartStage::AwaitingRestartingPeers => Table::Whole,
            _ => Table::Paused,
        };
        let is_overdue = waited >= longest && !decider.shards.awaits_roas();
        self.warn_of_awaited(view, is_overdue);
        let has_time = is_within(longest, waited, needed);
        let slots = &self.slots;
        let awaits_peers = match restart.is_partial {
            true => Sources { slots, view }.are_awaited(&self.outages, needed),
            false => has_time && self.short_of(needed, view).next().is_some(),
        };
        let awaits_costs = self
            .producers()
            // One that is restarting too ends its table only after we have ended ours.
            .filter(|it| {
                it.is_whole
                    || needed == Table::Whole
                    || sent_by(it.address, &self.slots, view) == Some(Table::Whole)
            })
            .any(|it| decider.shards.lacks_costs_of(it));
        let has_all = !awaits_peers && decider.has_reviewed_all() && !awaits_costs;
        let is_for_roas = restart.stage == RestartStage::DeferringUnicast;
        let wait = self.wait.get_or_insert(Wait {
            number: restart.number,
            is_partial: restart.is_partial,
            needed,
            is_for_roas,
            overdue_since: None,
            stage: Stage::Receiving,
            on_demand: None,
        });
        if (wait.needed, wait.is_for_roas) != (needed, is_for_roas) {
            (wait.needed, wait.is_for_roas) = (needed, is_for_roas);
            wait.stage = Stage::Receiving;
        }
        let on_demand = (self.slots.values().filter_map(|it| it.on_demand)).reduce(|a, b| a + b);
        let on_demand = on_demand.filter(|_| has_all && has_time && self.known.has_served);
        let is_quiet = wait.is_quiet(on_demand, now);
        let may_advance = match is_for_roas {
            // Later sweeps are not of the routes that were held back.
            true => decider.has_reviewed_all() || wait.stage != Stage::Receiving,
            false => has_all && is_quiet,
        };
        wait.advance(may_advance, decider, table);
        wait.overdue_since = is_overdue.then(|| wait.overdue_since.unwrap_or(now));
        // Until all nodes have decided on the validated routes, others would replace better ones that clients have kept.
        let (stage, finding) = match view.config.validates() {
            true => (
                RestartStage::DeferringUnicast,
                RestartFinding::OnlyUnicastWaits,
            ),
            false => (RestartStage::AwaitingTables, RestartFinding::RoutesAreDue),
        };
        if restart.stage < stage && waited >= ROUTE_DEFERRAL.min(longest) {
            Some(finding)
        } else if wait
            .overdue_since
            .is_some_and(|it| now >= it + DECIDING_TIME)
        {
            Some(RestartFinding::Timeout)
        } else {
            (wait.stage == Stage::Committing(0)).then_some(RestartFinding::Ready(view.me))
        }
    }

    fn warn_of_awaited(&self, view: &View, is_overdue: bool) {
        if (self.wait.as_ref()).is_some_and(|it| !is_overdue || it.overdue_since.is_some()) {
            return;
        }
        let (awaited, most_s) = (self.awaited(view), view.config.restart.deferral_time);
        let (count, some) = (
            awaited.len(),
            Vec::from_iter(awaited.iter().take(NAMED_IN_LOG)),
        );
        match (count, is_overdue) {
            (0, _) => {}
            (_, true) => tracing::warn!(
                "`deferral_time` is over without the tables of {count} peers, such as {some:?}"
            ),
            (_, false) => tracing::warn!(
                "after an outage, peers with graceful restart are sent no End-of-RIB until {count} \
                 known peers have sent their tables, or for {most_s} s"
            ),
        }
    }
}

fn deferral_time(view: &View) -> Duration {
    Duration::from_secs(view.config.restart.deferral_time.into())
}

fn lacks(needed: Table, source: IpAddr, slots: &BTreeMap<SlotId, Senders>, view: &View) -> bool {
    sent_by(source, slots, view) < Some(needed) && view.config.peer(source).is_some()
}

/// An absent peer must leave time for those that send their routes only after our End-of-RIB.
fn first_limit(limit: Duration) -> Duration {
    limit * 5 / 6
}

fn is_within(limit: Duration, waited: Duration, needed: Table) -> bool {
    match needed {
        Table::Whole => waited < limit,
        Table::Paused => waited < first_limit(limit),
    }
}

fn sent_by(peer: IpAddr, slots: &BTreeMap<SlotId, Senders>, view: &View) -> Option<Table> {
    let senders =
        (slots.get(&view.slot_of(peer))).filter(|it| it.restart == view.map.restart.number);
    senders?.done.get(&peer).copied()
}

impl Wait {
    /// The last peer's memberships can draw routes from peers that are done, and no marker follows those.
    fn is_quiet(&mut self, routes: Option<usize>, now: Instant) -> bool {
        self.on_demand.take_if(|it| Some(it.0) != routes);
        routes.is_none_or(|it| now >= self.on_demand.get_or_insert((it, now)).1 + QUIET_TIME)
    }

    fn advance(&mut self, has_all: bool, decider: &Decider, table: &LocRib) {
        let (shards, postponed) = (&decider.shards, table.postponed_since());
        self.stage = match self.stage {
            _ if !has_all => Stage::Receiving,
            Stage::Receiving if postponed.is_some() => Stage::Postponed(table.changed()),
            Stage::Postponed(at) if postponed.is_some_and(|it| it <= at) => self.stage,
            Stage::Receiving | Stage::Postponed(_) => Stage::Deciding(shards.last_turn(None)),
            Stage::Deciding(last) if shards.has_had(last, None) || shards.backlog() == 0 => {
                Stage::Committing(decider.proposals.in_flight())
            }
            stage => stage,
        };
    }
}
