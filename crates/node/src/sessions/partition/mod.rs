//! The slots that this node owns or copies.
//!
//! A slot is a group of peers that share a placement and a journal. What a node does with one
//! follows from the map alone, whichever way the map came to say so:
//!
//! ```text
//!               named as owner                its tail has committed
//!   SlotReplica ──────────────► taking over ────────────────────────► Owner
//!    ▲                                                                  │
//!    └──────────────────────── the epoch changed ───────────────────────┘
//! ```
//!
//! A *copy* of a slot is what any one node holds of it. A *standby* has a whole copy, and a *joiner*
//! is getting one. A step goes through these files in order:
//!
//! | file | what it does |
//! | --- | --- |
//! | `copy`, `owner` | take over, and apply what has committed |
//! | `feeding`, `reads`, `barrier` | parse input, and send routes to the shards |
//! | `listing`, `declaration` | tell the other nodes and the log of the sessions |
//! | `streams` | give the members of shared streams their passes |
//! | `owner`, `catch_up` | send new records to the standbys, and routes to the joiners |
//! | `low_watermark` | say which views of the Loc-RIB the copies must keep |
//! | `transmit` | build packets |
//! | `following` | parse input as a standby |

#[cfg(test)]
mod ao_tests;
mod barrier;
#[cfg(test)]
mod call_tests;
mod catch_up;
mod collision;
mod contact;
mod copy;
#[cfg(test)]
mod cut_off_tests;
mod declaration;
mod deferral;
mod deferred_free;
mod feeding;
mod following;
mod hold_down;
mod incoming;
mod input;
mod line;
#[cfg(test)]
mod link_tests;
mod listing;
mod liveness;
mod low_watermark;
mod outgoing;
mod output;
mod owner;
mod pacing;
#[cfg(test)]
mod read_index_tests;
mod reads;
mod ready;
mod resets;
#[cfg(test)]
mod restart_tests;
mod sessions;
mod streams;
mod succession;
mod summary;
#[cfg(test)]
mod switch_tests;
#[cfg(test)]
mod tests;
mod ticks;
mod transmit;
mod untold;
mod withholding;

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Instant;

use cluster::{Request, SlotId};
use rand::SeedableRng;
use rand::rngs::StdRng;
use rib::SessionId;

use super::feeder::Feeder;
use super::intake::Intake;
use super::journal::Links;
use super::passes::Passes;
use super::read_indexes::ReadIndexes;
use super::samples::{Samples, Served};
use super::session::{Parser, Replica, Session};
use crate::bus::{RETRY, earliest};
use crate::clock::WallClock;
use crate::directory::Directory;
use crate::flow::ack_pause::Held;
use crate::observe::Histogram;
use crate::refusals::Refusals;
use crate::view::View;
use barrier::{Checkpoint, Drain};
use copy::SlotReplica;
use deferred_free::DeferredFree;
pub use hold_down::Clearing;
use low_watermark::Reporting;
pub(crate) use output::Output;
use owner::Owner;
use pacing::Pacing;

use ready::BySlot;
use transmit::Alarms;
use untold::Untold;

/// Prefixes parsed in one step as an owner, and again as a standby: a millisecond or two each.
const PARSE_WORK: usize = 3_000;
const LEAST_SHARE: usize = 200;

/// The slots of one group of sessions.
pub(crate) struct Slots {
    /// The slots that fall to this group, whichever node has them, in rising order.
    share: Vec<SlotId>,
    pub(crate) view: View,
    mtu: u16,
    owned: BySlot<Owner>,
    copies: BySlot<SlotReplica>,
    pub(crate) directory: Directory,
    /// The peers to which we open a connection ourselves.
    active_peers: BTreeMap<SlotId, Vec<IpAddr>>,
    rng: StdRng,
    last_tick: Instant,
    /// The next tick is to visit every session.
    wakes_all: bool,
    /// While the group is crowded: the ticks since its last census.
    crowded_ticks: Option<u32>,

    pub(super) parser: Parser,
    /// How many sessions used their whole share of the last step's parsing.
    busy_sessions: usize,
    filter_turns: super::session::FilterTurns,
    /// The slot after the one that last filled the feed.
    feeds_first: usize,
    drain: Drain,
    gate: outgoing::Gate,
    /// The attempt and serial number of the last that it has taken from another cluster.
    last_request: (cluster::Attempt, u64),
    pub(super) held: Held,
    checkpoint: Checkpoint,
    pub(super) read_indexes: ReadIndexes,
    deferral: deferral::Deferral,
    withholding: withholding::Withholding,
    /// The peers whose BFD packets were overdue at the last tick.
    overdue_bfd: Vec<(IpAddr, crate::peer_bfd::Scope)>,
    /// The last packets of peers whose BFD is up although they have no connection, and when each came.
    bfd_left_up: BTreeMap<IpAddr, (crate::peer_bfd::BfdPacket, Instant)>,
    /// Until then a former owner that does not know of its loss may still hold a lease.
    former_lease_end: Option<Instant>,
    /// The process is about to exit, so no connection may begin: nobody would be there to end it.
    pub(crate) is_stopping: bool,
    pacing: Pacing,
    reporting: Reporting,
    /// What the copies had left to parse after the last step, and in how many sessions.
    unparsed_bytes: u64,
    unparsed_sessions: usize,
    deferred_free: DeferredFree,
    untold: Untold,

