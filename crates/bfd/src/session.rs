//! One session's state and timers (RFC 5880 section 6.8).

use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::packet::{Diagnostic, Packet, State};

/// A session that is not up sends no more often (section 6.8.3).
const SLOW_INTERVAL: Duration = Duration::from_secs(1);
/// Some routers count their discriminators up from a round number, which sets few bits.
const LEAST_BITS_IF_RANDOM: u32 = 8;

/// What this end asks for. In each direction, the slower of the two ends' intervals is used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timers {
    /// The shortest interval between our packets.
    pub transmit: Duration,
    /// The shortest between the other end's.
    pub receive: Duration,
    /// For how many intervals the other end is to tolerate our silence.
    pub multiplier: u8,
}

impl Timers {
    /// With one interval for both directions.
    pub const fn symmetric(interval: Duration, multiplier: u8) -> Timers {
        Timers {
            transmit: interval,
            receive: interval,
            multiplier,
        }
    }
}

/// One end of a session. After each call that changes it, and at its [`deadline`](Self::deadline),
/// call [`poll_transmit`](Self::poll_transmit) until that returns `None`.
#[derive(Clone, Debug)]
pub struct Session {
    timers: Timers,
    discriminator: u32,
    state: State,
    diagnostic: Diagnostic,
    /// The other end's last packet and when it came, until the detection time has passed.
    heard: Option<(Packet, Instant)>,
    /// Our faster interval has not been confirmed yet.
    is_polling: bool,
    owes_final: bool,
    /// When the last periodic packet left, and the share of an interval to wait after it.
    /// `None` if a packet is due at once, because it has news.
    sent: Option<(Instant, f32)>,
    has_failed: bool,
    /// Since its last packet, the other end has said AdminDown in one that may be forged or old.
    may_be_shut_down: bool,
    rng: SmallRng,
}

impl Session {
    /// A session that is down. Its discriminator and its jitter follow from `seed`.
    pub fn new(timers: Timers, seed: u64) -> Session {
        let mut rng = SmallRng::seed_from_u64(seed);
        Session::begin(timers, rng.random_range(1..=u32::MAX), rng)
    }

    /// The same with a discriminator of the caller's, which must not be zero.
    pub fn named(timers: Timers, discriminator: u32) -> Session {
        Session::begin(
            timers,
            discriminator,
            SmallRng::seed_from_u64(discriminator.into()),
        )
    }

    /// Carries on a session that another machine has brought up. `theirs` is a packet of the other end.
    pub fn resume(&mut self, theirs: Packet, now: Instant) {
        self.heard = Some((theirs, now));
        self.enter(State::Up, Diagnostic::NONE);
        self.is_polling = true;
    }

    fn begin(timers: Timers, discriminator: u32, rng: SmallRng) -> Session {
        Session {
            timers,
            discriminator,
            state: State::Down,
            diagnostic: Diagnostic::NONE,
            heard: None,
            is_polling: false,
            owes_final: false,
            sent: None,
            has_failed: false,
            may_be_shut_down: false,
            rng,
        }
    }

    /// Changes our Detect Mult, which needs no Poll Sequence (section 6.8.12).
    pub fn set_multiplier(&mut self, multiplier: u8) {
        self.timers.multiplier = multiplier;
    }

    /// For how long the other end tolerates our silence.
    pub fn remote_detection_time(&self) -> Duration {
        self.transmit_interval() * self.timers.multiplier.into()
    }

    /// This end's state.
    pub fn state(&self) -> State {
        self.state
    }

    /// The other end's last packet and when it came, unless it has been given up since.
    pub fn heard(&self) -> Option<(Packet, Instant)> {
        self.heard
    }

    /// The longest interval between the other end's packets.
    pub fn receive_interval(&self) -> Option<Duration> {
        Some(self.timers.receive.max(self.heard?.0.desired_min_tx))
    }

    /// The same for ours.
    pub fn transmit_interval(&self) -> Duration {
        let required = self.heard.map(|(theirs, _)| theirs.required_min_rx);
        self.desired_min_tx().max(required.unwrap_or_default())
    }

    /// Takes in a packet from the other end's address (section 6.8.6).
    pub fn handle_packet(&mut self, packet: Packet, now: Instant) {
        // A session that may be dropped for its failure must not bring the other end up again first.
        if self.has_failed || !self.believes(&packet) {
            return self.note_admin_down(packet);
        }
        (self.heard, self.may_be_shut_down) = (Some((packet, now)), false);
        self.is_polling &= !packet.is_final;
        self.owes_final |= packet.is_poll;
        match (self.state, packet.state) {
            (State::Init | State::Up, State::AdminDown) => {
                self.enter(State::Down, Diagnostic::NEIGHBOUR_DOWN);
            }
            (State::Down, State::Down) => self.enter(State::Init, self.diagnostic),
            (State::Down, State::Init) | (State::Init, State::Init | State::Up) => {
                self.enter(State::Up, Diagnostic::NONE);
            }
            (State::Up, State::Down) => self.fail(Diagnostic::NEIGHBOUR_DOWN),
            _ => {}
        }
    }

