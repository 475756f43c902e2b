//! What a slot's owner sends to the shards.
//!
//! A new owner cannot know how much of its input the shards have had. Feeding that input again as
//! it comes would take a shard back through states that it has left (I5). So it first *replays* all
//! of it without a word, and then *refeeds* the present state of each prefix that it touched.

use std::collections::BTreeSet;
use std::time::Instant;

use cluster::SlotId;

use super::collision;
use super::owner::{Owner, Stage};
use super::{LEAST_SHARE, PARSE_WORK, Slots};
use crate::messages::feed::Feed;
use crate::sessions::feeder::Feeder;
use crate::sessions::samples::Samples;
use crate::sessions::session::{FilterTurns, Parser, Session};
use crate::view::View;

/// Routes sent to new shard owners in one step.
const READ_BYTES: usize = 256 << 10;

/// The work of one step, shared among all slots.
pub(super) struct Turn<'a> {
    pub(super) view: &'a View,
    pub(super) feeder: &'a mut Feeder,
    /// Whether the feed had room after the last work.
    pub(super) has_room: bool,
    /// The room is the feed's spare, which is only for work that has an end.
    is_spare: bool,
    pub(super) parser: &'a mut Parser,
    pub(super) samples: &'a mut Samples,
    filter_turns: &'a mut FilterTurns,
    /// What each session may do, in units of about one prefix.
    pub(super) share: usize,
    /// How many sessions used all their share.
    pub(super) busy: usize,
    /// What is left for answering reads.
    pub(super) read_budget: usize,
    pub(super) now: Instant,
}

impl Turn<'_> {
    pub(super) fn count(&mut self, work: usize) {
        self.busy += usize::from(work >= self.share);
        self.has_room = self.feeder.has_room();
    }
}

/// Goes once through the positions that are ready, from one in the middle on. That is the one after
/// the last to fill the feed or a link, or floods would starve those behind them.
pub(super) struct Rotation {
    first: usize,
    next: usize,
    has_wrapped: bool,
}

impl Rotation {
    pub(super) fn from(first: usize) -> Rotation {
        Rotation {
            first,
            next: first,
            has_wrapped: false,
        }
    }

    pub(super) fn next(&mut self, ready_from: impl Fn(usize) -> Option<usize>) -> Option<usize> {
        let mut found = ready_from(self.next);
        if found.is_none() && !std::mem::replace(&mut self.has_wrapped, true) {
            found = ready_from(0);
        }
        let at = found.filter(|&at| !self.has_wrapped || at < self.first)?;
        self.next = at + 1;
        Some(at)
    }
}

impl Slots {
    /// Parses committed input, and feeds the shards. Returns whether there may be more to do.
    pub(super) fn feed(&mut self, now: Instant) -> bool {
        let mut more = self.take_turn(false, now);
        if let Some(room) = self.feeder.open_spare() {
            let busy_sessions = self.busy_sessions;
            more |= self.take_turn(true, now);
            self.busy_sessions = self.busy_sessions.max(busy_sessions);
            self.feeder.close_spare(room);
        }
        more
    }

    fn take_turn(&mut self, is_spare: bool, now: Instant) -> bool {
        let had_room = self.feeder.has_room();
        let mut turn = Turn {
            is_spare,
            view: &self.view,
            has_room: had_room,
            feeder: &mut self.feeder,
            parser: &mut self.parser,
            samples: &mut self.samples,
            filter_turns: &mut self.filter_turns,
            share: LEAST_SHARE.max(PARSE_WORK / self.busy_sessions.max(1)),
            busy: 0,
            read_budget: READ_BYTES,
            now,
        };
        let mut rotation = Rotation::from(self.feeds_first);
        while let Some(at) =
            rotation.next(|at| Some(self.owned.next_ready(SlotId(at as u16))?.0.into()))
            && let Some(owner) = self.owned.get_mut(SlotId(at as u16))
        {
            let had_room = turn.has_room;
            owner.feed(&mut turn);
            if had_room && !turn.has_room {
                self.feeds_first = at + 1;
            }
        }
        self.busy_sessions = turn.busy;
        turn.busy > 0 || turn.read_budget == 0 || (had_room && !turn.has_room)
    }
}

