//! What a seed decides before the run begins: the nodes, the peers, the prefixes, and from those
//! the configuration.

use std::{
    collections::BTreeMap,
    fmt::Write,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    time::Duration,
};

use bgp::{Family, Prefix};

use crate::{
    backbone::Extras,
    check::memory::BUDGET_MIB,
    features::{Feature, LONG_SEEDS},
    network::{ao, frame::KEYS, router},
    peer::{BULK_REFUSAL, BfdFate},
    sieve::Sieve,
    time::{Dice, micros, seconds},
    vpn,
};

pub(crate) const ASN: u32 = 65_000;
/// The first half of every [`Revision::label`].
pub(crate) const LABELS: u32 = 64_999;
pub(crate) const SERVICE: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
const HOLD_TIME: u16 = 9;

/// With BFD, nothing keeps this source's routes once it is found dead.
pub(crate) const MORTAL_PEER: usize = 0;
/// Under a budget, so many clients are added: a transit, a peer that leaks, and two that read their routes.
pub(crate) const BULK_PEERS: usize = 4;

/// The reflector's own location is number 0.
pub(crate) const LOCATIONS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Client,
    NonClient,
    External,
}

/// One peer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Profile {
    /// Its router id, from which its addresses are made.
    pub(crate) address: Ipv4Addr,
    pub(crate) role: Role,
    pub(crate) asn: u32,
    /// It announces routes. The others are clients that only listen.
    pub(crate) source: bool,
    /// It waits for the cluster to connect.
    pub(crate) listens: bool,
    /// The cost of its next hops from each location.
    pub(crate) igp_costs: [u32; LOCATIONS],
    pub(crate) location: usize,
    /// If it speaks ADD-PATH, which it does both ways, how many paths it is sent.
    pub(crate) add_path: Option<usize>,
    /// In seconds.
    pub(crate) hold_time: u16,
    pub(crate) receive_buffer: usize,
    pub(crate) segment_size: usize,
    /// How many segments it sends without an ACK.
    pub(crate) flight_segments: usize,
    pub(crate) extras: Extras,
    pub(crate) sieve: Sieve,
    /// A community that only its own export policy adds, so that it shares no chunk.
    pub(crate) mark: Option<u32>,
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
            igp_costs: [dice.pick(&[10, 10, 20]); LOCATIONS],
            location: 0,
            add_path: None,
            hold_time: HOLD_TIME,
            receive_buffer: dice.pick(&[2_000, 8_000, 60_000, 60_000]),
            segment_size: dice.pick(&[100, 536, 1460, 1460]),
            flight_segments: 20,
            extras: Extras::default(),
            sieve: Sieve::Nothing,
            mark: None,
        }
    }

    fn export_policy(&self) -> String {
        let bulk = if self.extras.refuses_bulk {
            "small"
        } else {
            ""
        };
        format!("{:?}{}{bulk}", self.sieve, self.mark.unwrap_or(0))
    }

    fn group_keys(&self, chain: &[usize]) -> String {
        let role = match self.role {
            Role::Client => "role = 'client'",
            Role::NonClient => "role = 'non-client'",
            Role::External => "role = 'ebgp'\nimport = 'in'\nnext_hop = 'keep'",
        };
        let mut keys = format!(
            "{role}\nexport = '{}'\npassive = {}\nhold_time = {}",
            self.export_policy(),
            !self.listens,
            self.hold_time
        );
        if self.location > 0 {
            keys += &format!("\nlocation = '{}'", self.location);
        }
        if let Some(send) = self.add_path {
            keys += &format!("\nadd_path = {{ receive = true, send = {send} }}");
        }
        keys + &self.extras.group_keys(chain)
    }

    /// The families in which its routes have path ids.
    pub(crate) fn add_path_families(&self) -> bgp::Families {
        self.add_path
            .map_or(bgp::Families::NONE, |_| self.extras.families())
    }

    pub(crate) fn next_hop(&self, family: Family) -> IpAddr {
        in_family(self.address, family)
    }

    /// The family over which its session runs.
    pub(crate) fn family(&self) -> Family {
        Family::UNICAST[usize::from(self.extras.over_ipv6)]
    }

    /// Its end of its session.
    pub(crate) fn end(&self) -> IpAddr {
        in_family(self.address, self.family())
    }
}

