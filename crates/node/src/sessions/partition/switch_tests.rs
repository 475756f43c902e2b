//! A joiner becomes a standby while a client takes the passes of a stream, and then the owner dies (I2).
//!
//! The log takes no time here, so the joiner is promoted sooner than any cluster could do that.

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bgp::{Attributes, Prefix};
use bytes::Bytes;
use cluster::{Epoch, Event, Holder, Lane, Map, Request, Slot};
use config::Config;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rib::{LogIndex, SessionId, Slice};

use super::tests::sessions;
use crate::bus::{Envelope, Handover, Input, Message, Threads};
use crate::messages::ToSessions;
use crate::sessions::journal::{Phase, Record};
use crate::sessions::session::Session;
use crate::sessions::session::tests::{CONFIG, dialect, taken_over};
use crate::view::View;
use crate::{Setup, Worker};

const STEP: Duration = Duration::from_millis(5);
/// The slots of the two sessions. Only the client's is copied.
const CLIENT: u16 = 0;
const SOURCE: u16 = 1;
/// The owner's sessions have a thread of their own, so that offers can be held up on their way there.
const THREADS: usize = 3;
const SESSIONS_THREAD: usize = 2;

struct World {
    owner: Vec<Worker>,
    joiner: Worker,
    map: Map,
    index: u64,
    now: Instant,
    rng: StdRng,
    /// What the owner has sent to the joiner, and when each arrives.
    link: VecDeque<(Instant, Lane, Bytes)>,
    /// Offers that later passes overtake, as they do while an offer's chunks go ahead to a standby.
    offers: VecDeque<(Instant, Envelope)>,
    /// How likely the client is to leave its stream in a step.
    restlessness: f64,
    changes: u32,
    is_synced: bool,
}

impl World {
    fn new(seed: u64) -> World {
        let (now, threads) = (Instant::now(), Threads::new(THREADS));
        let setup = |name: &str| Setup {
            name: name.into(),
            mac: [2; 6],
            mtu: 1500,
            seed,
        };
        let on_thread = |it| Worker::on_thread(it, threads.clone(), setup("a"), now);
        let config = Config::parse(&CONFIG.replace("10.0.0.1", "10.0.0.0/24")).unwrap();
        let mut map = Map::clone(&View::lone(config.clone()).map);
        let joiner = Worker::new(setup("b"), now);
        let node = map.nodes.values().next().unwrap().clone();
        map.nodes.insert(joiner.me(), node);
        let mut world = World {
            owner: (0..THREADS).map(on_thread).collect(),
            joiner,
            index: map.version.0,
            map,
            now,
            rng: StdRng::seed_from_u64(seed),
            link: VecDeque::new(),
            offers: VecDeque::new(),
            restlessness: [0.0, 0.2][seed as usize % 2],
            changes: 0,
            is_synced: false,
        };
        world.change(|_, _| {});
        // The shards are read first.
        (0..300).for_each(|_| world.step());
        for slot in [CLIENT, SOURCE] {
            let mut replica = taken_over(Vec::new(), world.now).replica;
            let address = Ipv4Addr::new(10, 0, 0, 1 + slot as u8);
            replica.id = SessionId(1 + u64::from(slot));
            replica.origin.tcp.remote.set_ip(address.into());
            let mut agreement = replica.phase.agreement().unwrap().clone();
            agreement.peer_router_id = address;
            agreement.dialect.add_path_out = Default::default();
            replica.phase = Phase::Established(agreement);
            let session = Session::resume(replica, &config, 1500, world.now);
            sessions(&mut world.owner[SESSIONS_THREAD], slot).push(session);
        }
        world.owner[SESSIONS_THREAD].slots().announce_sources();
        world
    }

    fn session(&mut self, slot: u16) -> &mut Session {
        &mut sessions(&mut self.owner[SESSIONS_THREAD], slot)[0]
    }

    fn commit(&mut self, event: impl Fn() -> Event) {
        self.owner[Threads::LOG].handle_event(event());
        self.joiner.handle_event(event());
    }

    /// Changes the placement of the client's slot.
    fn change(&mut self, change: impl FnOnce(&mut Slot, Holder)) {
        self.index += 1;
        self.map.version.0 = self.index;
        let (node, since) = (self.joiner.me(), self.map.version.index());
        change(&mut self.map.slots[CLIENT as usize], Holder { node, since });
        let map = Arc::new(self.map.clone());
        self.commit(|| Event::Map(map.clone()));
    }

    fn handle_request(&mut self, request: Request) {
        match request {
            Request::Prove(id) => self.owner[Threads::LOG].handle_event(Event::Proved(id)),
            Request::Synced { .. } => self.is_synced = true,
            Request::Propose { seen, batch, .. } => {
                self.index += 1;
                let (index, proposer) = (LogIndex(self.index), self.owner[0].me());
                self.commit(|| Event::Decisions {
                    index,
                    proposer,
                    seen,
                    batch: batch.clone(),
                });
            }
            _ => {}
        }
    }

    /// When something arrives that leaves now, and takes up to so many steps.
    fn after(&mut self, most_steps: u32) -> Instant {
        self.now + STEP * self.rng.random_range(0..=most_steps)
    }

