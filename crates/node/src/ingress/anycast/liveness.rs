//! BFD with the rack's routers (RFC 5881), by which they learn soon that this node has died.
//!
//! It runs apart from the workers, so that it never waits behind a session's data (I12). But it must
//! not outlive steering, so each session lasts only while the announcer keeps renewing it. A router
//! that does not speak BFD never brings its session up, and is left to the uplink's hold timer.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::Instant;

use bfd::{Packet, Session, State, Timers};
use cluster::STUCK_AFTER;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tracing::info;

use crate::clock::TICK;

/// A router that wants more time asks for a longer interval, and the slower end's is used.
const TIMERS: Timers = Timers::symmetric(TICK.saturating_mul(2), 3);

/// What the announcer wants done with a router's BFD session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BfdOrder {
    /// Open it, in place of any other.
    Start,
    /// Steering still runs. This can wait until the next packet is due.
    Renew,
    /// End it, without blaming the path.
    Stop,
}

/// What has come of the BFD session with a router.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BfdOutput {
    /// Send this packet to the router.
    Send(Packet),
    /// It has failed for this reason, and is gone. That is [news](super::UplinkNews::Closed) for the uplink.
    Failed(&'static str),
}

/// The BFD sessions of a node's uplinks.
pub struct Liveness {
    /// By router, each with the time of its last renewal.
    sessions: BTreeMap<IpAddr, (Session, Instant)>,
    /// A few for each router, as it is emptied after every step.
    outputs: VecDeque<(IpAddr, BfdOutput)>,
    rng: SmallRng,
}

impl Liveness {
    /// Has no session yet.
    pub fn new(seed: u64) -> Liveness {
        Liveness {
            sessions: BTreeMap::new(),
            outputs: VecDeque::new(),
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Carries out an order of the announcer.
    pub fn handle_order(&mut self, router: IpAddr, order: BfdOrder, now: Instant) {
        match order {
            BfdOrder::Start => {
                let session = Session::new(TIMERS, self.rng.random());
                self.sessions.insert(router, (session, now));
            }
            BfdOrder::Renew => {
                self.sessions.entry(router).and_modify(|it| it.1 = now);
            }
            BfdOrder::Stop => {
                let last = self.sessions.remove(&router).map(|it| it.0.shut_down());
                (self.outputs).extend(last.map(|packet| (router, BfdOutput::Send(packet))));
            }
        }
    }

    /// Takes in a datagram that came from `router` with a TTL of 255.
    pub fn handle_datagram(&mut self, router: IpAddr, bytes: &[u8], now: Instant) {
        if let Some((session, _)) = self.sessions.get_mut(&router)
            && let Some(packet) = Packet::parse(bytes)
        {
            let was_up = session.state() == State::Up;
            session.handle_packet(packet, now);
            if !was_up && session.state() == State::Up {
                info!(%router, "the uplink's BFD session is up");
            }
        }
    }

    /// Runs the timers. Returns when to call again at the latest.
    pub fn step(&mut self, now: Instant) -> Option<Instant> {
        self.sessions.retain(|&router, (session, renewed)| {
            let mut put = |output| self.outputs.push_back((router, output));
            if lapses_at(session, *renewed).is_some_and(|at| now >= at) {
                put(BfdOutput::Send(session.clone().abort()));
                put(BfdOutput::Failed(
                    "this node stood still, and gave up its BFD session",
                ));
                return false;
            }
            std::iter::from_fn(|| session.poll_transmit(now))
                .for_each(|it| put(BfdOutput::Send(it)));
            let has_failed = session.poll_failure();
            if has_failed {
                put(BfdOutput::Failed("its BFD session has failed"));
            }
            !has_failed
        });
        let deadlines = |(session, renewed): &(Session, Instant)| {
            [session.deadline(), lapses_at(session, *renewed)]
        };
        self.sessions.values().flat_map(deadlines).flatten().min()
    }

    /// The next thing that has come of a session.
    pub fn poll_output(&mut self) -> Option<(IpAddr, BfdOutput)> {
        self.outputs.pop_front()
    }
}

/// A session that is not up vouches for nothing, so it need not lapse.
fn lapses_at(session: &Session, renewed: Instant) -> Option<Instant> {
    (session.state() == State::Up).then_some(renewed + STUCK_AFTER)
}
