//! Making a new copy of a slot while its sessions run.
//!
//! The joiner gets the sessions without their routes, and follows the journal from then on. The
//! routes come after, a few at a time and as they are at that moment. They are never older than
//! the input that the joiner has, so parsing that input over them ends in the right state.
//!
//! Routes take turns at the link with everything else, so a copy ends however busy the link is.
//! But they leave a slow NIC's larger part to the standbys, as commits wait for those. And only a
//! [window](crate::flow::copying) of them is on its way, as the joiner's own sessions wait behind them.
//!
//! Meanwhile the joiner fetches what peers hold and its Loc-RIB no longer has. It counts only after that.
//!
//! Members stay in their streams throughout. The journal carries their slices until the joiner is sent the passes.
//! Commits wait for it last of all, when no order for it names a chunk that it lacks (I12).
//!
//! A copy that was only suspended has all that, and takes just the last steps once it answers again.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use cluster::{Holder, NodeId, Request};
use guard::Deadline;
use rib::{RouteList, SHARDS, SessionId, ShardId};

use super::owner::{Owner, Stage};
use crate::flow::copying;
use crate::messages::Ticket;
use crate::sessions::journal::{Links, Order};
use crate::sessions::passes::Passes;
use crate::sessions::session::Session;
use crate::view::View;

/// The routes in one order, and in all the orders of one step.
const PIECE_BYTES: usize = 32 << 10;
const BYTES_PER_STEP: usize = 64 << 10;
/// Sessions with few routes take long to fill those, as each of their shards is looked at.
const TIME_PER_STEP: Duration = Duration::from_millis(5);
/// What an order costs apart from its routes.
const ORDER_BYTES: usize = 32;

pub(super) struct CatchUp {
    joiner: Holder,
    /// The sessions whose routes are still to be sent, and the next shard of the last of them.
    sessions: Vec<(IpAddr, SessionId)>,
    shard: u16,
    /// What is left of that shard, once it is begun.
    rest: RouteList,
    /// The orders that it does not hold yet, each with its bytes.
    under_way: VecDeque<(Ticket, usize)>,
    /// When each [`Order::Stored`] left that has not come back. A piece's bytes lie before each, and so many after the last.
    unstored: VecDeque<Instant>,
    unmarked_bytes: usize,
    fastest_trip: Option<Duration>,
    /// How many have come back since the last step.
    returned: usize,
    last: Ticket,
    /// Each ends once `last` has left, but for `Suspended`, `Members` and `Awaited`, which wait for it to arrive.
    stage: CopyStage,
    has_past: bool,
    is_given_up: bool,
}

impl CatchUp {
    fn new(
        joiner: Holder,
        sessions: Vec<(IpAddr, SessionId)>,
        first: Ticket,
        stage: CopyStage,
    ) -> CatchUp {
        CatchUp {
            joiner,
            sessions,
            shard: 0,
            rest: RouteList::default(),
            under_way: [(first, 0)].into(),
            unstored: VecDeque::new(),
            unmarked_bytes: 0,
            fastest_trip: None,
            returned: 0,
            last: first,
            stage,
            has_past: false,
            is_given_up: false,
        }
    }

