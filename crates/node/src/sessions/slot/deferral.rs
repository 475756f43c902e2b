//! A group's part in a [restart](cluster::Restart) of the router: it notices an outage that peers may have
//! taken for one, and tells all nodes which of its peers have sent their tables.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use cluster::{Request, RestartFinding, RestartReport, SlotId};

use super::Slots;
use super::owner::Stage;
use crate::clock::REPEAT_INTERVAL;
use crate::feed::Feed;
use crate::senders::Senders;
use crate::sessions::session::{Replica, time_between_keepalives};
use crate::view::View;

/// A node without a majority commits no KEEPALIVE, and its lease may last this much longer.
const SILENCE_WITHIN_LEASE: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct Deferral {
    /// After an outage: the number of the restart before it, and when to tell the log again.
    outage: Option<(u32, Instant)>,
    /// What all nodes in service have been told.
    told: BTreeMap<SlotId, Senders>,
}

impl Deferral {
    pub(super) fn follow(&mut self, old: &View, view: &View) {
        let has_entered =
            (view.map.in_service()).any(|it| view.map.tenure(it) != old.map.tenure(it));
        (self.told)
            .retain(|&slot, _| !has_entered && view.slot(slot).epoch == old.slot(slot).epoch);
        (self.outage).take_if(|(number, _)| *number != view.map.restart.number);
    }
}

impl Slots {
    /// Whether the first tables of peers with graceful restart must wait.
    pub(crate) fn is_deferring(&self) -> bool {
        self.view.is_restarting() || self.deferral.outage.is_some()
    }

    /// The node has a lease again, after a `gap`. If a majority had served meanwhile, it would have taken
    /// this node's copies away. So the sessions of which it still has whole copies have heard nothing.
    pub(crate) fn handle_gap(&mut self, gap: Duration, now: Instant) {
        let may_have_timed_out = |replica: &Replica| {
            let hold_time = replica.phase.established().map_or(0, |it| it.hold_time);
            let hold_time = Duration::from_secs(hold_time.into());
            let slot = self.view.slot(cluster::slot_of(replica.peer()));
            let patience =
                (!hold_time.is_zero()).then(|| hold_time - time_between_keepalives(hold_time));
            let mut patiences = patience.into_iter().chain(replica.bfd_patience());
            patiences.any(|it| SILENCE_WITHIN_LEASE + gap >= it)
                && slot.copies().any(|it| it == self.view.me)
        };
        if self.view.config.restart.deferral_time > 0 && self.replicas().any(may_have_timed_out) {
            self.deferral.outage = Some((self.view.map.restart.number, now));
        }
    }

    /// Call it at each tick.
    pub(super) fn review_deferral(&mut self, now: Instant) {
        let (view, deferral) = (&self.view, &mut self.deferral);
        if let Some((_, due)) = deferral.outage.as_mut().filter(|it| it.1 <= now) {
            *due = now + REPEAT_INTERVAL;
            let report = RestartReport::new(&view.map, RestartFinding::Outage);
            self.output.requests.push(Request::Restart(report));
        }
        if view.config.restart.deferral_time == 0 {
            return;
        }
        for owner in self
            .owned
            .values_mut()
            .filter(|it| it.stage == Stage::Serving)
        {
            let mut senders = Senders {
                restart: view.map.restart.number,
                ..Senders::default()
            };
            for session in &mut owner.sessions {
                if session.fsm.is_routing() && session.replica.routes.live_len() > 0 {
                    senders.with_routes.insert(session.address());
                }
                if view.is_restarting() && session.has_sent_table(senders.restart, now) {
                    senders.done.insert(session.address());
                }
            }
            if deferral.told.get(&owner.id()) != Some(&senders) {
                deferral.told.insert(owner.id(), senders.clone());
                self.feeder.broadcast(Feed::Senders(owner.id(), senders));
            }
        }
    }
}