/// Whatever has an IPv4 address has an IPv6 address that ends in it.
pub(crate) fn in_family(address: Ipv4Addr, family: Family) -> IpAddr {
    match family {
        Family::Ipv6 => {
            Ipv6Addr::from_bits(0x2001_0db8 << 96 | u128::from(address.to_bits())).into()
        }
        _ => address.into(),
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
    /// A peer that is shut down, and what it is told.
    pub(crate) disabled: Option<(usize, String)>,
    /// Export policies lack their sieves, as no peer is let in whose routes those would catch.
    pub(crate) omits_sieves: bool,
    /// The location and the number of paths of each peer that no longer has its first.
    pub(crate) moved: BTreeMap<usize, (usize, Option<usize>)>,
    /// The LOCAL_PREF that import gives to external routes.
    pub(crate) external_preference: Option<u32>,
    /// A community that import gives to external routes, and export takes off. A peer can read
    /// one only if a route was imported under one revision and exported under another.
    pub(crate) label: Option<u32>,
    /// The peers that have no `[[peer]]` entry.
    pub(crate) unlisted: Vec<usize>,
    /// Each export policy rejects this community, which no route has. So it changes every client's class, and no route.
    pub(crate) unused_community: Option<u32>,
    /// Which of the [`KEYS`] the chain of the peers that sign has. If none, they have a `password`.
    pub(crate) chain: Vec<usize>,
}

impl Revision {
    pub(crate) fn profile(&self, number: usize, mut peer: Profile) -> Profile {
        if let Some(&outlook) = self.moved.get(&number) {
            (peer.location, peer.add_path) = outlook;
        }
        peer
    }

    pub(crate) fn cost(&self, peer: &Profile, location: usize) -> u32 {
        match self.costs_reversed {
            true => 100 - peer.igp_costs[location],
            false => peer.igp_costs[location],
        }
    }
}

pub(crate) struct Plan {
    pub(crate) nodes: usize,
    /// How many threads work on routes, for each node in turn.
    pub(crate) threads: Vec<usize>,
    pub(crate) zones: Option<usize>,
    pub(crate) routed: bool,
    /// Under `routed`, the rack that draws all packets while it can.
    pub(crate) near_rack: Option<usize>,
    pub(crate) backbone: bool,
    pub(crate) dual_stack: bool,
    pub(crate) dismissal: bool,
    pub(crate) new_rules: bool,
    pub(crate) overload: bool,
    pub(crate) partial: bool,
    /// Only a plan with outages sets it.
    pub(crate) deferral_time: Option<Duration>,
    pub(crate) has_bfd: bool,
    pub(crate) has_budget: bool,
    pub(crate) has_classes: bool,
    pub(crate) changes_keys: bool,
    /// The router's next hops.
    pub(crate) vips: Vec<Ipv4Addr>,
    pub(crate) wake_peers: bool,
    pub(crate) latency: Duration,
    pub(crate) peers: Vec<Profile>,
    pub(crate) prefixes: Vec<Prefix>,
    /// The file that every node starts with, and then each change that was submitted.
    pub(crate) revisions: Vec<Revision>,
}

impl Plan {
    pub(crate) fn draw(seed: u64, dice: &mut Dice) -> Self {
        let has = |feature: Feature| feature.is_in(seed);
        let routed = has(Feature::Routed);
        let nodes = match dice.within(0..200) {
            0 => 16,
            1..5 => 1,
            5..15 => 4,
            15..30 => 7,
            30..110 => 5,
            _ => 3,
        };
        // Minutes pass in such a run, and each node's idle ticks cost time.
        let is_long = seed >= LONG_SEEDS;
        let nodes = if is_long && nodes > 5 { 3 } else { nodes };
        let vips = match routed || dice.percent(50) {
            true => vec![SERVICE],
            false => (101..104).map(|n| Ipv4Addr::new(198, 18, 0, n)).collect(),
        };
        let sources = dice.within(2..6);
        let sieves = has(Feature::Sieves);
        let peers = 0..sources + dice.within(if sieves { 12..24 } else { 2..5 });
        let prefixes = match dice.within(0..50) {
            0 if !is_long => 5000,
            0..20 => 200,
            _ => 24,
        };
        let mut plan = Self {
            nodes,
            threads: match has(Feature::Threads) {
                true => draw_threads(seed),
                false => vec![1],
            },
            zones: dice.percent(30).then_some(3),
            routed,
            near_rack: seed.is_multiple_of(2).then_some(0),
            backbone: has(Feature::Backbone),
            dual_stack: has(Feature::DualStack),
            dismissal: has(Feature::Dismissal),
            new_rules: has(Feature::NewRules),
            overload: has(Feature::Overload),
            partial: has(Feature::Partial),
            deferral_time: has(Feature::Outages).then(|| seconds(dice.pick(&[30, 45]))),
            has_bfd: has(Feature::Bfd),
            has_budget: has(Feature::Budget),
            has_classes: has(Feature::Classes),
            changes_keys: has(Feature::Keys) || has(Feature::Ao),
            vips,
            wake_peers: dice.percent(80),
            latency: micros(dice.pick(&[30, 100, 1000])),
            peers: peers.map(|n| Profile::draw(n, sources, dice)).collect(),
            prefixes: (0..prefixes).map(prefix).collect(),
            revisions: vec![Revision::default()],
        };
        for _ in (0..BULK_PEERS).filter(|_| plan.has_budget) {
            (plan.peers).push(Profile::draw(plan.peers.len(), sources, dice));
        }
        for peer in plan.peers.iter_mut().filter(|_| plan.backbone) {
            peer.extras = Extras::draw(peer, dice);
        }
        for peer in plan.peers.iter_mut().filter(|_| plan.dual_stack) {
            peer.extras.draw_dual_stack(dice);
        }
        // The last is the client that the script leaves far behind.
        let others = plan.peers.iter_mut().rev().skip(1);
        for peer in others.filter(|_| plan.dismissal) {
            peer.extras.must_read = dice.percent(60);
        }
        for peer in plan.peers.iter_mut().filter(|_| sieves) {
            peer.sieve = dice.pick(&Sieve::ALL);
        }
        for (peer, mark) in plan
            .peers
            .iter_mut()
            .zip(60_000..)
            .filter(|_| plan.overload)
        {
            (peer.mark, peer.flight_segments) = (Some(mark), 200);
        }
        if plan.has_classes {
            plan.revisions[0].unused_community = Some(0);
            plan.revisions[0].unlisted = (0..dice.within(0..3))
                .map(|_| dice.within(0..plan.peers.len()))
                .collect();
        }
        if has(Feature::Locations) {
            plan.scatter(dice);
        }
        if has(Feature::Vpn) {
            plan.prefixes = (0..prefixes).map(vpn::prefix_or_vpn).collect();
            for (number, peer) in plan.peers.iter_mut().enumerate() {
                peer.extras.vpn = number != sources;
                peer.extras.has_targets = has(Feature::Memberships);
                if peer.extras.has_targets && peer.extras.vpn && dice.percent(80) {
                    peer.extras.memberships =
                        Some(crate::memberships::draw(dice) * u8::from(dice.percent(70)));
                }
            }
        }
        if plan.has_budget {
            plan.prepare_for_bulk();
        }
        for peer in (plan.peers.iter_mut()).filter(|_| plan.deferral_time.is_some()) {
            peer.extras.draw_outages(peer.source, dice);
        }
        if plan.has_bfd {
            plan.draw_bfd(dice);
        }
        for peer in plan
            .peers
            .iter_mut()
            .step_by(2)
            .filter(|_| plan.changes_keys)
        {
            peer.extras.signs = true;
        }
        for peer in plan.peers.iter_mut().filter(|_| has(Feature::Ao)) {
            peer.extras.prefers_ao = dice.percent(70);
            peer.extras.signs |= peer.extras.prefers_ao;
        }
        plan
    }

    fn prepare_for_bulk(&mut self) {
        let first = self.peers.len() - BULK_PEERS;
        for (number, peer) in self.peers.iter_mut().enumerate() {
            peer.extras.refuses_bulk = number < first + 2;
            if number >= first {
                (peer.receive_buffer, peer.segment_size) = (60_000, 1460);
                peer.extras.must_read = false;
            }
        }
    }

    fn draw_bfd(&mut self, dice: &mut Dice) {
        let [shared, independent] = [BfdFate::Shared, BfdFate::Independent].map(Some);
        for (number, Profile { extras, .. }) in self.peers.iter_mut().enumerate() {
            extras.bfd = match number {
                MORTAL_PEER if extras.graceful => independent,
                MORTAL_PEER => dice.pick(&[shared, independent]),
                _ => dice.pick(&[None, shared, shared, independent]),
            };
        }
    }

    /// No feature, one VIP, and four peers that call: two sources and two clients that listen.
    #[cfg(test)]
    pub(crate) fn plain(nodes: usize) -> Self {
        use clap::ValueEnum;

        let is_plain = |&seed: &u64| {
            !(Feature::value_variants().iter()).any(|&it| it != Feature::Threads && it.is_in(seed))
        };
        let (seed, mut dice) = ((0..).find(is_plain).expect("endless"), Dice::new(0));
        let plan = Self::draw(seed, &mut dice);
        let peer = |number: usize| Profile {
            address: Ipv4Addr::new(198, 19, number as u8, 1),
            role: [Role::External, Role::Client][number.min(1)],
            asn: [64_500, ASN][number.min(1)],
            listens: false,
            receive_buffer: 60_000,
            segment_size: 1460,
            ..Profile::draw(number, 2, &mut dice)
        };
        Self {
            nodes,
            threads: vec![1],
            zones: None,
            vips: vec![SERVICE],
            wake_peers: true,
            latency: micros(100),
            peers: (0..4).map(peer).collect(),
            prefixes: (0..60).map(prefix).collect(),
            ..plan
        }
    }

    /// Spreads the peers over locations, and lets most of them speak ADD-PATH.
    fn scatter(&mut self, dice: &mut Dice) {
        let add_path = dice.percent(75);
        for peer in &mut self.peers {
            peer.igp_costs = peer.igp_costs.map(|_| dice.pick(&[10, 20, 30]));
            peer.location = dice.within(0..LOCATIONS);
            let paths = dice.pick(&[None, Some(1), Some(2), Some(3), Some(64)]);
            peer.add_path = paths.filter(|_| add_path);
        }
    }

    /// These addresses in each family that is in use, as a list for the configuration.
    fn list(&self, addresses: &[Ipv4Addr]) -> String {
        let families = &Family::UNICAST[..1 + usize::from(self.dual_stack)];
        let in_each = |&address| {
            families
                .iter()
                .map(move |&f| in_family(address, f).to_string())
        };
        format!("{:?}", Vec::from_iter(addresses.iter().flat_map(in_each)))
    }

    /// The text of one of the revisions.
    pub(crate) fn configuration(&self, number: usize) -> String {
        let revision = &self.revisions[number];
        let vips = self.list(self.vips.strip_prefix(&[SERVICE]).unwrap_or(&self.vips));
        let [addresses, gateways] = [SERVICE, router::ADDRESS].map(|one| self.list(&[one]));
        let disabled = (revision.disabled.as_ref()).map_or(String::new(), |(peer, message)| {
            let peer = self.peers[*peer].end();
            format!(", disabled_peers = ['{peer}'], shutdown_messages.'{peer}' = '{message}'")
        });
        let deferral = (self.deferral_time).map_or(String::new(), |it| {
            format!(", deferral_time = {}", it.as_secs())
        });
        let mode = if self.routed { "routed" } else { "link" };
        let preference =
            (revision.external_preference).map(|it| format!("{{ then.local_pref = {it} }}"));
        let [label, unlabel] = ["add", "remove"].map(|edit| {
            (revision.label).map(|it| format!("{{ then.{edit}_community = ['{LABELS}:{it}'] }}"))
        });
        let import = Vec::from_iter(preference.into_iter().chain(label)).join(", ");
        let peers = Vec::from_iter((0..).zip(&self.peers).map(|(n, &p)| revision.profile(n, p)));
        let mut text = format!(
            "# {number}\n\
             router = {{ asn = {ASN}, router_id = '{SERVICE}', addresses = {addresses}{disabled}{deferral} }}\n\
             policy.in.default = 'accept'\npolicy.in.term = [{import}]\n\
             [steering]\nmode = '{mode}'\ninterface = 'peer0'\n\
             gateways = {gateways}\ndoors = {vips}\nwake_peers = {}\n",
            self.wake_peers,
        );
        let mut line = |line: String| _ = writeln!(text, "{line}");
        if self.has_budget {
            line(format!("[memory]\nbudget_mib = {BUDGET_MIB}"));
        }
        for &key in &revision.chain {
            line(format!(
                "[key_chain.all.key.{key}]\npassword = '{}'",
                KEYS[key]
            ));
        }
        if self.peers.iter().any(|it| it.extras.has_ao()) {
            let first = revision.chain.is_empty().then_some(&0);
            (revision.chain.iter().chain(first)).for_each(|&key| line(ao::key_toml(key)));
        }
        let policies = BTreeMap::from_iter(self.peers.iter().map(|it| (it.export_policy(), it)));
        for (name, peer) in policies {
            let marks = revision.mark.into_iter().chain(peer.mark);
            let marks = marks.map(|mark| format!("{{ then.add_community = ['0:{mark}'] }}"));
            let sieve = peer.sieve.term().filter(|_| !revision.omits_sieves);
            let bulk = peer.extras.refuses_bulk.then(|| BULK_REFUSAL.to_owned());
            let unused = (revision.unused_community).map(|it| {
                format!("{{ match.community = ['64998:{it}'], then.action = 'reject' }}")
            });
            let terms = bulk.into_iter().chain(sieve).chain(unused).chain(marks);
            let terms = Vec::from_iter(terms.chain(unlabel.clone())).join(", ");
            line(format!(
                "[policy.{name}]\ndefault = 'accept'\nterm = [{terms}]"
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
        for (number, peer) in peers.iter().enumerate() {
            if !revision.unlisted.contains(&number) {
                line(format!(
                    "[[peer]]\naddress = '{}'\ngroup = 'p{number}'",
                    peer.end()
                ));
            }
            line(format!("[group.p{number}]"));
            line(peer.group_keys(&revision.chain));
            if self.has_budget {
                line("hold_down = 30".into());
            }
        }
        // These never connect. Beside so many classes the real clients' are small, and get a few slots each.
        if let Some(unused) = revision.unused_community {
            for n in 0..12 {
                line(format!(
                    "[[peer]]\naddress = '10.0.{n}.0/29'\ngroup = 'idle{n}'\n\
                     [group.idle{n}]\nrole = 'client'\nexport = 'idle{n}'\n\
                     [policy.idle{n}]\ndefault = 'accept'\nterm = [{{ then.add_community = ['{n}:{unused}'] }}]"
                ));
            }
        }
        for location in (0..LOCATIONS).filter(|&n| n == 0 || peers.iter().any(|p| p.location == n))
        {
            line(match location {
                0 => format!(
                    "[igp]\ndefault_cost = {}\n[igp.costs]",
                    revision.unused_cost
                ),
                _ => format!("[igp.location.{location}.costs]"),
            });
            for peer in &self.peers {
                for next_hop in Family::UNICAST.map(|family| peer.next_hop(family)) {
                    line(format!("'{next_hop}' = {}", revision.cost(peer, location)));
                }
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
pub(crate) fn prefix(number: u16) -> Prefix {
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

/// It throws dice of its own, so that a seed's peers and faults are the same with any threads.
pub(crate) fn draw_threads(seed: u64) -> Vec<usize> {
    let mut dice = Dice::new(!seed);
    (0..7).map(|_| dice.pick(&[1, 2, 3, 4, 5, 6, 8])).collect()
}