    pub(super) budget: tcp::Budget,
    alarms: Alarms,
    line: line::Line,
    intake: Intake,

    pub(super) links: Links,
    pub(super) passes: Passes,
    pub(super) feeder: Feeder,
    pub(super) output: Output,
    pub(crate) refusals: Refusals,
    pub(super) samples: Samples,
}

impl Served for Slots {
    fn sessions(&self) -> impl Iterator<Item = &Session> {
        Slots::sessions(self)
    }

    fn session(&self, peer: IpAddr, id: SessionId) -> Option<&Session> {
        let sessions = &self.owned.get(self.view.slot_of(peer))?.sessions;
        sessions.get(sessions.position(id)?)
    }
}

/// What it holds.
impl Slots {
    /// It has no slot until it has followed the view.
    pub(super) fn new(share: Vec<SlotId>, view: &View, mtu: u16, seed: u64, now: Instant) -> Slots {
        Slots {
            share,
            view: view.clone(),
            mtu,
            owned: BySlot::default(),
            copies: BySlot::default(),
            directory: Directory::new(view),
            active_peers: ticks::active_peers(view),
            rng: StdRng::seed_from_u64(seed),
            last_tick: now,
            wakes_all: false,
            crowded_ticks: None,
            parser: Parser::default(),
            busy_sessions: 0,
            filter_turns: Default::default(),
            feeds_first: 0,
            drain: Drain::default(),
            gate: Default::default(),
            last_request: (0, 0),
            held: Held::default(),
            checkpoint: Checkpoint::default(),
            read_indexes: ReadIndexes::default(),
            deferral: Default::default(),
            withholding: Default::default(),
            overdue_bfd: Vec::new(),
            bfd_left_up: BTreeMap::new(),
            former_lease_end: None,
            is_stopping: false,
            pacing: Pacing::default(),
            reporting: Reporting::default(),
            unparsed_bytes: 0,
            unparsed_sessions: 0,
            deferred_free: DeferredFree::default(),
            untold: Untold::default(),
            budget: tcp::Budget::default(),
            alarms: Alarms::default(),
            line: Default::default(),
            intake: Intake::default(),
            links: Links::default(),
            passes: Passes::default(),
            feeder: Feeder::new(),
            output: Output::default(),
            refusals: Refusals::default(),
            samples: Samples::default(),
        }
    }

    /// Whether the map gives the slot to this node, and the node gives it to this group.
    pub(super) fn serves(&self, slot: SlotId) -> bool {
        self.view.slot(slot).owner == self.view.me && self.share.binary_search(&slot).is_ok()
    }

    /// How many it owns or copies.
    pub(super) fn held(&self) -> usize {
        self.owned.values().count() + self.copies.values().count()
    }

    /// Those of which it is getting copies.
    pub(super) fn joining(&self) -> impl Iterator<Item = SlotId> {
        let view = &self.view;
        (self.share.iter().copied())
            .filter(|&slot| view.slot(slot).new_copies().any(|it| it.node == view.me))
    }

    pub(crate) fn sessions(&self) -> impl Iterator<Item = &Session> {
        self.owned.values().flat_map(|owner| &owner.sessions)
    }

    pub(crate) fn sessions_of(&self, slot: SlotId) -> impl Iterator<Item = &Session> {
        self.owned.get(slot).into_iter().flat_map(|it| &it.sessions)
    }

    /// The session of `peer` whose routes count.
    pub(crate) fn routing_session(&self, peer: std::net::IpAddr) -> Option<&Session> {
        let sessions = &self.owned.get(self.view.slot_of(peer))?.sessions;
        let has_routes = |it: &Session| it.source().is_some() && !it.replica.routes.is_empty();
        Some(&sessions[sessions.find(peer, has_routes)?])
    }

    pub(crate) fn sessions_mut(&mut self) -> impl Iterator<Item = &mut Session> {
        self.owned.values_mut().flat_map(|it| &mut it.sessions)
    }

    pub(crate) fn awake_mut(&mut self) -> impl Iterator<Item = &mut Session> {
        (self.owned.values_mut()).flat_map(|it| it.sessions.awake_mut())
    }

    pub(crate) fn session_count(&self) -> usize {
        self.owned.values().map(|it| it.sessions.len()).sum()
    }

