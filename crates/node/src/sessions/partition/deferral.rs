//! A group's part in a [restart](cluster::Restart) of the router: it notices an outage that peers may have
//! taken for one, and tells all nodes which of its peers have sent their tables.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bgp::Family::LinkState;
use cluster::{NodeId, Request, RestartFinding, RestartReport, SlotId};

use super::Slots;
use super::owner::Stage;
use crate::clock::REPEAT_INTERVAL;
use crate::messages::feed::Feed;
use crate::restart::senders::{Producer, Senders};
use crate::sessions::session::{Replica, Session, Withheld, time_between_keepalives};
use crate::view::View;

/// An outage has lasted up to this long when a lease ends, or a gateway counts as lost.
const UNNOTICED_SILENCE: Duration = Duration::from_millis(1500);
/// By then the sessions of a node that has lost its way to the peers have moved, if another node has one.
const LONGEST_LONE_CUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Deferral {
    /// The least of its sessions and their copies, as of the last tick with a lease. Resets that have waited
    /// out an outage can end them before the next lease comes.
    patience: Option<Duration>,
    /// Since when this node's way to some established peer has been down.
    cut_off_since: Option<Instant>,
    /// What all nodes in service have been told.
    told: BTreeMap<SlotId, Senders>,
}

impl Deferral {
    pub(super) fn follow(&mut self, old: &View, view: &View) {
        let has_entered =
            (view.map.in_service()).any(|it| view.map.tenure(it) != old.map.tenure(it));
        (self.told)
            .retain(|&slot, _| !has_entered && view.slot(slot).epoch == old.slot(slot).epoch);
        // A majority that serves on takes this node's copies away.
        if !view.map.cluster_mode.speaks()
            || !(view.map.slots.iter()).any(|slot| slot.copies().any(|it| it == view.me))
        {
            self.patience = None;
        }
    }
}

impl Slots {
    /// Whether a restart is running, or about to.
    pub(super) fn is_deferring(&self) -> bool {
        self.view.is_restarting() || self.withholding.outage.is_some()
    }

    pub(crate) fn is_deferred(&self, session: &Session) -> bool {
        self.withholding.of(&self.view, session, false) != Withheld::Nothing
    }

    pub(crate) fn handle_cut_off_peers(&mut self, peers: Arc<BTreeSet<IpAddr>>) {
        if !std::mem::replace(&mut self.withholding.cut_off, peers)
            .is_subset(&self.withholding.cut_off)
        {
            self.wake_all();
        }
    }

    pub(crate) fn handle_source_saved(&mut self, peer: IpAddr, node: NodeId) {
        if let Some(owner) = self.owned.get_mut(self.view.slot_of(peer)) {
            (owner.sessions).for_each_of(peer, |it| it.handle_address_saved(node));
        }
    }

    /// The node has a lease again, after a `gap`.
    pub(crate) fn handle_gap(&mut self, gap: Duration, now: Instant) {
        if self.deferral.patience.is_some_and(|it| gap >= it) {
            self.note_outage(now);
        }
    }

    /// Call it at each tick. To its peers, a cluster that has lost its links to them is as good as dead.
    pub(super) fn review_cuts(
        &mut self,
        is_cut_off_from: Option<impl Fn(IpAddr) -> bool>,
        now: Instant,
    ) {
        let Some(is_cut_off_from) = is_cut_off_from else {
            self.deferral.cut_off_since = None;
            return;
        };
        let since = self.deferral.cut_off_since.unwrap_or(now);
        let (mut is_cut_off, mut is_outage) = (false, false);
        for Session { replica, .. } in self.sessions().filter(|it| is_cut_off_from(it.address())) {
            is_cut_off |= replica.phase.established().is_some();
            is_outage |= now - since >= LONGEST_LONE_CUT
                && patience(replica)
                    .is_some_and(|it| (now - since).min(replica.unheard_for()) >= it);
        }
        self.deferral.cut_off_since = is_cut_off.then_some(since);
        if is_outage && !self.withholding.concerns_all(&self.view) {
            self.note_outage(now);
        }
    }

    fn note_outage(&mut self, now: Instant) {
        if self.view.config.restart.deferral_time > 0 {
            self.withholding.outage = Some((self.view.map.restart.number, now));
        }
    }

