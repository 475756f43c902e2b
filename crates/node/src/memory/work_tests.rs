//! What a census makes of slots and shards that come and go.

use std::time::Duration;

use bgp::{Attributes, Nlri, Prefix};
use cluster::{Epoch, Holder, NodeId};
use config::Role;
use rib::{RouteWriter, ShardId, Source};

use super::tests::{PEER, Pair};
use super::*;
use crate::sessions::session::tests::{CONFIG, dialect};

/// Shards with the routes of one peer, and what counts them.
struct Counted {
    memory: Memory,
    shards: Lanes,
    view: View,
}

impl Counted {
    fn new() -> Counted {
        let view = View::lone(config::Config::parse(CONFIG).unwrap());
        let mut shards = Lanes::new(
            view.config.clone(),
            view.map.generation,
            2,
            rib::run_in_turn(),
        );
        ShardId::all().for_each(|shard| shards.acquire(shard));
        shards.add_source(Source {
            session: SessionId(1),
            address: PEER,
            router_id: [10, 0, 0, 1].into(),
            asn: 65000,
            role: Role::Client,
        });
        let (mut writer, attrs) = (RouteWriter::default(), Attributes::new(PEER).to_bytes());
        for number in 0..50_000 {
            writer.announce(&attrs, host(number).to_wire(&mut Vec::new()));
        }
        (shards.apply(SessionId(1), &writer.take(), |_| true)).unwrap();
        let memory = Memory::new(1);
        let mut it = Counted {
            memory,
            shards,
            view,
        };
        assert!(!it.has_given_up_work());
        it
    }

    fn has_given_up_work(&mut self) -> bool {
        let mut holders = Holders {
            shards: &mut self.shards,
            has_read: false,
            sources: &BTreeMap::new(),
            table: &LocRib::default(),
        };
        (self.memory.count(&mut holders, &self.view)).has_given_up_work
    }

    /// Takes a census after each step that frees paths.
    fn while_it_frees(&mut self) -> Vec<bool> {
        let mut said = Vec::new();
        while self.shards.charges().any(|(_, it)| it.bytes > 0) {
            self.shards.decide_for(0, || Box::new(LocRib::default()));
            said.push(self.has_given_up_work());
        }
        assert!(said.len() > 2 && !self.has_given_up_work());
        said
    }
}

fn host(number: u32) -> Nlri {
    Prefix::from(IpAddr::from((number + (20 << 24)).to_be_bytes())).into()
}

#[test]
fn shards_count_as_given_up_until_their_last_path_is_freed() {
    let mut it = Counted::new();
    ShardId::all().for_each(|shard| it.shards.release(shard));
    assert!(!it.while_it_frees().contains(&false));
}

#[test]
fn shards_that_are_read_again_do_not() {
    let mut it = Counted::new();
    ShardId::all().for_each(|shard| it.shards.acquire(shard));
    assert!(!it.while_it_frees().contains(&true));
}

#[test]
fn slots_count_as_given_up_once_whichever_report_the_census_sees() {
    let mut it = Counted::new();
    let said = [&[5][..], &[4], &[], &[3, 3], &[4]].map(|reports| {
        for &slots in reports {
            let usage = Usage {
                slots,
                ..Usage::default()
            };
            it.memory.handle_usage(0, usage);
        }
        it.has_given_up_work()
    });
    assert_eq!(said, [false, true, false, true, false]);
}

/// Import rejects all that the peer sends, so it takes memory only in Adj-RIBs-In.
fn rejecting() -> Pair {
    let keys = "max_prefixes = 1_000_000, import = 'none'";
    Pair::new(
        keys,
        "memory.budget_mib = 256\npolicy.none.default = 'reject'",
    )
}

fn held_mib(pair: &Pair, node: usize) -> u64 {
    pair.workers[node].stats(pair.now).memory.routes_bytes() >> 20
}

/// Sends routes until the session ends or node `a` holds `mib`, and returns the most that it held.
fn flood(pair: &mut Pair, mib: u64) -> u64 {
    let (mut attrs, mut numbers, mut most_mib) = (Attributes::new(PEER), 0.., 0);
    attrs.communities = (0..200).collect();
    while most_mib < mib && pair.session().is_some() {
        for number in numbers.by_ref().take(1000) {
            attrs.med = Some(number);
            let (attrs, nlri) = (attrs.to_bytes(), [host(number)]);
            bgp::write_announcements(&mut pair.stream, &attrs, &nlri, &dialect()).unwrap();
        }
        pair.run(Duration::from_millis(100));
        most_mib = most_mib.max(held_mib(pair, 0));
    }
    most_mib
}

#[test]
fn a_copy_of_another_slot_does_not_excuse_a_peers_flood() {
    let mut pair = rejecting();
    pair.change(|map, since| {
        let other = &mut map.slots[usize::from(cluster::hashed_slot(PEER).0 ^ 1)];
        (other.owner, other.epoch) = (NodeId::of("b"), Epoch::at(since));
        let node = NodeId::of("a");
        other.joiners.push(Holder { node, since });
    });
    let most_mib = flood(&mut pair, 140);
    assert!(pair.session().is_none() && most_mib < 96, "{most_mib} MiB");
}

#[test]
fn a_copy_of_its_own_slot_is_not_its_growth() {
    let mut pair = rejecting();
    pair.change(|map, _| (map.shards.iter_mut()).for_each(|it| it.owner = NodeId::of("a")));
    flood(&mut pair, 45);
    let mut batches = 0..100;
    while held_mib(&pair, 1) < 47 {
        let n = batches.next().unwrap();
        pair.decide_on_b([10, 0, 0, 2].into(), n * 20_000..(n + 1) * 20_000);
        pair.run(Duration::from_millis(100));
    }
    pair.copy_the_slot_to_b();
    pair.run(Duration::from_secs(2));
    let memory = pair.workers[1].stats(pair.now).memory;
    assert!(held_mib(&pair, 1) >= 90, "{memory:?}");
    assert!(pair.session().is_some());
}

/// Node `a` stands by for all shards, and has read them.
fn with_standbys() -> Pair {
    let mut pair = Pair::new("max_prefixes = 1_000_000", "memory.budget_mib = 256");
    flood(&mut pair, 2);
    let node = NodeId::of("a");
    pair.change(|map, since| {
        (map.shards.iter_mut()).for_each(|it| it.standby = Some(Holder { node, since }))
    });
    let stats = pair.workers[0].stats(pair.now);
    assert_eq!((stats.standby_shards, stats.paths), (256, 0));
    pair
}

#[test]
fn a_standby_takes_over_with_the_paths_that_it_has() {
    let mut pair = with_standbys();
    // The rest of the flood is still waiting for credit.
    pair.run(Duration::from_secs(10));
    let paths = pair.workers[1].stats(pair.now).paths;
    assert_eq!(pair.workers[0].shards().path_count() as u64, paths);
    pair.most_paths_in_a_step = 0;
    pair.change(|map, index| {
        for shard in &mut map.shards {
            let heir = shard.standby.take().unwrap();
            (shard.owner, shard.since, shard.epoch) = (heir.node, heir.since, Epoch::at(index));
        }
    });
    assert_eq!(pair.workers[0].stats(pair.now).paths, paths);
    assert_eq!(pair.most_paths_in_a_step, 0, "it has read some again");
}

#[test]
fn standbys_give_way_before_routes_fill_half_of_their_share() {
    let mut pair = with_standbys();
    flood(&mut pair, 43);
    assert_eq!(pair.workers[0].shards().held(), 0);
    assert!(pair.session().is_some());
}
