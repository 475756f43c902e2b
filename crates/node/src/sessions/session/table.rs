//! Whether a peer has sent its whole table, for which a restart of ours waits (RFC 4724 section 4.1).

use std::time::{Duration, Instant};

use bgp::Families;
use bgp::Family::RtConstrain;
use bmp::Ending;
use cluster::{LogIndex, Restart};

use super::Session;
use crate::clock::Tick;
use crate::restart::senders::{QUIET_TIME, Table, Unfinished};

/// A peer that has given a connection up may still deliver what it had written, just before its reset.
const AFTER_SILENCE: Duration = Duration::from_secs(10);

/// What a peer with graceful restart is not sent yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Withheld {
    Nothing,
    EndOfRib,
    /// Those of these families, and every End-of-RIB.
    Routes(Families),
}

#[derive(Default)]
pub(super) struct TableWatch {
    /// The restart that it is about, and the length of our stream when that was first seen.
    asked: Option<(u32, u64)>,
    /// The most routes that the peer has had, and for how long we would have heard of more.
    peak: Option<(usize, Duration)>,
    looked: Option<Instant>,
    /// At how many ticks we could not hear it.
    deaf_ticks: usize,
    /// How much of its input had been parsed at the last look, and received when the quiet time was over.
    parsed: u64,
    quiet_at: Option<u64>,
    sent: Option<Table>,
    /// Since when the peer was last silent for too long, and when that was last seen.
    silence: Option<(Instant, Instant)>,
}

impl super::Replica {
    /// The time since the peer's last message.
    pub(crate) fn unheard_for(&self) -> Duration {
        self.clocks.hold.total
    }

    /// What a copy can tell of [`Session::silence`], while the session is established. BFD may have
    /// found the peer silent long before the timers show it.
    pub(crate) fn possible_silence(&self) -> Option<Duration> {
        let by_timers = super::timers::long_silence(&self.clocks, Some(self.phase.established()?));
        by_timers.or(self.bfd.as_ref().map(|_| crate::clock::REPEAT_INTERVAL))
    }
}

impl Session {
    /// Call it at each tick of the restart. All that it vouches for has been fed.
    pub(crate) fn sent_table(&mut self, restart: &Restart, now: Instant) -> Option<Table> {
        let number = restart.number;
        let agreed = (self.fsm.established()).filter(|_| !self.fsm.has_put_off_end())?;
        let (graceful_restart, has_ended_all) = (agreed.graceful_restart, self.has_ended_all());
        // Partial restarts follow each other while peers wait, and cast no doubt on a connection that has answered.
        if let Some((asked, _)) = self.table.asked.as_mut().filter(|_| restart.is_partial) {
            *asked = number;
        }
        if self.table.asked.is_none_or(|(asked, _)| asked != number) {
            self.table = TableWatch {
                asked: Some((number, self.fsm.proposed().written())),
                silence: self.table.silence,
                ..TableWatch::default()
            };
            self.timers.wake();
            self.timers.expire_keepalive(&self.fsm);
        }
        let is_quiet = self.has_stopped_growing(now);
        self.has_answered(number).then_some(())?;
        self.table.sent = match graceful_restart {
            _ if has_ended_all || self.table.sent == Some(Table::Whole) => Some(Table::Whole),
            None => is_quiet.then_some(Table::Whole),
            // Another cluster that was cut off from us waits as we do, and sets no Restart State either.
            Some(it) => {
                (is_quiet && (it.restarting || restart.is_partial)).then_some(Table::Paused)
            }
        };
        self.table.sent
    }

    /// Why its End-of-RIB may be missing, if it has graceful restart and has yet to send that in some family.
    ///
    /// Restart State alone does not show that a peer waits for us: FRR sets that for minutes after its start.
    pub(crate) fn unfinished(&self) -> Option<Unfinished> {
        let theirs = self.fsm.established()?.graceful_restart?;
        (!self.has_ended_all()).then_some(match theirs.restarting {
            true => Unfinished::Restarting,
            false => Unfinished::Sending,
        })
    }

    fn has_ended_all(&self) -> bool {
        (self.fsm.established()).is_some_and(|agreed| {
            (agreed.dialect.families.iter()).all(|it| self.replica.staleness.whole.contains(it))
        })
    }

    pub(crate) fn has_paused_table(&self) -> bool {
        self.table.sent == Some(Table::Paused)
    }

