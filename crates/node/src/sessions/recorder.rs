//! What a group of sessions notes for operators as it goes. Routing never reads it, and all of it is bounded.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use bgp::{Cease, Notification};
use cluster::Map;
use config::{Peer, Verdict};
use rib::LogIndex;

use super::partition::Output;
use super::session::{Event, LastState, Session};
use crate::clock::WallClock;
use crate::observe::Severity::{Info, Notice, Warning};
use crate::observe::{Counters, Effect, EventLog, SlotLife};

/// With so many marks, those are dropped that make a lag no more exact than one part in [`PRECISION`].
const MARKS: usize = 4096;
const PRECISION: u32 = 100;
const ENDINGS: usize = 1024;

#[derive(Default)]
pub(crate) struct Recorder {
    pub(crate) counters: Counters,
    /// How the last sessions ended, for BMP.
    pub(crate) endings: std::collections::VecDeque<(rib::SessionId, bmp::Ending)>,
    /// When the table's newest change was which. They turn a view into a lag.
    marks: Vec<(LogIndex, Instant)>,
}

/// Whether the journal's `reason` for a connection's end is a NOTIFICATION, and not that of a collision (RFC 4271 section 6.8).
fn names_a_fault(reason: &str) -> bool {
    let notification = (reason.strip_prefix("sent ")).or(reason.strip_prefix("received "));
    notification.is_some_and(|it| !it.contains(&Notification::cease(Cease::Collision).to_string()))
}

impl Recorder {
    pub(crate) fn note_output(
        &mut self,
        output: &mut Output,
        map: &Map,
        log: &mut EventLog,
        now: Instant,
    ) {
        self.counters.received_bytes += std::mem::take(&mut output.received_bytes);
        self.counters.sent_bytes += std::mem::take(&mut output.sent_bytes);
        self.counters.journal_records += std::mem::take(&mut output.records);
        (output.events.drain(..))
            .for_each(|(peer, event)| self.note_event(peer, event, map, log, now));
    }

    fn note_event(
        &mut self,
        peer: IpAddr,
        event: Event,
        map: &Map,
        log: &mut EventLog,
        now: Instant,
    ) {
        let life = SlotLife::of(peer, map).unwrap_or_default();
        match event {
            Event::Established => {
                tracing::info!(%peer, "session established");
                self.counters.sessions_established += 1;
                log.note(peer, Notice, "session established".to_owned(), now)
                    .effect = Effect::Up(life);
            }
            Event::TakenOver => {
                self.counters.sessions_taken_over += 1;
                log.note(peer, Info, "session moved here".to_owned(), now)
                    .effect = Effect::Up(life);
            }
            Event::ConnectionLost(reason) => {
                tracing::warn!(%peer, "connection lost; its routes stay while it restarts: {reason}");
                self.counters.sessions_ended += 1;
                let text = format!("connection lost; its routes stay: {reason}");
                log.note(peer, Warning, text, now).effect = Effect::Restarting(reason);
            }
            Event::LateCause(reason) => {
                let text = format!("before that reset: {reason}");
                tracing::warn!(%peer, "{text}");
                log.note(peer, Warning, text, now).effect = Effect::Failed(reason);
            }
            Event::Ended { reason, last_state } => {
                self.note_end((peer, life), reason, last_state, log, now)
            }
            Event::Down(session, ending) => {
                if self.endings.len() == ENDINGS {
                    self.endings.pop_front();
                }
                self.endings.push_back((session, ending.shortened()));
            }
            Event::BfdUp => {
                tracing::info!(%peer, "BFD is up");
                log.note(peer, Notice, "BFD is up".to_owned(), now);
            }
            Event::BfdDown(reason) => {
                tracing::warn!(%peer, "BFD is down: {reason}");
                self.counters.bfd_downs += 1;
                log.note(peer, Warning, format!("BFD is down: {reason}"), now);
            }
            Event::StaleRoutesExpired => {
                tracing::warn!(%peer, "no End-of-RIB or End-of-RR came, so the stale routes are dropped");
            }
            Event::NearMaxPrefixes {
                routes,
                max_prefixes,
            } => {
                let text = format!(
                    "it has {routes} routes, and nears its `max_prefixes` of {max_prefixes}"
                );
                tracing::warn!(%peer, "{text}");
                log.note(peer, Warning, format!("warning: {text}"), now);
            }
            Event::TrustChanged { flood_began: true } => {
                tracing::warn!(%peer, "its connection is flooded with useless segments, so its packets are policed");
            }
            Event::TrustChanged { flood_began: false } | Event::KeptAlive => {}
        }
    }

    fn note_end(
        &mut self,
        (peer, life): (IpAddr, SlotLife),
        reason: String,
        last_state: LastState,
        log: &mut EventLog,
        now: Instant,
    ) {
        // A restarting session was counted when it lost its connection.
        self.counters.sessions_ended +=
            u64::from(matches!(last_state, LastState::Established { .. }));
        let (text, effect) = if last_state == LastState::Opening {
            tracing::info!(%peer, "session not established: {reason}");
            let text = format!("session not established: {reason}");
            match names_a_fault(&reason) {
                true => (text, Effect::Failed(reason)),
                false => (text, Effect::Abandoned(reason)),
            }
        } else {
            tracing::warn!(%peer, "session ended: {reason}");
            let text = format!("session ended: {reason}");
            match last_state {
                LastState::Established {
                    has_graceful_restart,
                } => (text, Effect::Down(life, reason, has_graceful_restart)),
                _ => (text, Effect::NotBack(life, reason)),
            }
        };
        let severity = effect.error().map_or(Info, |_| Warning);
        log.note(peer, severity, text, now).effect = effect;
    }