    fn is_window_open(&mut self, now: Instant) -> bool {
        for sent_at in self.unstored.drain(..std::mem::take(&mut self.returned)) {
            let fastest = self.fastest_trip.get_or_insert(Duration::MAX);
            *fastest = (now - sent_at).min(*fastest);
        }
        let window_bytes = copying::window_bytes(self.fastest_trip.unwrap_or_default());
        // Storing a route takes less than half as long as importing it.
        self.unstored.len() * PIECE_BYTES < 2 * window_bytes
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CopyStage {
    Suspended,
    Routes,
    /// The batches that have piled up behind the routes, and that no KEEPALIVE may wait for (I12).
    Backlog,
    /// The joiner is sent the passes, and has yet to hear of the latest members.
    Members,
    /// Members wait for it, with each pass after this one.
    Passes(Ticket),
    /// The batches with their slices of the earlier passes.
    Slices,
    /// Commits wait for the joiner.
    Awaited,
}

impl Owner {
    /// A link carries one copy's routes at a time, and those in `busy` are taken. Returns whether
    /// there is more that could be sent at once.
    pub(super) fn catch_up(
        &mut self,
        (links, passes): (&mut Links, &Passes),
        busy: &mut Vec<NodeId>,
        view: &View,
        requests: &mut impl Extend<Request>,
        (last_tick, now): (Instant, Instant),
    ) -> bool {
        if self.stage != Stage::Serving || self.lacks_routes() {
            return false;
        }
        for &joiner in &view.slot(self.id()).joiners {
            if !self.followers.contains(joiner) {
                self.admit(joiner, links, last_tick);
            }
        }
        if let Some((joiner, ticket)) = self.followers.ask_suspended(links) {
            self.catch_ups.push(CatchUp::new(
                joiner,
                Vec::new(),
                ticket,
                CopyStage::Suspended,
            ));
        }
        let (mut catch_ups, mut more) = (std::mem::take(&mut self.catch_ups), false);
        catch_ups.retain_mut(|catch_up| {
            let joiner = catch_up.joiner;
            if !self.followers.contains(joiner) {
                return false;
            }
            // A sole copy cannot afford to give way.
            let is_paused =
                links.copy_pauses.end(now).is_some() && !view.slot(self.id()).standbys.is_empty();
            more |= self.send_routes(
                catch_up,
                is_paused || busy.contains(&joiner.node),
                links,
                now,
            );
            busy.extend((!catch_up.sessions.is_empty()).then_some(joiner.node));
            if self.followers.is_hopeless(joiner)
                && !std::mem::replace(&mut catch_up.is_given_up, true)
            {
                requests.extend([Request::Damaged {
                    generation: view.map.generation,
                    slot: self.id(),
                    holder: joiner,
                }]);
            }
            if !self.advance(catch_up, links, passes) {
                return true;
            }
            let (slot, epoch) = (self.id(), self.followers.epoch);
            requests.extend([Request::Synced {
                generation: view.map.generation,
                slot,
                epoch,
                joiner,
            }]);
            false
        });
        self.catch_ups = catch_ups;
        more
    }

    /// Takes the steps after the routes that are due. Returns whether the copy is whole.
    fn advance(&mut self, catch_up: &mut CatchUp, links: &mut Links, passes: &Passes) -> bool {
        let joiner = catch_up.joiner;
        while catch_up.sessions.is_empty() && self.followers.has_sent(joiner, catch_up.last) {
            let (stage, last) = match catch_up.stage {
                CopyStage::Routes if !catch_up.has_past => break,
                CopyStage::Suspended | CopyStage::Members | CopyStage::Awaited
                    if !self.followers.has_delivered(joiner, catch_up.last) =>
                {
                    break;
                }
                CopyStage::Suspended | CopyStage::Routes => {
                    (CopyStage::Backlog, self.followers.pace_by(joiner, links))
                }
                CopyStage::Backlog => (
                    CopyStage::Members,
                    self.followers.send_passes_to(joiner, links),
                ),
                CopyStage::Members => {
                    self.followers.begin_switch(joiner, passes.last());
                    (self.sessions.iter_mut()).for_each(Session::decline_invitation);
                    (CopyStage::Passes(passes.last()), catch_up.last)
                }
                CopyStage::Passes(last) if !self.record_passes(last, passes) => break,
                CopyStage::Passes(last) => {
                    (CopyStage::Slices, self.followers.end_switch(joiner, last))
                }
                CopyStage::Slices => {
                    // It alone has those slices, so it must apply them before another owner can replace its tail.
                    self.followers.tell_commit(&self.journal, links);
                    (CopyStage::Awaited, self.followers.wait_for(joiner, links))
                }
                CopyStage::Awaited => return true,
            };
            (catch_up.stage, catch_up.last) = (stage, catch_up.last.max(last));
        }
        false
    }

    pub(super) fn handle_has_past(&mut self, joiner: Holder) {
        let its = self.catch_ups.iter_mut().filter(|it| it.joiner == joiner);
        its.for_each(|it| it.has_past = true);
    }

    pub(super) fn handle_stored(&mut self, joiner: Holder) {
        let its = self.catch_ups.iter_mut().filter(|it| it.joiner == joiner);
        its.for_each(|it| it.returned = it.unstored.len().min(it.returned + 1));
    }

    fn admit(&mut self, joiner: Holder, links: &mut Links, last_tick: Instant) {
        let sessions = self.sessions.iter_mut();
        let replicas = Vec::from_iter(sessions.map(|it| it.current_replica(last_tick)));
        let base = replicas
            .iter()
            .flat_map(|r| r.to_records().map(|record| (r.id, record)));
        let base =
            (base.chain(self.hold_downs.to_records())).chain([self.low_watermark.to_record()]);
        let last = self
            .followers
            .admit(joiner, &base.collect(), &self.journal, links);
        let with_routes = replicas.iter().filter(|replica| !replica.routes.is_empty());
        let sessions = with_routes.map(|it| (it.peer(), it.source())).collect();
        self.catch_ups
            .push(CatchUp::new(joiner, sessions, last, CopyStage::Routes));
    }

    /// Keeps half the link's credit waiting for it, or less on its way. Returns whether the step ended first.
    fn send_routes(
        &mut self,
        catch_up: &mut CatchUp,
        must_wait: bool,
        links: &mut Links,
        now: Instant,
    ) -> bool {
        let (to, mut budget) = (catch_up.joiner, BYTES_PER_STEP);
        let is_held = |it: &mut (Ticket, usize)| self.followers.has_delivered(to, it.0);
        while catch_up.under_way.pop_front_if(is_held).is_some() {}
        let limit = self.followers.copy_limit_bytes(links);
        let counts = |it: &&(Ticket, usize)| limit.is_some() || !self.followers.has_sent(to, it.0);
        let counted = catch_up.under_way.iter().rev().take_while(counts);
        let mut waiting: usize = counted.map(|&(_, bytes)| bytes).sum();
        let enough = (links.credit_bytes(to.node) / 2).min(limit.unwrap_or(usize::MAX));
        let deadline = Deadline::within_turn(TIME_PER_STEP);
        loop {
            if must_wait
                || waiting >= enough
                || catch_up.sessions.is_empty()
                || !catch_up.is_window_open(now)
            {
                return false;
            }
            if budget == 0 || deadline.has_passed() {
                return true;
            }
            if let Some((order, bytes)) = self.next_routes(catch_up) {
                catch_up.last = self.followers.send_copy(to, order, links);
                catch_up.under_way.push_back((catch_up.last, bytes));
                links.copy_pauses.note_bytes(bytes, now);
                waiting += bytes;
                budget = budget.saturating_sub(bytes);
                catch_up.unmarked_bytes += bytes;
            }
            if catch_up.unmarked_bytes >= PIECE_BYTES {
                catch_up.last = self.followers.send_copy(to, Order::Stored(to), links);
                catch_up.unstored.push_back(now);
                catch_up.unmarked_bytes = 0;
            }
        }
    }

    /// The next order and its bytes, unless a session has just come to its end.
    fn next_routes<B>(&self, catch_up: &mut CatchUp) -> Option<(Order<B>, usize)> {
        let (peer, id) = *catch_up.sessions.last()?;
        let at = self.sessions.find(peer, |it| it.replica.source() == id);
        let replica = at.map(|at| &self.sessions[at].replica);
        // A joiner begins with no routes, so it need not hear of the many shards in which a small peer has none.
        while usize::from(catch_up.shard) < SHARDS
            && catch_up.rest.is_empty()
            && replica.is_some_and(|it| {
                it.routes.len() < SHARDS && it.routes.list_shard(ShardId(catch_up.shard)).is_empty()
            })
        {
            catch_up.shard += 1;
        }
        let Some(replica) = replica.filter(|_| usize::from(catch_up.shard) < SHARDS) else {
            catch_up.sessions.pop();
            (catch_up.shard, catch_up.rest) = (0, RouteList::default());
            return None;
        };
        let (shard, is_first) = (ShardId(catch_up.shard), catch_up.rest.is_empty());
        if is_first {
            catch_up.rest = replica.routes.list_by_age(shard);
        }
        let swept = replica.staleness.swept;
        let routes = (replica.routes).copy_routes(&mut catch_up.rest, swept, PIECE_BYTES);
        catch_up.shard += u16::from(catch_up.rest.is_empty());
        let bytes = ORDER_BYTES + routes.len();
        let order = Order::Routes {
            peer,
            session: id,
            shard,
            is_first,
            routes,
        };
        Some((order, bytes))
    }
}
