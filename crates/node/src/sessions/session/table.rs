//! Whether a peer has sent its whole table, for which a restart of ours waits (RFC 4724 section 4.1).

use std::time::{Duration, Instant};

use super::Session;
use crate::clock::Tick;
use crate::senders::QUIET_TIME;

#[derive(Default)]
pub(super) struct TableWatch {
    /// The restart that it is about, and the length of our stream when that was first seen.
    asked: Option<(u32, u64)>,
    /// The most routes that the peer has had, and for how long we would have heard of more.
    peak: Option<(usize, Duration)>,
    looked: Option<Instant>,
    /// At how many ticks we could not hear it.
    deaf_ticks: usize,
    is_whole: bool,
}

impl super::Replica {
    /// The time since the peer's last message.
    pub(crate) fn unheard_for(&self) -> Duration {
        self.clocks.hold.total
    }
}

impl Session {
    /// Call it at each tick of the restart with this `number`. All that it vouches for has been fed.
    pub(crate) fn has_sent_table(&mut self, number: u32, now: Instant) -> bool {
        let Some(agreed) = self
            .fsm
            .established()
            .filter(|_| !self.fsm.has_put_off_end())
        else {
            return false;
        };
        let has_ended_all =
            (agreed.dialect.families.iter()).all(|it| self.replica.staleness.whole.contains(it));
        // One that is restarting too may be waiting for us.
        let owes_end = agreed.graceful_restart.is_some_and(|it| !it.restarting);
        if self.table.asked.is_none_or(|(asked, _)| asked != number) {
            self.table = TableWatch {
                asked: Some((number, self.fsm.proposed().written())),
                ..TableWatch::default()
            };
            self.timers.wake();
            self.timers.expire_keepalive(&self.fsm);
        }
        let routes = self.replica.routes.len();
        self.table.peak.take_if(|(most, _)| routes > *most);
        let time = now - self.table.looked.replace(now).unwrap_or(now);
        if self.timers.stood_still() {
            self.table.deaf_ticks += usize::from(!self.timers.heard_well());
            self.timers.wake();
        } else if let Some((_, quiet)) = &mut self.table.peak {
            *quiet += time.min(Tick::LONGEST);
        }
        let (_, quiet) = *self.table.peak.get_or_insert((routes, Duration::ZERO));
        let is_quiet = quiet >= QUIET_TIME && !self.fsm.has_unparsed_input(&self.replica);
        self.table.is_whole |=
            self.has_answered(number) && (has_ended_all || is_quiet && !owes_end);
        self.table.is_whole
    }

    /// A count that grows with its table, and while we may miss its routes, if it is sent other peers' memberships.
    /// Its End-of-RIB covers only those that we had by then.
    pub(crate) fn routes_on_demand(&self) -> Option<usize> {
        let is_constrained = (self.fsm.established()?.dialect.families)
            .contains(bgp::Family::RtConstrain)
            && self.peer.as_ref()?.group.rt_constrain.sends_memberships;
        is_constrained.then_some(self.table.peak?.0 + self.table.deaf_ticks)
    }

    /// The peer may have given this connection up during the outage. If not, it acknowledges new bytes.
    pub(crate) fn has_answered(&self, number: u32) -> bool {
        let asked = self.table.asked.filter(|it| it.0 == number);
        (self.fsm.established().zip(asked)).is_some_and(|(agreed, (_, written))| {
            agreed.hold_time == 0 || self.transport.tcp.acked() > written
        })
    }

    /// Whether our End-of-RIB may take stale routes from its peer, so that its first table waits for the end of a restart.
    pub(crate) fn is_deferrable(&self) -> bool {
        let ours = self.replica.origin.open.capabilities.graceful_restart;
        ours.is_some_and(|it| !it.families.is_empty())
            && (self.fsm.established()).is_some_and(|it| it.graceful_restart.is_some())
            && !self.holds().has_first_table()
    }
}