    /// Takes in a packet that may be forged or out of order. If it says AdminDown, silence after it is no failure.
    pub fn note_admin_down(&mut self, packet: Packet) {
        self.may_be_shut_down |= packet.state == State::AdminDown
            && [0, self.discriminator].contains(&packet.your_discriminator)
            && (self.heard).is_some_and(|it| it.0.my_discriminator == packet.my_discriminator);
    }

    /// Anybody on the link can send a packet, so once the session is up one must show a number that
    /// cannot be guessed. If the other end has none left to show, the detection time ends the session.
    fn believes(&self, packet: &Packet) -> bool {
        let theirs = self.heard.map(|(last, _)| last.my_discriminator);
        let theirs = theirs.filter(|it| it.count_ones() >= LEAST_BITS_IF_RANDOM);
        match packet.your_discriminator {
            0 => self.state != State::Up || theirs == Some(packet.my_discriminator),
            named => named == self.discriminator,
        }
    }

    fn enter(&mut self, state: State, diagnostic: Diagnostic) {
        (self.state, self.diagnostic, self.sent) = (state, diagnostic, None);
        self.is_polling = state == State::Up && self.timers.transmit < SLOW_INTERVAL;
    }

    fn fail(&mut self, diagnostic: Diagnostic) {
        self.has_failed |= self.state == State::Up;
        self.enter(State::Down, diagnostic);
    }

    /// Whether the path has failed since the last call. It has not if the session never came up, or
    /// if the other end was shut down on purpose (RFC 5882 section 3.2). Until this has told of a
    /// failure, packets are ignored.
    pub fn poll_failure(&mut self) -> bool {
        std::mem::take(&mut self.has_failed)
    }

    /// Ends the session. The last packet tells the other end that the path is not to blame.
    pub fn shut_down(mut self) -> Packet {
        self.enter(State::AdminDown, Diagnostic::ADMINISTRATIVELY_DOWN);
        self.packet(false)
    }

    /// Ends the session. The last packet makes the other end stop using the path.
    pub fn abort(mut self) -> Packet {
        self.enter(State::Down, Diagnostic::PATH_DOWN);
        self.packet(false)
    }

    /// Runs the timers, and returns the next packet that is due.
    pub fn poll_transmit(&mut self, now: Instant) -> Option<Packet> {
        if self.expires_at().is_some_and(|at| now >= at) {
            self.expire();
        }
        self.poll_packet(now)
    }

    /// Like [`Self::expire`], but silence after an unproven AdminDown is no failure (RFC 5882 section 3.2).
    /// A forger can so leave a dead peer to the caller's other timers, but cannot end a live one's session.
    pub fn expire_leniently(&mut self) {
        if self.may_be_shut_down {
            self.enter(State::Down, Diagnostic::NEIGHBOUR_DOWN);
        }
        self.expire();
    }

    /// Gives the other end up for its silence.
    pub fn expire(&mut self) {
        self.heard = None;
        if self.state != State::Down {
            self.fail(Diagnostic::DETECTION_TIME_EXPIRED);
        }
    }

    /// Like [`Self::poll_transmit`], for a caller that decides itself when to [`expire`](Self::expire).
    pub fn poll_packet(&mut self, now: Instant) -> Option<Packet> {
        if std::mem::take(&mut self.owes_final) {
            return Some(self.packet(true));
        }
        if self.sent.is_some() && self.sends_at().is_none_or(|at| now < at) {
            return None;
        }
        // Section 6.8.7 allows up to a whole interval, unless the multiplier is 1.
        self.sent = Some((now, self.rng.random_range(0.75..0.9)));
        Some(self.packet(false))
    }

    /// When a timer next runs out.
    pub fn deadline(&self) -> Option<Instant> {
        self.expires_at().into_iter().chain(self.sends_at()).min()
    }

    /// When the detection time ends (section 6.8.4).
    pub fn expires_at(&self) -> Option<Instant> {
        let (theirs, at) = self.heard?;
        Some(at + self.receive_interval()? * theirs.multiplier.into())
    }

    /// Section 6.8.7.
    fn sends_at(&self) -> Option<Instant> {
        let (at, share) = self.sent?;
        if let Some((theirs, _)) = self.heard {
            let are_both_up = (self.state, theirs.state) == (State::Up, State::Up);
            let is_on_demand = theirs.demands && are_both_up && !self.is_polling;
            if is_on_demand || theirs.required_min_rx.is_zero() {
                return None;
            }
        }
        Some(at + self.transmit_interval().mul_f32(share))
    }

    fn desired_min_tx(&self) -> Duration {
        match self.state {
            State::Up => self.timers.transmit,
            _ => self.timers.transmit.max(SLOW_INTERVAL),
        }
    }

    fn packet(&self, is_final: bool) -> Packet {
        Packet {
            diagnostic: self.diagnostic,
            state: self.state,
            is_poll: self.is_polling && !is_final,
            is_final,
            is_independent: false,
            demands: false,
            multiplier: self.timers.multiplier,
            my_discriminator: self.discriminator,
            your_discriminator: self.heard.map_or(0, |(theirs, _)| theirs.my_discriminator),
            desired_min_tx: self.desired_min_tx(),
            required_min_rx: self.timers.receive,
        }
    }
}
