//! A carrier's PEs, VPNs and routes.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::time::Duration;

use foldhash::HashMap;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, index};
use rand::{Rng, SeedableRng};
use serde::Deserialize;

use super::wire::{self, Attributes, Family, Kind, Name, Nlri};
use crate::reflector::ASN;

/// The PE whose VRFs are thirty times as large, and which dies.
pub(super) const HUB: usize = 0;
/// The one with a segment of 50,000 MACs.
pub(super) const DENSE: usize = 1;
/// The one that adds and drops a target.
pub(super) const ASKER: usize = 2;
/// These ask for the default target, and the last brings the unicast table.
const GREEDY: [usize; 2] = [3, 4];

/// The low bits of a label are its route's own. The others carry a version.
const LABEL_BITS: u32 = 13;
/// With sequence number 1.
const MAC_MOBILITY: u64 = 0x0600 << 48 | 1;

/// A network at scale 1.
#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Shape {
    /// Six million routes. One PE in twelve lacks RT-constrain.
    #[default]
    Usual,
    /// Ten million routes, of which a PE wants about 100,000.
    Large,
}

impl Shape {
    pub(super) fn pes(self) -> usize {
        match self {
            Shape::Usual => 1200,
            Shape::Large => 5000,
        }
    }

    /// How many VPNs, the PEs of each, and the routes of a VRF.
    fn classes(self) -> &'static [[usize; 3]] {
        match self {
            Shape::Usual => &[[18_000, 4, 8], [1900, 40, 24], [96, 200, 80], [4, 1200, 20]],
            Shape::Large => &[[50_000, 4, 16], [3400, 40, 24], [100, 200, 80]],
        }
    }
}

pub(super) struct Pe {
    pub(super) address: Ipv4Addr,
    pub(super) has_memberships: bool,
    /// It lacks RT-constrain, or asks for the default target.
    pub(super) takes_all: bool,
    /// Such a PE takes unicast too.
    has_evpn: bool,
    /// By VPN.
    pub(super) is_member: Vec<bool>,
}

impl Pe {
    pub(super) fn families(&self) -> Vec<Family> {
        let mut all = vec![wire::VPNV4, wire::VPNV6, wire::FLOWSPEC];
        all.extend(
            [wire::EVPN, wire::UNICAST]
                .into_iter()
                .filter(|_| self.has_evpn),
        );
        all.extend(self.has_memberships.then_some(wire::MEMBERSHIPS));
        all
    }

    /// With one `more` VPN than its own.
    #[inline]
    pub(super) fn wants(&self, block: &Block, more: Option<usize>) -> bool {
        let is_asked = |&vpn: &usize| self.is_member[vpn] || Some(vpn) == more;
        match block.name.0.family() {
            wire::FLOWSPEC => true,
            wire::EVPN | wire::UNICAST if !self.has_evpn => false,
            family => family == wire::UNICAST || self.takes_all || block.vpns.iter().any(is_asked),
        }
    }
}

/// Up to 256 routes that share a PE, a route distinguisher and attributes.
pub(super) struct Block {
    pub(super) name: Name,
    pub(super) pe: usize,
    /// Where its routes lie in a PE's table.
    pub(super) routes: Range<usize>,
    vpns: Vec<usize>,
    pub(super) attributes: Attributes,
    /// Another PE with the same routes and a lower LOCAL_PREF. Those never change.
    pub(super) backup: Option<(usize, Attributes)>,
    /// The block in which another PE announces the same MACs.
    pub(super) moves_to: Option<usize>,
    /// A change's *version* is its place here, from one.
    pub(super) log: Vec<Change>,
}

pub(super) struct Change {
    pub(super) what: What,
    pub(super) routes: Range<u16>,
    pub(super) phase: usize,
    /// From the start of the phase, if it is timed.
    pub(super) due: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum What {
    Med,
    Label,
    Withdrawal,
}

impl Block {
    /// The versions that a route's MED and its label carry after so many changes, unless it is withdrawn then.
    #[inline]
    pub(super) fn state(&self, route: u8, version: usize) -> Option<[u32; 2]> {
        let (mut state, mut is_live) = ([0; 2], false);
        for (version, change) in (1..).zip(&self.log[..version]) {
            if change.routes.contains(&route.into()) {
                is_live = change.what != What::Withdrawal;
                if is_live {
                    state[usize::from(change.what == What::Label)] = version;
                }
            }
        }
        is_live.then_some(state)
    }