    pub(crate) fn note_change(&mut self, changed: LogIndex, at: Instant) {
        // A node that is catching up may know of later ones from the others.
        if self.marks.last().is_none_or(|&(index, _)| index < changed) {
            self.marks.push((changed, at));
        }
        if self.marks.len() >= MARKS {
            self.marks = thinned(&self.marks, at);
        }
    }

    /// Indexes start again in a new generation.
    pub(crate) fn forget_changes(&mut self) {
        self.marks.clear();
    }

    pub(crate) fn ages(&self, now: Instant) -> Vec<(LogIndex, Duration)> {
        let age = |(index, at)| (index, now.saturating_duration_since(at));
        thinned(&self.marks, now).into_iter().map(age).collect()
    }

    /// A decision is as old as any node has known it, or a later one.
    pub(crate) fn learn_ages(&mut self, ages: &[(LogIndex, Duration)], now: Instant) {
        let mark = |&(index, age)| Some((index, now.checked_sub(age)?));
        self.marks.extend(ages.iter().filter_map(mark));
        self.marks.sort_unstable();
        let mut earliest = now;
        for (_, at) in self.marks.iter_mut().rev() {
            earliest = earliest.min(*at);
            *at = earliest;
        }
        self.marks.dedup_by_key(|(index, _)| *index);
        self.marks = thinned(&self.marks, now);
    }

    pub(crate) fn lag_s(&self, session: &Session, clock: WallClock, now: Instant) -> f64 {
        let held = session.adj_rib_out().reached();
        let missed = self.marks.partition_point(|&(index, _)| index <= held);
        let mark = self.marks.get(missed);
        let is_served = session.replica.phase.established().is_some() && !is_sent_nothing(session);
        let age = (mark.filter(|_| is_served)).map(|&(_, at)| now.saturating_duration_since(at));
        // A first table is owed only since the session began, which is known in whole seconds.
        let times = clock.unix_time_s(now).zip(session.replica.life.since_s);
        let uptime_s = times.map_or(0, |(now_s, since_s)| now_s.saturating_sub(since_s + 1));
        let owned_for = now.saturating_duration_since(session.owned_since());
        let longest = owned_for.max(Duration::from_secs(uptime_s));
        age.map_or(0.0, |age| age.min(longest).as_secs_f64())
    }
}

/// A mark stands for all indexes since the one before, so a run of close ones becomes its last index and its first time.
fn thinned(marks: &[(LogIndex, Instant)], now: Instant) -> Vec<(LogIndex, Instant)> {
    let mut kept: Vec<(LogIndex, Instant)> = Vec::new();
    for &(index, at) in marks {
        match kept.last_mut() {
            Some((last, began)) if at - *began <= now.saturating_duration_since(at) / PRECISION => {
                *last = index
            }
            _ => kept.push((index, at)),
        }
    }
    kept
}

/// Whether the peer holds no route and may have none. It then has no view.
fn is_sent_nothing(session: &Session) -> bool {
    let rejects_all = |peer: &Peer| peer.group.export.constant() == Some(Verdict::Reject);
    session.adj_rib_out().holds_nothing() && session.peer.as_ref().is_some_and(rejects_all)
}

#[cfg(test)]
mod tests {
    use config::Config;

    use super::*;
    use crate::sessions::session::tests::{CONFIG, taken_over};

    #[test]
    fn a_peer_that_is_sent_nothing_does_not_lag() {
        let now = Instant::now();
        let (mut recorder, mut session) = (Recorder::default(), taken_over(Vec::new(), now));
        recorder.marks.push((LogIndex(5), now));
        let later = now + Duration::from_secs(60);
        assert_eq!(recorder.lag_s(&session, WallClock::default(), later), 60.0);

        let text = CONFIG.replace("role = 'client'", "role = 'client', export = 'shut'");
        let config = Config::parse(&format!("{text}\npolicy.shut.default = 'reject'")).unwrap();
        session.handle_config(&config);
        assert_eq!(recorder.lag_s(&session, WallClock::default(), later), 0.0);
    }

    #[test]
    fn a_lag_outlasts_a_move_to_a_node_that_has_just_started_and_an_hour_of_churn() {
        let (began, hour) = (Instant::now(), Duration::from_secs(3600));
        let (mut old, mut new, now) = (Recorder::default(), Recorder::default(), began + hour);
        (1..72_000).for_each(|it| old.note_change(LogIndex(it.into()), began + hour / 72_000 * it));
        new.note_change(LogIndex(72_000), now);
        new.learn_ages(&old.ages(now), now);
        let (mut session, clock) = (taken_over(Vec::new(), now), WallClock::new(hour * 9, now));
        for (uptime_s, lag_s) in [(7200, 3600.0), (61, 60.0)] {
            session.replica.life.since_s = Some(9 * 3600 - uptime_s);
            for recorder in [&old, &new] {
                assert_eq!(recorder.lag_s(&session, clock, now).round(), lag_s);
                assert!(recorder.marks.len() < MARKS);
            }
        }
    }
}
