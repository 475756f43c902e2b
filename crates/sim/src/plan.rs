//! What a seed decides before the run begins: the nodes, the peers, the prefixes, and from those
//! the configuration.

use std::{
    fmt::Write,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    time::Duration,
};

use bgp::Prefix;

use crate::{
    network::router,
    time::{Dice, micros},
};

/// Seeds from this one up run under `routed` steering, and those below it under `link`.
pub const FIRST_ROUTED_SEED: u64 = 1_000_000_000;

pub(crate) const ASN: u32 = 65_000;
pub(crate) const SERVICE: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
pub(crate) const HOLD_TIME: u16 = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Client,
    NonClient,
    External,
}

/// One peer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Profile {
    /// Also its router id.
    pub(crate) address: Ipv4Addr,
    pub(crate) role: Role,
    pub(crate) asn: u32,
    /// It announces routes. The others are clients that only listen.
    pub(crate) source: bool,
    /// It waits for the cluster to connect.
    pub(crate) listens: bool,
    igp_cost: u32,
    pub(crate) receive_buffer: usize,
    pub(crate) segment_size: usize,
}

impl Profile {
    fn draw(number: usize, sources: usize, dice: &mut Dice) -> Self {
        let source = number < sources;
        let role = match source {
            true => dice.pick(&[
                Role::Client,
                Role::NonClient,
                Role::External,
                Role::External,
            ]),
            false => Role::Client,
        };
        Self {
            address: Ipv4Addr::new(198, 19, number as u8, dice.within(1..60) as u8),
            role,
            asn: match role {
                Role::External => dice.pick(&[64_500, 64_501]),
                _ => ASN,
            },
            source,
            listens: dice.percent(20),
            igp_cost: dice.pick(&[10, 10, 20]),
            receive_buffer: dice.pick(&[2_000, 8_000, 60_000, 60_000]),
            segment_size: dice.pick(&[100, 536, 1460, 1460]),
        }
    }

    pub(crate) fn next_hop(&self, family: bgp::Family) -> IpAddr {
        match family {
            bgp::Family::Ipv4 => self.address.into(),
            bgp::Family::Ipv6 => {
                Ipv6Addr::from_bits(0x2001_0db8 << 96 | u128::from(self.address.to_bits())).into()
            }
        }
    }
}

/// What can differ between one configuration and the next.
#[derive(Clone, Debug, Default)]
pub(crate) struct Revision {
    pub(crate) removed: Vec<usize>,
    /// A community that export adds.
    pub(crate) mark: Option<u32>,
    pub(crate) costs_reversed: bool,
    /// A change of this makes every shard decide again, and the same.
    pub(crate) unused_cost: u32,
}

impl Revision {
    pub(crate) fn cost(&self, peer: &Profile) -> u32 {
        match self.costs_reversed {
            true => 100 - peer.igp_cost,
            false => peer.igp_cost,
        }
    }
}

pub(crate) struct Plan {
    pub(crate) nodes: usize,
    zones: Option<usize>,
    pub(crate) routed: bool,
    /// The router's next hops.
    pub(crate) doors: Vec<Ipv4Addr>,
    wake_peers: bool,
    pub(crate) latency: Duration,
    pub(crate) peers: Vec<Profile>,
    pub(crate) prefixes: Vec<Prefix>,
    /// The file that every node starts with, and then each change that was submitted.
    pub(crate) revisions: Vec<Revision>,
}