    /// Half of the PEs have a label for each route.
    #[inline]
    pub(super) fn label(&self, route: u8, version: u32) -> u32 {
        let own = 16 + self.routes.start % 7000 + usize::from(route) * (self.pe % 2);
        u32::from(self.name.0.has_label()) * (version << LABEL_BITS | own as u32)
    }

    pub(super) fn nlri(&self, route: u8, label_version: u32) -> Vec<u8> {
        let (name, label) = (self.name, self.label(route, label_version));
        Nlri { name, route, label }.bytes()
    }
}

pub(super) struct Workload {
    pub(super) rng: StdRng,
    pub(super) scale: f64,
    pub(super) pes: Vec<Pe>,
    /// By VPN. That of an Ethernet segment is an ES-Import target.
    pub(super) targets: Vec<u64>,
    pub(super) blocks: Vec<Block>,
    pub(super) by_name: HashMap<Name, usize>,
    /// The VPN whose target [`ASKER`] adds.
    pub(super) added_vpn: usize,
    /// The blocks of the large segment, and last its route of type 1.
    pub(super) dense: Range<usize>,
    site: u16,
}

impl Workload {
    pub(super) fn new(shape: Shape, scale: f64, seed: u64) -> Workload {
        let mut workload = Workload {
            rng: StdRng::seed_from_u64(seed),
            scale,
            pes: Vec::new(),
            targets: Vec::new(),
            blocks: Vec::new(),
            by_name: HashMap::default(),
            added_vpn: 0,
            dense: 0..0,
            site: 0,
        };
        let pe = |n: usize| {
            let has_memberships = shape == Shape::Large || n % 12 != 9 + (n / 12 + 1) % 3;
            Pe {
                address: Ipv4Addr::new(198, 19, 128 + (n / 250) as u8, 1 + (n % 250) as u8),
                has_memberships,
                takes_all: !has_memberships || GREEDY.contains(&n),
                has_evpn: n % 3 == DENSE,
                is_member: Vec::new(),
            }
        };
        workload.pes = (0..workload.scaled(shape.pes())).map(pe).collect();
        workload.add_ip_vpns(shape.classes());
        workload.add_ethernet_vpns();
        workload.site = 11 << 8;
        workload.add((Kind::Flowspec, 0), GREEDY[0], workload.scaled(5000), &[]);
        workload.add((Kind::Unicast, 0), GREEDY[1], workload.scaled(900_000), &[]);
        workload
    }

    fn scaled(&self, count: usize) -> usize {
        ((count as f64 * self.scale).round() as usize).max(1)
    }

    pub(super) fn routes(&self) -> usize {
        self.blocks.last().map_or(0, |it| it.routes.end)
    }

    fn rd(&self, pe: usize, vpn: usize) -> u64 {
        1 << 48 | u64::from(self.pes[pe].address.to_bits()) << 16 | vpn as u64 & 0xffff
    }

    /// Begins a VPN on so many of these PEs. The type of its target is that of `kind`.
    fn begin_vpn(&mut self, kind: u64, among: &[usize], count: usize) -> (usize, Vec<usize>) {
        let vpn = self.targets.len();
        self.targets.push(kind << 56 | route_target(vpn));
        self.site = (10 << 8) + self.rng.random_range(0..256);
        let chosen = index::sample(&mut self.rng, among.len(), count.min(among.len()));
        let members = Vec::from_iter(chosen.iter().map(|it| among[it]));
        self.pes.iter_mut().for_each(|pe| pe.is_member.push(false));
        (members.iter()).for_each(|&pe| self.pes[pe].is_member[vpn] = true);
        (vpn, members)
    }

    /// Returns the new blocks.
    fn add(
        &mut self,
        (kind, rd): (Kind, u64),
        pe: usize,
        routes: usize,
        vpns: &[usize],
    ) -> Range<usize> {
        let first = self.blocks.len();
        for start in (0..routes).step_by(256) {
            self.site += 1;
            self.by_name
                .insert((kind, rd, self.site), self.blocks.len());
            self.blocks.push(Block {
                name: (kind, rd, self.site),
                pe,
                routes: self.routes()..self.routes() + (routes - start).min(256),
                vpns: vpns.to_vec(),
                attributes: self.attributes(kind, (pe, 200), vpns, None),
                backup: None,
                moves_to: None,
                log: Vec::new(),
            });
        }
        first..self.blocks.len()
    }

