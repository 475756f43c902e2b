//! What a crowd of peers that are behind costs a node, counted in pins.

use std::net::Ipv4Addr;

use bgp::{AsPath, Attributes, Families, Family, Key, OpaqueKey, Prefix};
use cluster::Epoch;
use config::{Config, Role};
use rib::{AdjRibOut, BatchWriter, DecisionWriter, Path};

use super::super::*;
use crate::bus::{Input, Message};
use crate::messages::{PinnedViews, Reading};

/// What one node may have to pin for its sessions, with a tenth to spare.
const MOST_PINS: usize = 54_000;
const PEERS: usize = 1000;
const ROUTES: u32 = 100_000;

/// A node whose peers each ask for more once in a round.
struct Crowd {
    stage: Exporting,
    bus: Bus,
    now: Instant,
    index: u64,
    family: Family,
    /// None while the peer's want is out.
    peers: Vec<Option<AdjRibOut>>,
    held: Vec<AdjRibOut>,
}

impl Crowd {
    fn in_their_first_table() -> Crowd {
        Crowd::in_their_first_table_of(Family::Ipv4)
    }

    fn in_their_first_table_of(family: Family) -> Crowd {
        let config = Config::parse(
            "router = { asn = 65000, router_id = '198.18.0.1', addresses = ['198.18.0.1'] }
            peer = [{ address = '198.19.0.0/16', group = 'clients' }]
            group.clients = { role = 'client', families = ['ipv4', 'vpnv4'] }
            memory = { budget_mib = 768 }",
        );
        let bus = Bus::new(Threads::new(1));
        let mut crowd = Crowd {
            stage: Exporting::new(&bus.threads),
            bus,
            now: Instant::now(),
            index: 0,
            family,
            peers: vec![Some(AdjRibOut::default()); PEERS],
            held: vec![AdjRibOut::default(); PEERS],
        };
        crowd.announce(0..ROUTES);
        let view = View::lone(config.unwrap());
        crowd.stage.follow(&view, &mut crowd.bus, crowd.now);
        crowd
    }

    /// Each route has an origin of its own, and a new MED.
    fn announce(&mut self, numbers: impl Iterator<Item = u32>) {
        let (source, mut batch) = (IpAddr::from([192, 0, 2, 2]), BatchWriter::default());
        self.index += 1;
        for number in numbers {
            let attrs = Attributes {
                as_path: AsPath::sequence([1 + number]),
                med: Some(self.index as u32),
                ..Attributes::new(source)
            };
            let path = Path {
                source,
                role: Role::Client,
                attrs: &attrs.to_bytes(),
            };
            let prefix = Prefix::from(IpAddr::from(Ipv4Addr::from_bits(20 << 24 | number)));
            let key = match self.family {
                Family::Ipv4 => Key::from(prefix),
                family => {
                    let mut rd_and_prefix = vec![0; 8];
                    prefix.write(&mut rd_and_prefix);
                    OpaqueKey::new(family, &rd_and_prefix).unwrap().into()
                }
            };
            batch.announce(key, DecisionWriter::default().single(path));
        }
        let mut table = self.stage.loc_rib.write();
        (table.apply(LogIndex(self.index), &batch.take(), |_| true)).unwrap();
    }

    /// So many scattered routes change, and a second later every peer is served once. Returns their pins.
    fn round(&mut self, changes: u32) -> usize {
        let first = self.index as u32 * changes;
        self.announce((first..first + changes).map(|number| number % ROUTES));
        self.now += Duration::from_secs(1);
        let pins = self.held.iter().flat_map(AdjRibOut::pins);
        let pins = BTreeMap::from_iter(pins.map(|pin| (pin, Reading::Steady)));
        let pinned_views = PinnedViews {
            generation: 1,
            low_watermark: LogIndex(self.index - 1),
            pins: [(None, pins.into_iter().collect())].into(),
            ..PinnedViews::default()
        };
        self.tell(ToExporting::PinnedViews(0, Box::new(pinned_views)));
        self.stage.tick(&mut self.bus, self.now);
        for number in 0..PEERS {
            if let Some(adj_rib_out) = self.peers[number].take() {
                self.want(number, adj_rib_out);
            }
        }
        while self.stage.step(&mut self.bus, self.now) == Some(self.now) {}
        for envelope in self.bus.handovers[0].envelopes.drain(..) {
            if let Message::Sessions(Input::Message(ToSessions::Offer(offer))) = envelope.message {
                let number = offer.session.0 as usize;
                self.held[number] = offer.adj_rib_out.expect("its old values are kept");
                self.peers[number] = Some(self.held[number].clone());
            }
        }
        assert!(!self.held.iter().any(AdjRibOut::has_first_table));
        self.held
            .iter()
            .map(|adj_rib_out| adj_rib_out.pins().count())
            .sum()
    }