    fn has_stopped_growing(&mut self, now: Instant) -> bool {
        let Session {
            table,
            replica,
            timers,
            fsm,
            ..
        } = self;
        // The routes of its last connection say nothing about this one.
        let routes = replica.routes.live_len_since(replica.staleness.base);
        if table.peak.take_if(|(most, _)| routes > *most).is_some() {
            table.quiet_at = None;
        }
        let time = now - table.looked.replace(now).unwrap_or(now);
        // A busy peer always has some input waiting. Only if none is taken in could that hide growth.
        let has_parsed = std::mem::replace(&mut table.parsed, replica.parsed) < replica.parsed;
        if !timers.heard_well() || timers.stood_still() && !has_parsed {
            table.deaf_ticks += usize::from(!timers.heard_well());
            timers.wake();
        } else if let Some((_, quiet)) = &mut table.peak {
            *quiet += time.min(Tick::LONGEST);
        }
        let (_, quiet) = *table.peak.get_or_insert((routes, Duration::ZERO));
        quiet >= QUIET_TIME
            && (replica.parsed >= *table.quiet_at.get_or_insert(fsm.proposed().received())
                || !fsm.has_unparsed_input(replica))
    }

    /// The path to the peer may have been broken for so long, and long enough for either side to give the session up.
    pub(super) fn note_silence(&mut self, time: Duration, now: Instant) {
        let time = self.silence(now).unwrap_or_default().max(time);
        self.table.silence = Some((now.checked_sub(time).unwrap_or(now), now));
    }

    /// A peer that is still heard may no longer hear us. If its BFD finds that, it may close without naming a cause.
    pub(super) fn note_ending(&mut self, ending: &Ending, now: Instant) {
        let patience = self.replica.bfd_patience();
        // Its BFD cannot have expired so soon after it has acknowledged bytes of ours.
        let heard_us = (self.transport.delivered_at()).unwrap_or(self.timers.started);
        let may_have_expired = patience.is_some_and(|it| now >= heard_us + it);
        let may_be_deaf = match ending {
            Ending::PeerClosed => may_have_expired,
            Ending::Received(message) => match message[bgp::HEADER_LEN..] {
                // Hold Timer Expired, the Cease "BFD is down", and a Cease without a subcode.
                [4, ..] | [6, 10, ..] => true,
                [6, 0, ..] => may_have_expired,
                _ => false,
            },
            _ => false,
        };
        if may_be_deaf {
            self.note_silence(patience.unwrap_or_default(), now);
        }
    }

    /// How long ago the silence began that would explain an end of the session now, if there was one.
    pub(crate) fn silence(&self, now: Instant) -> Option<Duration> {
        let Some((since, seen)) = self.table.silence else {
            // A successor can be sent the peer's reset before its first tick.
            return self.timers.long_silence(&self.fsm);
        };
        (now <= seen + AFTER_SILENCE).then(|| now - since)
    }

    /// Returns whether it may ask export for anything. A withheld End-of-RIB will follow the decisions up to `index`.
    ///
    /// Our memberships always go out, as the peer would otherwise never send the routes for which a restart waits.
    pub(crate) fn withhold(&mut self, withheld: Withheld, index: LogIndex) -> bool {
        let Some(families) = self.fsm.established().map(|it| it.dialect.families) else {
            return true;
        };
        if self.adj_rib_out().withholds_end_of_rib() != (withheld != Withheld::Nothing)
            && let Some(proposals) = self.fsm.proposals()
        {
            proposals.change_due(|adj_rib_out| match withheld {
                Withheld::Nothing => adj_rib_out.allow_end_of_rib(index),
                _ => {
                    adj_rib_out.withhold_end_of_rib(families.iter().filter(|&it| it != RtConstrain))
                }
            });
        }
        let mut deferred = match withheld {
            Withheld::Routes(them) => them,
            _ => Families::NONE,
        };
        deferred.remove(RtConstrain);
        if std::mem::replace(&mut self.subscription.deferred, deferred) != deferred {
            self.subscription.cancel();
        }
        deferred.is_empty() || families.iter().any(|it| !deferred.contains(it))
    }

    /// A count that grows with its table, and while we may miss its routes, if it is sent other peers' memberships.
    /// Its End-of-RIB covers only those that we had by then.
    pub(crate) fn routes_on_demand(&self) -> Option<usize> {
        let is_constrained = (self.fsm.established()?.dialect.families).contains(RtConstrain)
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

    /// Whether our End-of-RIB may take stale routes from its peer, so that it waits for the end of a restart.
    pub(crate) fn is_deferrable(&self) -> bool {
        let ours = self.replica.origin.open.capabilities.graceful_restart;
        ours.is_some_and(|it| !it.families.is_empty())
            && (self.fsm.established()).is_some_and(|it| it.graceful_restart.is_some())
            && !self.adj_rib_out().has_first_table()
    }
}
