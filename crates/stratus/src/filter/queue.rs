//! The kinds of frames that the kernel keeps apart.

use libc::BPF_RET;

use super::code::{Code, op};

/// Where a frame goes. The program returns the number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Queue {
    /// Nobody reads it. The kernel also picks the first for a frame that is too short.
    Dropped,
    /// Bare ACKs of trusted connections whose slots other nodes serve. They are read before `Forwarder`,
    /// so data that an ACK overtakes is read in the same round.
    ForwardedAcks,
    /// All other segments of those connections.
    Forwarder,
    /// ARP replies and neighbour advertisements of a gateway, by which we know that the link works.
    GatewayAnswers,
    /// A gateway's questions for a VIP.
    GatewayQuestions,
    /// BFD packets whose discriminator begins like ours. They are read before the probes that vouch for them.
    Bfd,
    /// Other nodes' probes, known by this node's secret mark.
    Probes,
    /// Segments of no trusted connection that acknowledge a number with our tag, as a handshake's do.
    Answers,
    /// Other segments from the address of a peer, but of no trusted connection.
    Newcomers,
    /// All other segments of trusted connections, and what other nodes forward.
    Sessions,
    /// Segments of flooded connections whose sequence numbers are about right.
    Flooded,
    /// Like `Flooded`, of the connections that would fill it.
    Loud,
    /// Resets from the address of a peer, but of no trusted connection.
    Resets,
    /// SYNs from the address of a peer.
    Syns,
    /// Like `Newcomers`, from the few addresses that most of a flood comes from.
    Noisy,
    /// Like `Syns`, from those.
    NoisySyns,
    /// Like `Answers`, from those.
    NoisyAnswers,
    /// IP fragments from the address of a peer.
    Fragments,
    /// ICMP "too big".
    TooBig,
    /// All other ARP and neighbour discovery.
    Discovery,
    /// All other BFD packets.
    BfdNewcomers,
    /// All other ICMP.
    Pings,
    /// SYNs from other addresses.
    Strangers,
}

impl Queue {
    /// In the order of their numbers, which is also the order in which they are read.
    pub(crate) const ALL: [Queue; 23] = [
        Queue::Dropped,
        Queue::ForwardedAcks,
        Queue::Forwarder,
        Queue::GatewayAnswers,
        Queue::GatewayQuestions,
        Queue::Bfd,
        Queue::Probes,
        Queue::Answers,
        Queue::Newcomers,
        Queue::Sessions,
        Queue::Flooded,
        Queue::Loud,
        Queue::Resets,
        Queue::Syns,
        Queue::Noisy,
        Queue::NoisySyns,
        Queue::NoisyAnswers,
        Queue::Fragments,
        Queue::TooBig,
        Queue::Discovery,
        Queue::BfdNewcomers,
        Queue::Pings,
        Queue::Strangers,
    ];

    pub(super) fn pick(self) -> Code {
        op(BPF_RET, self as u32)
    }
}
