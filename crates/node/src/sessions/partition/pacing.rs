//! A group's two parts in [pacing](crate::flow::pacing): it sends pacing tokens behind its sessions' routes, and
//! it says how much of the Loc-RIB it has sent.
//!
//! Only lag that is our own counts. A peer that reads slowly, is far away or has asked for a whole
//! table gets merged changes later, and slows nobody's input (I11).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use cluster::{LogIndex, SlotId};
use rib::SessionId;

use super::Slots;
use super::owner::Stage;
use crate::clock::TICK;
use crate::flow::export_debt::{SAMPLED_PEERS, Samples};
use crate::flow::pacing::{ByWork, LONGEST_EXPORT_WAIT, PacingToken, Passed, Work};
use crate::sessions::session::Session;

/// A session that is so many ticks behind has dropped out of the shared passes, or has had nothing to be sent.
/// Only bulk work waits for it, and only while it has a backlog that we send too slowly.
const STRAGGLER_TICKS: u32 = 5;

#[derive(Default)]
pub(super) struct Pacing {
    last: PacingToken,
    /// The round trip to the farthest node.
    pub(super) distance: Duration,
    /// The sessions whose credit waits for each pacing token.
    out: ByWork<VecDeque<(PacingToken, SlotId, SessionId)>>,
    /// The indexes that pacing tokens wait for, and those that they have waited for lately.
    awaited: ByWork<VecDeque<(Instant, LogIndex)>>,
    lately: VecDeque<(Instant, LogIndex)>,
    /// The last that they have stopped waiting for.
    exported: ByWork<LogIndex>,
    /// Those who have not been sent this much are stragglers.
    low_watermark: LogIndex,
    /// Something may have been sent, or is newly awaited, since all sessions were last looked at.
    pub(super) has_news: bool,
}

impl Slots {
    /// Sends one pacing token for all the sessions that have parsed enough since their last.
    pub(super) fn send_pacing_token(&mut self, now: Instant) {
        let Pacing {
            last,
            out,
            distance,
            ..
        } = &mut self.pacing;
        let pacing_token = last.next();
        for owner in self
            .owned
            .ready_mut()
            .filter(|it| it.stage == Stage::Serving)
        {
            let slot = owner.id();
            for session in owner.sessions.ready_mut() {
                session.set_distance(*distance);
                if let Some(work) = session.take_pacing_token(pacing_token, now) {
                    out[work as usize].push_back((pacing_token, slot, session.replica.id));
                    *last = pacing_token;
                }
            }
        }
        if *last == pacing_token {
            self.feeder.send_pacing_token(pacing_token);
        }
    }

    pub(crate) fn set_distance(&mut self, distance: Duration) {
        self.pacing.distance = distance;
    }

    pub(crate) fn handle_passed(&mut self, work: Work, passed: Passed, now: Instant) {
        let out = &mut self.pacing.out[work as usize];
        while let Some((_, slot, id)) = out.pop_front_if(|it| it.0 <= passed.pacing_token) {
            if let Some(session) = self
                .owned
                .get_mut(slot)
                .and_then(|it| it.sessions.by_id(id))
            {
                session.handle_passed(passed, now);
            }
        }
    }

    pub(crate) fn await_export(&mut self, index: LogIndex, now: Instant) {
        self.pacing.has_news = true;
        for awaited in &mut self.pacing.awaited {
            awaited.push_back((now, index));
        }
        self.pacing.lately.push_back((now, index));
    }

