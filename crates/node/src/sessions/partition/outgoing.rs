//! A group's slots while their cluster hands its sessions over to another.
//!
//! In the pause no input is acknowledged, and output goes on. Once the table is at rest, the slots are
//! *sealed*: nothing more enters their journals, so all that they can still send is what the other cluster
//! is given (I2). Only the owner knows of its seal, so the log ends the pause when any slot moves.

use std::time::Instant;

use cluster::{Attempt, ClusterMode, SLOTS};
use handover::{Count, Reply, Result, failed};
use rand::Rng;
use rib::LogIndex;

use super::{Slots, owner::Stage};
use crate::messages::Reading;
use crate::sessions::journal::HoldDown;
use crate::sessions::session::Session;
use crate::upgrade;
use crate::upgrade::{Departure, terms};
use crate::view::View;

/// About a millisecond's worth.
const TAP_BYTES: usize = 64 << 10;
/// Changes that the other cluster has yet to fetch may take one part in so many of a node's budget.
const BACKLOG_PARTS: usize = 16;

/// What the sessions may put into their journals.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Gate {
    #[default]
    Open,
    NoInput,
    /// No UPDATEs either.
    Sealing,
    /// Nothing. A shadow's are like this all the time.
    Sealed,
}

impl Slots {
    /// Streams that are not read begin anew, the longest first, rather than outgrow this group's share (I9).
    pub(super) fn limit_taps(&mut self) {
        let View {
            me, map, budget, ..
        } = &self.view;
        if !matches!(map.cluster_mode, ClusterMode::Offered(..)) {
            return;
        }
        let slots = map.slots.iter().filter(|it| it.owner == *me).count();
        let mut room_bytes =
            budget.total_bytes / BACKLOG_PARTS / slots.max(1) * self.owned.values().count();
        let sessions = self.owned.values().flat_map(|it| it.sessions.iter());
        if sessions.map(Session::tap_backlog_bytes).sum::<usize>() <= room_bytes {
            return;
        }
        let mut sessions = Vec::from_iter(self.sessions_mut());
        sessions.sort_by_key(|it| it.tap_backlog_bytes());
        for session in sessions {
            match room_bytes.checked_sub(session.tap_backlog_bytes()) {
                Some(left) => room_bytes = left,
                None => session.end_tap(),
            }
        }
    }

    pub(super) fn follow_cluster_mode(&mut self, old: &ClusterMode, now: Instant) {
        let cluster_mode = &self.view.map.cluster_mode;
        // The time as a shadow was no outage of the sessions.
        if !old.speaks() {
            self.last_tick = now;
        }
        self.gate = match cluster_mode.pause() {
            _ if !cluster_mode.speaks() => Gate::Sealed,
            None => Gate::Open,
            pause if pause == old.pause() => self.gate.max(Gate::NoInput),
            Some(_) => Gate::NoInput,
        };
        if cluster_mode.attempt() != old.attempt() {
            self.sessions_mut().for_each(Session::end_tap);
            self.owned
                .values_mut()
                .for_each(|it| it.mirrors.forget_streams());
        } else if cluster_mode != old {
            self.owned
                .values_mut()
                .for_each(|it| it.sessions.wake_all());
        }
    }

    /// Its slots, once it has taken them all over under a map that names this attempt.
    pub(super) fn share_in(&self, attempt: Attempt) -> Option<handover::Share> {
        let mine = || self.share.iter().filter(|&&it| self.serves(it));
        let is_serving = |&it: &_| {
            self.owned
                .get(it)
                .is_some_and(|it| it.stage == Stage::Serving)
        };
        (self.view.map.cluster_mode.attempt() == attempt && mine().all(is_serving))
            .then(|| upgrade::share(&self.view, mine().count(), SLOTS))
    }

    /// Whether this pause has reached it. It fails once that is over.
    fn is_in_pause(&self, (attempt, round): (Attempt, u32)) -> Result<bool> {
        match &self.view.map.cluster_mode {
            cluster_mode if cluster_mode.pause() == Some((attempt, round)) => Ok(true),
            cluster_mode if *cluster_mode == ClusterMode::Offered(attempt, round) => Ok(false),
            _ => Err(failed("the pause is over")),
        }
    }