    /// Call it at each tick.
    pub(crate) fn review_deferral(&mut self, now: Instant) {
        let config = &self.view.config;
        let has_patience = config.restart.deferral_time > 0 && self.view.map.cluster_mode.speaks();
        let is_needed = (config.restart.deferral_time > 0 || config.learns_igp())
            && (self.is_census_due() || self.view.is_restarting());
        if is_needed {
            self.summarise();
            let each = self.summaries(|it| &it.patience, |all| all.filter_map(patience).min());
            self.deferral.patience = each.flatten().copied().min();
        }
        self.deferral.patience.take_if(|_| !has_patience);
        let (view, deferral) = (&self.view, &mut self.deferral);
        if let Some((_, due)) = self.withholding.outage.as_mut().filter(|it| it.1 <= now) {
            *due = now + REPEAT_INTERVAL;
            let report = RestartReport::new(&view.map, RestartFinding::Outage);
            self.output.requests.push(Request::Restart(report));
        }
        if !is_needed {
            return;
        }
        for owner in self
            .owned
            .values_mut()
            .filter(|it| it.stage == Stage::Serving)
        {
            let is_told = std::mem::replace(&mut owner.sessions.summary.are_senders_told, true);
            if is_told && !view.is_restarting() {
                continue;
            }
            let mut senders = Senders {
                restart: view.map.restart.number,
                ..Senders::default()
            };
            for session in &owner.sessions {
                // A shadow's mirror is established also while its peer is away.
                if session.replica.phase.established().is_some() && view.map.cluster_mode.speaks() {
                    senders
                        .connected
                        .insert(session.address(), session.replica.id);
                }
                if session.fsm.is_routing() && session.replica.routes.live_len() > 0 {
                    senders.with_routes.insert(session.address());
                }
                if session.fsm.established().is_some()
                    && session.replica.routes.live_len_of(LinkState) > 0
                {
                    senders.producers.push(Producer {
                        address: session.address(),
                        session: session.replica.source(),
                        is_whole: session.replica.staleness.whole.contains(LinkState),
                    });
                }
            }
            if view.is_restarting() {
                owner.sessions.wake_all();
            }
            for session in owner.sessions.awake_mut().filter(|_| view.is_restarting()) {
                if let Some(table) = session.sent_table(&view.map.restart, now) {
                    senders.done.insert(session.address(), table);
                }
                if let Some(why) = session.unfinished().filter(|_| view.map.restart.is_partial) {
                    senders.unfinished.insert(session.address(), why);
                }
                senders.is_reached |= session.has_answered(senders.restart);
                if let Some(routes) = session.routes_on_demand() {
                    *senders.on_demand.get_or_insert(0) += routes;
                }
            }
            if deferral.told.get(&owner.id()) != Some(&senders) {
                deferral.told.insert(owner.id(), senders.clone());
                self.feeder.broadcast(Feed::Senders(owner.id(), senders));
            }
        }
    }
}

/// The shortest outage, from when it is noticed, in which the peer may give an established session up.
fn patience(replica: &Replica) -> Option<Duration> {
    let hold_time = Duration::from_secs(replica.phase.established()?.hold_time.into());
    let of_bgp = (!hold_time.is_zero()).then(|| hold_time - time_between_keepalives(hold_time));
    let least = of_bgp.into_iter().chain(replica.bfd_patience()).min()?;
    Some(least.saturating_sub(UNNOTICED_SILENCE))
}

#[cfg(test)]
mod tests {
    use super::super::copy::SlotReplica;
    use super::*;
    use crate::sessions::session::tests::{CONFIG, taken_over};

    /// Bug 591.
    #[test]
    fn an_outage_counts_although_its_sessions_have_ended_unless_others_have_served_meanwhile() {
        let text = CONFIG.replace(
            "role = 'client'",
            "role = 'client', graceful_restart = true",
        );
        for (gap_s, is_taken_out, is_outage) in
            [(100, false, true), (1, false, false), (100, true, false)]
        {
            let (mut view, now) = (
                View::lone(config::Config::parse(&text).unwrap()),
                Instant::now(),
            );
            let mut slots = Slots::new(Vec::new(), &view, 1500, 0, now);
            let mut copy = SlotReplica::empty(view.slot(SlotId(0)).born);
            let mut replica = taken_over(Vec::new(), now).replica;
            if let crate::sessions::journal::Phase::Established(agreed) = &mut replica.phase {
                agreed.hold_time = 9;
            }
            copy.replicas.push(replica);
            slots.copies.insert(SlotId(0), copy);
            slots.review_deferral(now);
            slots.copies.remove(SlotId(0));
            if is_taken_out {
                (Arc::make_mut(&mut view.map).slots.iter_mut())
                    .for_each(|it| it.owner = cluster::NodeId::of("b"));
            }
            slots.follow(&view, now);
            slots.handle_gap(Duration::from_secs(gap_s), now);
            assert_eq!(slots.is_deferring(), is_outage);
        }
    }
}