    /// The peers whose backlogs stand for all. They stay the same from one tick to the next.
    pub(crate) fn sample_backlogs(&self) -> Samples {
        let mut sessions =
            Vec::from_iter(self.sessions().filter(|session| session.is_sent_unicast()));
        let count = sessions.len();
        // Tables that wait on purpose say nothing of export's rate.
        let holds_first_tables = self.directory.allowance.holds_first_tables;
        sessions.retain(|session| {
            session.sets_export_debt()
                && (!holds_first_tables || session.adj_rib_out().has_first_table())
        });
        let has_first_table = sessions
            .iter()
            .any(|session| !session.adj_rib_out().has_first_table());
        // Ids rise with time, and a crowd that connects together often has one policy.
        let order = |session: &&Session| session.replica.id.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        if sessions.len() > SAMPLED_PEERS {
            sessions.select_nth_unstable_by_key(SAMPLED_PEERS, order);
            sessions.truncate(SAMPLED_PEERS);
        }
        Samples {
            sessions: count,
            has_first_table,
            peers: sessions.into_iter().map(Session::sample_backlog).collect(),
        }
    }

    /// The newest awaited indexes that have been sent, if that is news. A quarter of the sessions may
    /// lack it, so that one slow standby does not set the pace.
    pub(crate) fn poll_exported(&mut self, now: Instant) -> Option<ByWork<LogIndex>> {
        let Pacing {
            lately,
            low_watermark,
            ..
        } = &mut self.pacing;
        while let Some((_, index)) = lately.pop_front_if(|it| it.0 + TICK * STRAGGLER_TICKS <= now)
        {
            *low_watermark = index;
        }
        let has_sent = std::mem::take(&mut self.output.has_exported);
        (std::mem::take(&mut self.pacing.has_news) || has_sent).then_some(())?;
        self.pacing.awaited.iter().find_map(VecDeque::front)?;
        let sent = |it: &Session| Some((it.exported()?, it.has_backlog_of_ours()));
        let sent = self.sessions().filter_map(sent).collect();
        self.pacing.take_exported(sent, now)
    }
}

impl Pacing {
    /// Each session has `sent` up to some index, and has a backlog that is our fault or not.
    fn take_exported(
        &mut self,
        mut sent: Vec<(LogIndex, bool)>,
        now: Instant,
    ) -> Option<ByWork<LogIndex>> {
        let mut reached = |with_backlogs: bool| {
            sent.retain(|it| it.0 >= self.low_watermark || with_backlogs && it.1);
            let quarter = sent.len() / 4;
            (!sent.is_empty()).then(|| sent.select_nth_unstable(quarter).1.0)
        };
        let (with_backlogs, without) = (reached(true), reached(false));
        let mut has_news = false;
        for (work, awaited) in Work::ALL.into_iter().zip(&mut self.awaited) {
            let is_sent = |&mut (since, index): &mut (Instant, LogIndex)| {
                let waits = work == Work::Bulk && now < since + LONGEST_EXPORT_WAIT;
                (if waits { with_backlogs } else { without }).is_none_or(|sent| index <= sent)
            };
            while let Some((_, index)) = awaited.pop_front_if(is_sent) {
                (self.exported[work as usize], has_news) = (index, true);
            }
        }
        has_news.then_some(self.exported)
    }
}

/// Bugs 149 and 1781.
#[test]
fn only_bulk_work_waits_a_second_for_stragglers_if_over_a_quarter_are_behind_by_our_fault() {
    for (behind, is_ours, ms, passes) in [
        (8, true, 999, false),
        (3, true, 999, false),
        (8, true, 1000, true),
        (2, true, 0, true),
        (8, false, 0, true),
    ] {
        let (start, index) = (Instant::now(), LogIndex(9));
        let mut pacing = Pacing {
            awaited: Work::ALL.map(|_| [(start, index)].into()),
            low_watermark: LogIndex(5),
            ..Pacing::default()
        };
        let mut sent = vec![(LogIndex(1), is_ours); behind];
        sent.resize(8, (index, false));
        let taken = pacing.take_exported(sent, start + Duration::from_millis(ms));
        let passed = taken.unwrap_or_default().map(|sent| sent == index);
        assert_eq!(passed, [true, passes], "{behind}, {is_ours}, {ms} ms");
    }
}