    /// Whether all that it has acknowledged is in the feed, and it acknowledges no more.
    pub(crate) fn is_drained(&self, pause: (Attempt, u32)) -> Result<bool> {
        Ok(self.is_in_pause(pause)?
            && self.share_in(pause.0).is_some()
            && self.sessions().all(Session::is_drained))
    }

    /// Adds a slice of its routes to `reply`. If it `is_last` or there are no more, it also lists its streams, and returns true.
    pub(crate) fn tap(
        &mut self,
        attempt: Attempt,
        restart: &[u64],
        is_last: bool,
        reply: &mut Reply,
    ) -> Result<bool> {
        let share = self
            .share_in(attempt)
            .filter(|_| self.view.map.cluster_mode.speaks());
        let share = share.ok_or_else(|| failed("sessions are moving between nodes"))?;
        let (mut budget_bytes, mut has_more) = (TAP_BYTES, false);
        for owner in self.owned.values_mut() {
            for at in 0..owner.sessions.len() {
                if (owner.sessions[at].tap_position())
                    .is_some_and(|it| restart.binary_search(&it.stream).is_ok())
                {
                    owner.sessions[at].end_tap();
                }
                if budget_bytes > 0 && !owner.sessions[at].is_tapped() {
                    let id = self.rng.random_range(1..u64::MAX);
                    reply
                        .pieces
                        .push(owner.sessions[at].tap(id, &mut budget_bytes)?);
                }
                has_more |= !owner.sessions[at].is_tapped();
            }
        }
        if is_last || !has_more {
            reply.has_more |= has_more;
            reply.shares.push(share);
            reply
                .streams
                .extend(self.sessions().filter_map(Session::tap_position));
        }
        Ok(is_last || !has_more)
    }

    /// Whether the peers that keep up have been sent the table as of `index`, and have acknowledged most of it.
    pub(crate) fn has_sent(&self, index: LogIndex) -> bool {
        const LITTLE_BYTES: u64 = 4 << 10;
        let keeps_up = |it: &&Session| {
            it.replica.reading == Reading::Prompt
                && it.exported().is_some()
                && it.adj_rib_out().is_level()
        };
        self.sessions().filter(keeps_up).all(|it| {
            (it.adj_rib_out().reached() >= index || it.adj_rib_out().holds_nothing())
                && it.replica.written <= it.transport.tcp.acked() + LITTLE_BYTES
        })
    }

    /// Its sessions as they are.
    pub(crate) fn departures(&self) -> Vec<Departure> {
        self.sessions()
            .map(|it| it.depart(self.view.config.clone()))
            .collect()
    }

    /// Seals its slots, which takes several calls. The last returns what there is besides the sessions.
    pub(crate) fn seal_for(&mut self, pause: (Attempt, u32)) -> Result<Option<Reply>> {
        if !self.is_drained(pause)? {
            return Ok(None);
        }
        if self.gate < Gate::Sealing {
            self.gate = Gate::Sealing;
            self.sessions_mut().for_each(Session::leave_stream);
        }
        if self
            .owned
            .values()
            .any(|it| it.journal.applied() < it.journal.last())
            || self.sessions().any(|it| it.replica.place.is_some())
        {
            return Ok(None);
        }
        self.gate = Gate::Sealed;
        // A session that sleeps has yet to count that time on its timers (I16).
        let last_tick = self.last_tick;
        self.sessions_mut()
            .for_each(|it| _ = it.current_replica(last_tick));
        if let Some(session) = self.sessions().find(|it| !it.is_tapped()) {
            return Err(failed(format!(
                "the routes of {} have changed in the pause",
                session.address()
            )));
        }
        Ok(Some(Reply {
            shares: Vec::from_iter(self.share_in(pause.0)),
            hold_downs: self.hold_downs().map(write_hold_down).collect(),
            ..Reply::default()
        }))
    }
}

fn write_hold_down(hold: &HoldDown) -> handover::HoldDown {
    let HoldDown {
        peer,
        left,
        reason,
        max_prefixes,
        max_prefixes_in,
    } = hold.clone();
    let count = |(family, count)| Count {
        family: terms::number(family),
        count,
    };
    handover::HoldDown {
        peer: peer.to_string(),
        left_ms: left.as_millis() as u64,
        reason,
        max_prefixes,
        max_prefixes_in: max_prefixes_in.into_iter().map(count).collect(),
    }
}