    fn step_owner(&mut self, thread: usize) {
        self.owner[thread].step(self.now);
        while let Some(request) = self.owner[thread].poll_request() {
            self.handle_request(request);
        }
        while let Some((_, lane, bytes)) = self.owner[thread].poll_message() {
            let arrives_at = self.after(6);
            self.link.push_back((arrives_at, lane, bytes));
        }
        while let Some((to, mut handover)) = self.owner[thread].poll_handover() {
            let is_offer = |it: &mut Envelope| {
                let message = &it.message;
                matches!(
                    message,
                    Message::Sessions(Input::Message(ToSessions::Offer(_)))
                )
            };
            for offer in handover.envelopes.extract_if(.., is_offer) {
                let arrives_at = self.after(40);
                self.offers.push_back((arrives_at, offer));
            }
            self.owner[to].handle_handover(handover);
        }
    }

    fn step_joiner(&mut self) {
        self.joiner.step(self.now);
        while let Some(request) = self.joiner.poll_request() {
            assert!(!matches!(request, Request::Damaged { .. }));
        }
    }

    fn step(&mut self) {
        self.now += STEP;
        let (now, ends) = (self.now, [self.owner[0].me(), self.joiner.me()]);
        while let Some((_, offer)) = self.offers.pop_front_if(|it| it.0 <= now) {
            let mut handover = Handover::default();
            handover.envelopes.push(offer);
            self.owner[SESSIONS_THREAD].handle_handover(handover);
        }
        (0..THREADS).for_each(|thread| self.step_owner(thread));
        while let Some((_, lane, bytes)) = self.link.pop_front_if(|it| it.0 <= now) {
            self.joiner.handle_message(ends[0], lane, bytes, now);
        }
        self.step_joiner();
        while let Some((_, lane, bytes)) = self.joiner.poll_message() {
            let thread = Threads::new(THREADS).of_lane(lane).unwrap();
            self.owner[thread].handle_message(ends[1], lane, bytes, now);
        }
    }

    /// A step in which the source may change its route. No two changes are alike.
    fn churn(&mut self) {
        if self.rng.random() {
            let (address, mut input) = (IpAddr::from([192, 0, 2, 1]), Vec::new());
            let (mut attrs, nlri) = (Attributes::new(address), [Prefix::from(address).into()]);
            self.changes += 1;
            attrs.med = Some(self.changes);
            bgp::write_announcements(&mut input, &attrs.to_bytes(), &nlri, &dialect()).unwrap();
            (self.session(SOURCE).replica).apply(Record::Input(input.into()));
        }
        if self.rng.random_bool(self.restlessness) && self.session(CLIENT).place().is_some() {
            self.session(CLIENT).leave_stream();
        }
        self.step();
    }

    fn churn_for_up_to(&mut self, most_steps: u32) {
        (0..self.rng.random_range(0..=most_steps)).for_each(|_| self.churn());
    }

    /// Returns in the step in which the owner reports the copy whole, and the log makes that a standby.
    fn catch_up(&mut self) {
        let deadline = self.now + Duration::from_secs(10);
        while !std::mem::take(&mut self.is_synced) {
            assert!(self.now < deadline, "the joiner never catches up");
            self.churn();
        }
        self.change(|slot, _| {
            (slot.standbys, slot.lagging) = (std::mem::take(&mut slot.joiners), None);
        });
    }

    /// The owner dies, and what is on the link is lost. Returns the client's session on the next owner.
    fn fail_over(&mut self) -> &Session {
        self.change(|slot, joiner| {
            (slot.owner, slot.epoch) = (joiner.node, Epoch::at(joiner.since));
            slot.standbys.clear();
        });
        for _ in 0..10 {
            self.now += STEP;
            self.step_joiner();
        }
        let sessions = sessions(&mut self.joiner, CLIENT);
        assert_eq!(sessions.len(), 1, "the session has ended");
        &sessions[0]
    }
}

/// All that TCP has been given, as the client acknowledges nothing.
fn output(session: &Session) -> Vec<u8> {
    session.replica.unacked().flat_map(Slice::bytes).collect()
}

/// Without `begin_switch` the members run ahead of the joiner, and without `may_join_at` a late
/// invitation names passes that the joiner was never sent.
#[test]
fn a_copy_that_has_just_been_reported_whole_holds_every_byte_that_a_member_was_sent() {
    const SEEDS: u64 = 24;
    let mut members = 0;
    for seed in 0..SEEDS {
        let mut world = World::new(seed);
        (0..60).for_each(|_| world.churn());
        world.change(|slot, joiner| slot.joiners.push(joiner));
        world.catch_up();
        if seed % 4 >= 2 {
            world.churn_for_up_to(20);
            world.change(|slot, joiner| {
                slot.standbys.clear();
                (slot.joiners, slot.lagging) = (vec![joiner], Some(joiner));
            });
            world.catch_up();
        }
        world.churn_for_up_to(if seed % 2 == 0 { 2 } else { 50 });
        members += u64::from(world.session(CLIENT).place().is_some());
        let sent = output(world.session(CLIENT));
        let held = output(world.fail_over());
        let lengths = (sent.len(), held.len());
        assert!(sent.len() > 200, "seed {seed}: {lengths:?}");
        assert!(held.starts_with(&sent), "seed {seed}: {lengths:?}");
    }
    assert!(members >= SEEDS / 2, "{members}");
}
