//! The optional features of a run. A seed draws each by a throw of its own, so every pair meets.

use clap::ValueEnum;

use crate::time::Dice;

/// Keeps these throws apart from those of the world and of the script.
const SALT: u64 = 0x9e37_79b9_7f4a_7c15;

/// Only seeds from here on draw the features in which minutes pass or a memory budget fills up.
pub const LONG_SEEDS: u64 = 10_000_000_000;

/// Only seeds from here on change keys, as that takes one more round and signatures are slow to simulate.
const KEY_SEEDS: u64 = 9_000_000_000;

/// Likewise for TCP-AO.
const AO_SEEDS: u64 = 11_000_000_000;

/// Something that only some runs have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Feature {
    /// The steering is `routed`.
    Routed,
    /// Peers have locations (RFC 9107), and mostly several paths to a prefix (RFC 7911).
    Locations,
    /// Peers sign, restart gracefully, have roles and send extended messages.
    Backbone,
    /// Sessions also run over IPv6.
    DualStack,
    /// At the end a peer is disabled, cleared, or left deaf past its send hold time.
    Dismissal,
    /// There are many clients, with filters.
    Sieves,
    /// Import rules, locations and numbers of paths change just before faults.
    NewRules,
    /// At the end one peer floods narrow links and slow processors, with many update groups.
    Overload,
    /// Nodes have several threads, and not all the same number.
    Threads,
    /// Some routes are VPNv4 or EVPN, and one client speaks neither.
    Vpn,
    /// At the end ports or links lose some of their packets: by size, direction, family or flow.
    Partial,
    /// With `vpn`, routes have targets, and most peers ask for some, which change (RFC 4684).
    Memberships,
    /// Peers keep routes through outages of their sites, and of the whole cluster.
    Outages,
    /// Most peers run BFD, and one dies.
    Bfd,
    /// Under the least memory budget, a peer leaks while clients are stalled.
    Budget,
    /// Clients are placed by their many update groups, and are added, regrouped and removed beside faults.
    Classes,
    /// Peers change their TCP-MD5 keys on live connections, in the middle of a fault.
    Keys,
    /// Most peers have TCP-AO, and roll their keys over in the middle of a fault.
    Ao,
}

impl Feature {
    /// No lower seed has it.
    pub fn first_seed(self) -> u64 {
        match self {
            Self::Outages | Self::Bfd | Self::Budget | Self::Classes => LONG_SEEDS,
            Self::Keys => KEY_SEEDS,
            Self::Ao => AO_SEEDS,
            _ => 0,
        }
    }

    /// Whether the run of this seed has it. A feature that is added at the end changes no other.
    pub fn is_in(self, seed: u64) -> bool {
        let percent = match self {
            Self::Locations | Self::Backbone | Self::Vpn => 35,
            Self::Routed | Self::DualStack | Self::Dismissal | Self::NewRules | Self::Partial => 25,
            // Such a run takes several times as long.
            Self::Sieves => 8,
            Self::Overload => 12,
            Self::Threads | Self::Memberships | Self::Bfd => 50,
            Self::Outages => 60,
            Self::Budget | Self::Keys | Self::Ao => 15,
            Self::Classes => 25,
        };
        let mut dice = Dice::new(seed.rotate_left(32) ^ SALT);
        (0..self as usize).for_each(|_| _ = dice.any());
        dice.percent(percent) && seed >= self.first_seed()
    }
}