    /// The slots whose sessions it can give a full account of.
    pub(crate) fn replayed(&self) -> impl Iterator<Item = SlotId> {
        let owners = self.owned.values();
        owners
            .filter(|it| it.stage != owner::Stage::Replaying)
            .map(Owner::id)
    }

    /// The sessions that it holds for other owners.
    pub(super) fn copied(&self) -> impl Iterator<Item = &Replica> {
        self.copies.values().flat_map(|copy| &copy.replicas)
    }

    /// Every session that it holds, as the owner or for another.
    pub(super) fn replicas(&self) -> impl Iterator<Item = &Replica> {
        let owned = self.sessions().map(|session| &session.replica);
        owned.chain(self.copied())
    }
}

/// What it does.
impl Slots {
    /// Visits the slots that are ready. Returns when there will be more to do.
    pub(super) fn step(
        &mut self,
        is_leased: bool,
        wall_clock: WallClock,
        now: Instant,
    ) -> Option<Instant> {
        self.ring_alarms(now);
        guard::enter(&"taking in journals");
        self.take_over(now);
        self.commit(wall_clock, now);

        guard::enter(&"parsing");
        let mut more = self.feed(now);
        self.samples.probe(&mut self.feeder, &self.view);
        self.continue_drain();
        self.begin_checkpoint();
        self.send_pacing_token(now);

        guard::enter(&"writing journals and packets");
        self.publish(now);
        let is_some_member_full = self.take_passes();
        more |= self.seal(wall_clock.journal_time_s(now), now);
        // A slot without other copies has committed by now. What follows from that takes another step.
        let has_committed = self.commit(wall_clock, now);
        let deadline = is_leased.then(|| self.transmit(now)).flatten();
        more |= is_some_member_full && self.has_passes_to_take();
        self.owned.visit(|_, owner| {
            owner.settle(
                (&self.view, &self.withholding),
                self.directory.allowance.holds_first_tables,
                &mut self.read_indexes,
                &mut self.output,
                self.crowded_ticks.map(|_| now),
            )
        });

        self.untold.tell(&mut self.output.events, now);

        guard::enter(&"parsing as a standby, or freeing memory");
        more |= self.follow_input() | self.deferred_free.step();
        match more || has_committed || guard::has_hung() {
            true => Some(now),
            false => {
                let retry = self.feeder.is_queue_full().then(|| now + RETRY);
                earliest(earliest(deadline, retry), self.links.copy_pauses.end(now))
            }
        }
    }

    /// A new owner takes a slot over once its standbys hold its whole tail.
    fn take_over(&mut self, now: Instant) {
        let mut next = SlotId(0);
        while let Some(id) = self.copies.next_ready(next) {
            next = SlotId(id.0 + 1);
            let Some(copy) = self.copies.get_mut(id) else {
                continue;
            };
            let (is_ready, found) =
                copy.commit_tail(&self.passes, &mut self.deferred_free, &mut self.feeder);
            self.untold.add((id, self.view.slot(id).epoch), found, now);
            if is_ready && let Some(copy) = self.copies.remove(id) {
                let mut owner = Owner::take_over(copy, &self.view, self.mtu, now);
                (owner.sessions.iter_mut()).for_each(|session| self.output.take_events(session));
                self.owned.insert(id, owner);
                self.output.taken_over.push(id);
            }
        }
    }

    /// Applies what has committed. Returns whether anything had.
    fn commit(&mut self, wall_clock: WallClock, now: Instant) -> bool {
        let (time, mut any) = ((self.last_tick, wall_clock, now), false);
        for owner in self.owned.ready_mut() {
            let out = (&mut self.output, &mut self.feeder);
            any |= owner.commit((&self.view, self.mtu), &mut self.deferred_free, out, time);
        }
        any
    }

    /// Sends what sessions have proposed to their copies, and goes on making new copies. Returns
    /// whether more could be sent at once.
    fn seal(&mut self, time_s: u32, now: Instant) -> bool {
        let (view, links, requests) = (&self.view, &mut self.links, &mut self.output.requests);
        let (mut busy, mut more) = (Vec::new(), false);
        for owner in self.owned.ready_mut() {
            requests.extend(
                owner
                    .declare(view, now)
                    .map(|declaration| Request::Declare {
                        generation: view.map.generation,
                        declaration,
                    }),
            );
            owner.seal(
                (links, &self.passes),
                (view, &self.held, self.gate),
                (&self.withholding, &mut self.feeder),
                &mut self.directory,
                &mut self.rng,
                (time_s, now),
            );
            more |= owner.catch_up(
                (links, &self.passes),
                &mut busy,
                view,
                requests,
                (self.last_tick, now),
            );
        }
        more
    }

    /// Ends the timing of samples whose result has been sent.
    pub(super) fn time(&mut self, times: &mut Histogram, now: Instant) {
        let mut samples = std::mem::take(&mut self.samples);
        samples.watch(self, times, now);
        self.samples = samples;
    }
}