impl Plan {
    pub(crate) fn draw(seed: u64, dice: &mut Dice) -> Self {
        let routed = seed >= FIRST_ROUTED_SEED;
        let nodes = match dice.within(0..200) {
            0 => 16,
            1..5 => 1,
            5..15 => 4,
            15..30 => 7,
            30..110 => 5,
            _ => 3,
        };
        let doors = match routed || dice.percent(50) {
            true => vec![SERVICE],
            false => (101..104).map(|n| Ipv4Addr::new(198, 18, 0, n)).collect(),
        };
        let sources = dice.within(2..6);
        let peers = 0..sources + dice.within(2..5);
        let prefixes = match dice.within(0..50) {
            0 => 5000,
            1..20 => 200,
            _ => 24,
        };
        Self {
            nodes,
            zones: dice.percent(30).then_some(3),
            routed,
            doors,
            wake_peers: dice.percent(80),
            latency: micros(dice.pick(&[30, 100, 1000])),
            peers: peers.map(|n| Profile::draw(n, sources, dice)).collect(),
            prefixes: (0..prefixes).map(prefix).collect(),
            revisions: vec![Revision::default()],
        }
    }

    /// The text of one of the revisions.
    pub(crate) fn configuration(&self, number: usize) -> String {
        let revision = &self.revisions[number];
        let doors = self.doors.iter().filter(|&&door| door != SERVICE);
        let doors: Vec<_> = doors.map(ToString::to_string).collect();
        let mode = if self.routed { "routed" } else { "link" };
        let mut text = format!(
            "# {number}\n\
             router = {{ asn = {ASN}, router_id = '{SERVICE}', addresses = ['{SERVICE}'] }}\n\
             policy.in.default = 'accept'\n\
             [steering]\nmode = '{mode}'\ninterface = 'peer0'\n\
             gateways = ['{}']\ndoors = {doors:?}\nwake_peers = {}\n\
             [policy.out]\ndefault = 'accept'\n",
            router::ADDRESS,
            self.wake_peers,
        );
        let mut line = |line: String| _ = writeln!(text, "{line}");
        if let Some(mark) = revision.mark {
            line(format!(
                "term = [{{ name = 'mark', then.add_community = ['0:{mark}'] }}]"
            ));
        }
        for n in (0..self.nodes).filter(|n| !revision.removed.contains(n)) {
            line(format!(
                "[[node]]\nname = 'n{n}'\naddress = '192.0.2.{}:7179'",
                n + 1
            ));
            if let Some(zones) = self.zones {
                line(format!("zone = 'z{}'", n % zones));
            }
        }
        for (n, peer) in self.peers.iter().enumerate() {
            let role = match peer.role {
                Role::Client => "'client'",
                Role::NonClient => "'non-client'",
                Role::External => "'ebgp'\nimport = 'in'\nnext_hop = 'keep'",
            };
            line(format!(
                "[[peer]]\naddress = '{}'\ngroup = 'p{n}'",
                peer.address
            ));
            line(format!("[group.p{n}]\nrole = {role}\nexport = 'out'"));
            line(format!(
                "passive = {}\nhold_time = {HOLD_TIME}",
                !peer.listens
            ));
        }
        line(format!(
            "[igp]\ndefault_cost = {}\n[igp.costs]",
            revision.unused_cost
        ));
        for peer in &self.peers {
            for next_hop in bgp::Family::ALL.map(|family| peer.next_hop(family)) {
                line(format!("'{next_hop}' = {}", revision.cost(peer)));
            }
        }
        text
    }

    /// The inverse of [`Plan::configuration`].
    pub(crate) fn revision(text: &str) -> Option<usize> {
        text.lines().next()?.strip_prefix("# ")?.parse().ok()
    }
}

/// A fifth are IPv6. Neighbours share a covering block, and so a shard.
fn prefix(number: u16) -> Prefix {
    let (block, within) = (number / 3, number % 3);
    let prefix = match number % 5 {
        0 => Prefix::new(
            Ipv6Addr::new(0x2a00, block, within, 0, 0, 0, 0, 0).into(),
            48,
        ),
        _ => {
            let bits = (0x1000 + u32::from(block)) << 16 | u32::from(within) << 8;
            Prefix::new(Ipv4Addr::from_bits(bits).into(), 24)
        }
    };
    prefix.expect("a valid length")
}