    /// The offers that make up one peer's table, with standbys so far away. `between` runs after each step.
    fn table(
        mut self,
        round_trip_ms: u64,
        mut between: impl FnMut(&mut Exporting),
    ) -> Vec<Vec<u8>> {
        (self.bus.threads).set_distance(Duration::from_millis(round_trip_ms));
        self.stage.view.as_mut().unwrap().budget.routes_bytes = 8 << 30;
        let mut offers = Vec::new();
        while !self.held[0].has_first_table() {
            if let Some(adj_rib_out) = self.peers[0].take() {
                self.want(0, adj_rib_out);
            }
            self.now += Duration::from_millis(3);
            self.stage.step(&mut self.bus, self.now);
            between(&mut self.stage);
            for envelope in self.bus.handovers[0].envelopes.drain(..) {
                if let Message::Sessions(Input::Message(ToSessions::Offer(offer)))
                | Message::Replication(Input::Message(ToReplication::Offer(offer))) =
                    envelope.message
                {
                    offers.push(offer.slices.iter().flat_map(rib::Slice::bytes).collect());
                    self.held[0] = offer.adj_rib_out.expect("nothing has changed");
                    self.peers[0] = Some(self.held[0].clone());
                }
            }
        }
        offers
    }

    fn want(&mut self, number: usize, adj_rib_out: AdjRibOut) {
        self.tell(ToExporting::Want(Box::new(Want {
            slot: SlotId(0),
            epoch: Epoch(1),
            session: SessionId(number as u64),
            peer: Ipv4Addr::from_bits(0xc613_0001 + number as u32).into(),
            dialect: bgp::Dialect {
                families: Families::only(self.family),
                ..Default::default()
            },
            adj_rib_out,
            number: self.index,
            backed_up_for: Default::default(),
        })));
    }

    fn tell(&mut self, message: ToExporting) {
        self.stage.handle(message, &mut self.bus, self.now);
    }
}

/// Bug 1780. Each VPN route that overtakes splits a range.
#[test]
fn a_trickle_that_overtakes_a_thousand_first_tables_stays_within_the_nodes_ranges() {
    let mut crowd = Crowd::in_their_first_table_of(Family::Vpnv4);
    let most = (0..30).map(|_| crowd.round(8)).max().unwrap();
    assert!((20 * PEERS..MOST_PINS).contains(&most), "{most} pins");
}

/// Bug 1781. Churn is too fast to overtake, but gives each offer another view.
#[test]
fn the_backlogs_of_a_thousand_peers_under_churn_stay_within_the_nodes_ranges() {
    let mut crowd = Crowd::in_their_first_table_of(Family::Vpnv4);
    let most = (0..80).map(|_| crowd.round(600)).max().unwrap();
    assert!((20 * PEERS..MOST_PINS).contains(&most), "{most} pins");
}

/// Each peer has a pin for what it has been sent, and one for the routes that are ahead.
#[test]
fn a_trickle_that_runs_ahead_of_a_thousand_first_tables_takes_one_pin_of_each() {
    let mut crowd = Crowd::in_their_first_table();
    assert_eq!((0..30).map(|_| crowd.round(8)).max(), Some(2 * PEERS));
}

#[test]
fn churn_that_runs_ahead_of_a_thousand_backlogs_stays_within_the_nodes_ranges() {
    let mut crowd = Crowd::in_their_first_table();
    let most = (0..80).map(|_| crowd.round(600)).max().unwrap();
    assert!((2 * PEERS..MOST_PINS).contains(&most), "{most} pins");
}

#[test]
fn far_standbys_get_the_same_table_in_fewer_offers_also_if_groups_change_meanwhile() {
    let near = Crowd::in_their_first_table().table(0, |_| {});
    let far = Crowd::in_their_first_table().table(20, |_| {});
    assert!(far.concat() == near.concat());
    assert!(
        far.len() * 4 < near.len() * 3,
        "{} and {}",
        far.len(),
        near.len()
    );
    let mut is_due = (0..).map(|step| step % 5 == 0);
    let regrouped = Crowd::in_their_first_table().table(20, |stage| {
        if is_due.next() == Some(true) {
            stage.encoders.regroup();
        }
    });
    assert!(regrouped.concat() == near.concat());
}