    fn attributes(
        &self,
        kind: Kind,
        (pe, local_pref): (usize, u32),
        vpns: &[usize],
        more: Option<u64>,
    ) -> Attributes {
        let target = |&vpn: &usize| self.targets.get(vpn).copied().unwrap_or(route_target(vpn));
        let mut communities = Vec::from_iter(vpns.iter().map(target).chain(more));
        communities.sort_unstable();
        communities.dedup();
        Attributes::new(
            kind.family(),
            self.pes[pe].address,
            local_pref,
            &communities,
        )
    }

    /// One VRF in ten has more targets, and one in eight has VPNv6. One VPN in twenty has one RD, and each site on two PEs.
    fn add_ip_vpns(&mut self, classes: &[[usize; 3]]) {
        let all = Vec::from_iter(0..self.pes.len());
        let count: usize = classes.iter().map(|it| self.scaled(it[0])).sum();
        for &[vpns, pes, routes] in classes {
            let size = if pes == 1200 {
                all.len()
            } else {
                pes.min(all.len() / 2)
            };
            for nth in 0..self.scaled(vpns) {
                let is_added = (pes, nth) == (200, 0);
                let among = if is_added { &all[ASKER + 1..] } else { &all };
                let (vpn, mut members) = self.begin_vpn(0, among, size);
                while let Some(mut pe) = members.pop() {
                    let mut vpns = vec![vpn];
                    if is_added && members.is_empty() {
                        // These must stay when the target is dropped, as they match a second one.
                        self.added_vpn = vpn;
                        vpns.extend(self.pes[ASKER].is_member.iter().position(|&it| it));
                    } else if self.rng.random_ratio(1, 10) {
                        let more = self.rng.random_range(1..=2);
                        vpns.extend((0..more).map(|_| self.rng.random_range(0..count)));
                    }
                    let mut second = members.pop_if(|_| nth % 20 == 19);
                    if second == Some(HUB) {
                        second = Some(std::mem::replace(&mut pe, HUB));
                    }
                    let rd = second.map_or(self.rd(pe, vpn), |_| u64::from(ASN) << 32 | vpn as u64);
                    let routes = routes * if pe == HUB { self.scaled(30) } else { 1 };
                    let mut added = self.add((Kind::Vpnv4, rd), pe, routes, &vpns);
                    if pe != HUB && self.rng.random_ratio(1, 8) {
                        added.end = self.add((Kind::Vpnv6, rd), pe, routes, &vpns).end;
                    }
                    for block in added {
                        let kind = self.blocks[block].name.0;
                        self.blocks[block].backup =
                            second.map(|pe| (pe, self.attributes(kind, (pe, 100), &vpns, None)));
                    }
                }
            }
        }
    }

    fn add_ethernet_vpns(&mut self) {
        let bridges = Vec::from_iter((0..self.pes.len()).filter(|&it| self.pes[it].has_evpn));
        for nth in 0..self.scaled(4000) {
            let (vpn, members) = self.begin_vpn(0, &bridges, 8);
            for (place, &pe) in members.iter().enumerate() {
                let rd = self.rd(pe, vpn);
                if pe == DENSE && self.dense.is_empty() {
                    self.dense = self.add((Kind::Mac, rd), pe, self.scaled(50_000), &[vpn]);
                    self.dense.end = self.add((Kind::PerSegment, rd), pe, 1, &[vpn]).end;
                } else if place < 2 {
                    self.add((Kind::PerSegment, rd), pe, 1, &[vpn]);
                }
                for (kind, routes) in [
                    (Kind::Multicast, 1),
                    (Kind::Alias, 2),
                    (Kind::Prefix, 6),
                    (Kind::Mac, 32),
                ] {
                    self.add((kind, rd), pe, routes, &[vpn]);
                }
                if place == 0 && nth < self.scaled(20_000 / 32) {
                    let to = *members[1..]
                        .choose(&mut self.rng)
                        .expect("several PEs have EVPN");
                    self.site -= 1;
                    let new = self
                        .add((Kind::Mac, self.rd(to, vpn)), to, 32, &[vpn])
                        .start;
                    self.blocks[new].attributes =
                        self.attributes(Kind::Mac, (to, 200), &[vpn], Some(MAC_MOBILITY));
                    self.blocks[new - 1].moves_to = Some(new);
                }
            }
            let (segment, homes) = self.begin_vpn(6, &members[..2], 2);
            for pe in homes {
                self.add((Kind::Segment, self.rd(pe, segment)), pe, 1, &[segment]);
            }
        }
    }
}

fn route_target(vpn: usize) -> u64 {
    2 << 48 | u64::from(ASN) << 32 | vpn as u64
}