impl Owner {
    fn feed(&mut self, turn: &mut Turn<'_>) {
        self.has_news = false;
        if self.stage == Stage::Replaying {
            self.read(turn);
            if !self.has_replayed() {
                return;
            }
            self.stage = Stage::Refeeding;
        }
        if std::mem::take(&mut self.sources_changed) {
            turn.feeder.broadcast(self.tell_sources());
        }
        if self.stage == Stage::Refeeding && turn.has_room {
            self.refeed(turn);
        }
        if self.stage == Stage::Serving {
            self.answer_reads(turn);
            self.sweep(turn);
            self.read(turn);
            for session in self.sessions.ready_mut() {
                session.catch_up_with(&turn.view.config);
                session.follow_memberships(turn.filter_turns, turn.now);
            }
        }
    }

    /// A range can put thousands of sessions into one slot, so the whole list goes only once.
    pub(super) fn tell_sources(&mut self) -> Feed {
        let slot = self.id();
        let mut sources = Vec::from_iter(self.sessions.iter().filter_map(Session::source));
        let now = BTreeSet::from_iter(sources.iter().map(|source| source.session));
        let message = match &self.told_sources {
            None => Feed::Sources { slot, sources },
            Some(before) => {
                sources.retain(|source| !before.contains(&source.session));
                let (begun, ended) = (sources, before.difference(&now).copied().collect());
                Feed::SourceChanges { slot, begun, ended }
            }
        };
        self.told_sources = Some(now);
        message
    }

    /// Only the sessions that were taken over count, and each only until it has been drained once. So
    /// no peer can draw the replay out.
    fn has_replayed(&mut self) -> bool {
        let (mut next, mut is_done) = (0, true);
        while let Some(at) = self.sessions.next_ready(next) {
            next = at + 1;
            // A session that waits has fed nothing yet, and the one that it waits for needs a checkpoint.
            is_done &= self.sessions[at].pass_barrier() || self.awaits_other_session(at);
        }
        is_done
    }

    fn read(&mut self, turn: &mut Turn<'_>) {
        let slot = self.id();
        let mut rotation = Rotation::from(self.reads_first);
        while let Some(at) = rotation.next(|at| self.sessions.next_ready(at)) {
            let must_wait = turn.is_spare && !self.sessions[at].holds_barrier();
            if must_wait || !self.sessions[at].has_input() || self.awaits_other_session(at) {
                continue;
            }
            let session = &mut self.sessions[at];
            self.hold_downs.enforce(session);
            let was_established = session.fsm.is_routing();
            let out = (self.stage == Stage::Serving).then_some(&mut turn.feeder.changes);
            let parsed = session.parse(turn.parser, out, turn.share, turn.now);
            // The session may be gone before the replay is over.
            self.has_merged |= !session.has_refed();
            let fed = turn.feeder.send_routes(slot, session.replica.source());
            turn.samples.note_parsed(slot, session, fed);
            if turn.has_room && !turn.feeder.has_room() {
                self.reads_first = at + 1;
            }
            turn.count(parsed.work);
            if !was_established && session.fsm.is_routing() {
                self.succeed(at);
            }
            if let Some(agreed) = parsed.offer {
                collision::settle(&mut self.sessions, at, agreed, turn.now);
            }
        }
    }

    /// It needs no room in the feed, so a withdraw barrier is never answered ahead of a marker (I8).
    fn sweep(&mut self, turn: &mut Turn<'_>) {
        let slot = self.id();
        for session in self.sessions.ready_mut() {
            let work = session.sweep(&mut turn.feeder.changes, turn.share);
            if work > 0 {
                turn.feeder.send_routes(slot, session.replica.source());
                turn.count(work);
            }
        }
    }

    fn refeed(&mut self, turn: &mut Turn<'_>) {
        let slot = self.id();
        for session in &mut self.sessions {
            let work = session.refeed(&mut turn.feeder.changes, turn.share);
            turn.feeder.send_routes(slot, session.replica.source());
            turn.count(work);
        }
        if self.sessions.iter().all(Session::has_refed) {
            self.stage = Stage::Serving;
            if self.has_merged {
                turn.feeder.broadcast(Feed::Merged);
            }
        }
    }
}
