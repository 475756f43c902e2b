//! The control packet (RFC 5880 section 4.1).

use std::time::Duration;

/// The length of a packet without authentication.
pub const PACKET_BYTES: usize = 24;

const VERSION: u8 = 1;
const POLL: u8 = 0x20;
const FINAL: u8 = 0x10;
const INDEPENDENT: u8 = 0x08;
const AUTHENTICATED: u8 = 0x04;
const DEMAND: u8 = 0x02;
const MULTIPOINT: u8 = 0x01;

/// The state of one end of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It is held down on purpose, which says nothing about the path.
    AdminDown = 0,
    /// It does not hear the other end, or has just been created.
    Down = 1,
    /// It hears the other end, which does not know that yet.
    Init = 2,
    /// Each end hears the other.
    Up = 3,
}

/// Why a session last went down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Diagnostic(u8);

impl Diagnostic {
    /// It has not, or is up again.
    pub const NONE: Diagnostic = Diagnostic(0);
    /// Nothing was heard for the detection time.
    pub const DETECTION_TIME_EXPIRED: Diagnostic = Diagnostic(1);
    /// The other end said that it was down.
    pub const NEIGHBOUR_DOWN: Diagnostic = Diagnostic(3);
    /// Something outside BFD knows that the path does not work.
    pub const PATH_DOWN: Diagnostic = Diagnostic(5);
    /// It is no longer wanted.
    pub const ADMINISTRATIVELY_DOWN: Diagnostic = Diagnostic(7);
}

/// A control packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Packet {
    /// Why the sender last went down.
    pub diagnostic: Diagnostic,
    /// The sender's state.
    pub state: State,
    /// The sender wants its new timers confirmed.
    pub is_poll: bool,
    /// It answers a poll.
    pub is_final: bool,
    /// The C bit: the sender's BFD goes on while its control plane restarts.
    pub is_independent: bool,
    /// The sender wants no periodic packets while the session is up.
    pub demands: bool,
    /// How many intervals the sender may be silent.
    pub multiplier: u8,
    /// The sender's name for the session.
    pub my_discriminator: u32,
    /// The receiver's, or 0 if the sender does not know it.
    pub your_discriminator: u32,
    /// The shortest interval at which the sender wants to send.
    pub desired_min_tx: Duration,
    /// The shortest at which it will receive. Zero asks for no periodic packets.
    pub required_min_rx: Duration,
}

impl Packet {
    /// Reads a packet, unless section 6.8.6 has it discarded whatever its session.
    pub fn parse(bytes: &[u8]) -> Option<Packet> {
        let (words, _) = bytes.as_chunks::<4>();
        let &[[first, flags, multiplier, length], mine, yours, tx, rx, ..] = words else {
            return None;
        };
        let micros = |word| Duration::from_micros(u32::from_be_bytes(word).into());
        let states = [State::AdminDown, State::Down, State::Init, State::Up];
        let packet = Packet {
            diagnostic: Diagnostic(first & 0x1f),
            state: states[usize::from(flags >> 6)],
            is_poll: flags & POLL != 0,
            is_final: flags & FINAL != 0,
            is_independent: flags & INDEPENDENT != 0,
            demands: flags & DEMAND != 0,
            multiplier,
            my_discriminator: u32::from_be_bytes(mine),
            your_discriminator: u32::from_be_bytes(yours),
            desired_min_tx: micros(tx),
            required_min_rx: micros(rx),
        };
        let is_valid = first >> 5 == VERSION
            && (PACKET_BYTES..=bytes.len()).contains(&length.into())
            && multiplier != 0
            && flags & (MULTIPOINT | AUTHENTICATED) == 0
            && packet.my_discriminator != 0
            && (packet.your_discriminator != 0 || !matches!(packet.state, State::Init | State::Up));
        is_valid.then_some(packet)
    }

    /// The packet as it is sent. It asks for no echo packets.
    pub fn encode(&self) -> [u8; PACKET_BYTES] {
        let flag = |is_set, bit| if is_set { bit } else { 0 };
        let flags = (self.state as u8) << 6
            | flag(self.is_poll, POLL)
            | flag(self.is_final, FINAL)
            | flag(self.is_independent, INDEPENDENT)
            | flag(self.demands, DEMAND);
        let first = VERSION << 5 | self.diagnostic.0;
        let micros = |time: Duration| u32::try_from(time.as_micros()).unwrap_or(u32::MAX);
        let words = [
            [first, flags, self.multiplier, PACKET_BYTES as u8],
            self.my_discriminator.to_be_bytes(),
            self.your_discriminator.to_be_bytes(),
            micros(self.desired_min_tx).to_be_bytes(),
            micros(self.required_min_rx).to_be_bytes(),
            [0; 4],
        ];
        std::array::from_fn(|at| words[at / 4][at % 4])
    }
}
