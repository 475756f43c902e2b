//! Two nodes with a link between them that a test can hold up. Node `a` owns every slot.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bgp::{Attributes, Nlri, Prefix};
use bytes::Bytes;
use cluster::{Epoch, Event, Holder, Lane, Map, NodeId, SlotId};
use config::Config;
use guard::planted::{self, Kind, Site};
use rib::{AdjRibOut, Chunk, Delta, ShardId};

use super::tests::sessions;
use crate::messages::{Demand, Offer, Receipt};
use crate::sessions::journal::{Life, Phase, Record};
use crate::sessions::session::Session;
use crate::sessions::session::tests::{CONFIG, dialect, taken_over};
use crate::view::View;
use crate::{Setup, Worker};

/// Far above a part with one attribute set, and far below what the tests make the nodes send.
const LONGEST_MESSAGE_BYTES: usize = 64 << 10;

struct Pair {
    a: Worker,
    b: Worker,
    map: Map,
    now: Instant,
    /// What `a` sends on this lane does not arrive.
    stuck: Option<Lane>,
    /// What `a` has sent that its NIC still holds, when each has crossed, and how long a byte takes.
    nic: VecDeque<(Instant, Lane, Bytes)>,
    byte_time: Duration,
    step: Duration,
}

impl Pair {
    fn new(change: impl FnOnce(&mut Map, Holder)) -> Pair {
        let now = Instant::now();
        let [a, b] = ["a", "b"].map(|name| {
            let setup = Setup {
                name: name.into(),
                mac: [2; 6],
                mtu: 1500,
                seed: 1,
            };
            Worker::new(setup, now)
        });
        let mut map = Map::clone(&View::lone(Config::parse(CONFIG).unwrap()).map);
        map.nodes.insert(b.me(), map.nodes[&a.me()].clone());
        let mut pair = Pair {
            a,
            b,
            map,
            now,
            stuck: None,
            nic: VecDeque::new(),
            byte_time: Duration::ZERO,
            step: Duration::from_micros(100),
        };
        pair.change(change);
        pair
    }

    fn change(&mut self, change: impl FnOnce(&mut Map, Holder)) {
        self.map.version.0 += 1;
        let (node, since) = (self.b.me(), self.map.version.index());
        change(&mut self.map, Holder { node, since });
        for worker in [&mut self.a, &mut self.b] {
            worker.handle_event(Event::Map(Arc::new(self.map.clone())));
        }
        self.run(5);
    }

    fn run(&mut self, steps: usize) {
        for _ in 0..steps {
            self.now += self.step;
            self.a.step(self.now);
            while let Some(request) = self.a.poll_request() {
                if let cluster::Request::Prove(id) = request {
                    self.a.handle_event(Event::Proved(id));
                }
            }
            while let Some((_, lane, bytes)) = self.a.poll_message() {
                assert!(bytes.len() <= LONGEST_MESSAGE_BYTES, "{}", bytes.len());
                if self.stuck != Some(lane) {
                    let free_at = self.nic.back().map_or(self.now, |it| it.0);
                    let crossed_at = free_at + self.byte_time * bytes.len() as u32;
                    self.nic.push_back((crossed_at, lane, bytes));
                }
            }
            while let Some((_, lane, bytes)) = self.nic.pop_front_if(|it| it.0 <= self.now) {
                self.b.handle_message(self.a.me(), lane, bytes, self.now);
            }
            self.b.step(self.now);
            while let Some((_, lane, bytes)) = self.b.poll_message() {
                self.a.handle_message(self.b.me(), lane, bytes, self.now);
            }
        }
    }

    /// Gives `a` a session in a slot of its own, with this input to parse.
    fn add(&mut self, slot: u16, input: Vec<u8>) {
        let mut session = taken_over(Vec::new(), self.now);
        session.replica.id.0 += u64::from(slot);
        session.replica.apply(Record::Input(input.into()));
        sessions(&mut self.a, slot).push(session);
        self.a.slots().announce_sources();
    }

    fn session(&mut self, slot: u16) -> &mut Session {
        &mut sessions(&mut self.a, slot)[0]
    }

    fn copy(&mut self, slot: u16) -> &mut crate::sessions::session::Replica {
        let copies = &mut self.b.slots().copies;
        &mut copies.get_mut(SlotId(slot)).unwrap().replicas[0]
    }
}

fn give_shards(map: &mut Map, to: Holder) {
    let (owner, epoch) = (to.node, Epoch::at(to.since));
    map.shards.fill(cluster::Shard::new(owner, epoch.index()));
}

/// UPDATEs of 4 KB for so many prefixes of one shard, each with attributes of its own.
fn large_routes(count: usize) -> Vec<u8> {
    let hosts = (0..).map(|n: u32| Prefix::from(IpAddr::from((0x1000_0000 + n).to_be_bytes())));
    let prefixes = hosts.filter(|&prefix| rib::shard_of(prefix) == ShardId(0));
    let mut input = Vec::new();
    for (prefix, number) in prefixes.zip(0..).take(count) {
        let mut attrs = Attributes::new(IpAddr::from([192, 0, 2, 1]));
        (attrs.med, attrs.communities) = (Some(number), (1..990).collect());
        let nlri: [Nlri; 1] = [prefix.into()];
        bgp::write_announcements(&mut input, &attrs.to_bytes(), &nlri, &dialect()).unwrap();
    }
    input
}

#[test]
fn a_full_feed_stops_the_peer_that_fills_it_and_no_other() {
    let mut pair = Pair::new(give_shards);
    pair.run(300);
    pair.stuck = Some(Lane::Feed);
    pair.add(0, large_routes(800));
    pair.run(50);
    pair.add(1, large_routes(1));
    pair.run(50);
    assert!((200..300).contains(&pair.session(0).replica.routes.len()));
    assert_eq!(pair.session(1).replica.routes.len(), 1);
}

#[test]
fn a_heavy_shard_goes_to_its_new_owner_and_to_a_joiner_in_pieces() {
    let mut pair = Pair::new(|_, _| {});
    pair.add(0, large_routes(800));
    pair.run(1000);
    pair.change(|map, b| {
        give_shards(map, b);
        map.slots[0].joiners.push(b);
    });
    pair.run(1000);
    assert_eq!(pair.b.stats(pair.now).paths, 800);
    assert_eq!(pair.copy(0).routes.len(), 800);
}

/// A snapshot of the log skips maps. The owner's orders wait for it, and are then of a time that has passed.
#[test]
fn a_joiner_that_misses_being_dropped_takes_no_batch_until_it_is_started_off_again() {
    let mut pair = Pair::new(|_, _| {});
    pair.add(0, Vec::new());
    pair.change(|map, b| map.slots[0].joiners.push(b));
    pair.run(2000);
    assert_eq!(pair.b.slots().copied().count(), 1);
    for moves in 1..=4 {
        pair.map.version.0 += 1;
        let (node, since) = (pair.b.me(), pair.map.version.index());
        let joiner = (moves % 2 == 0).then_some(Holder { node, since });
        pair.map.slots[0].joiners = Vec::from_iter(joiner);
        pair.a.handle_event(Event::Map(Arc::new(pair.map.clone())));
        for since_s in [None, Some(1)] {
            (pair.session(0).fsm).propose(Record::Life(Life { since_s, moves }));
            pair.run(50);
        }
    }
    pair.b.handle_event(Event::Map(Arc::new(pair.map.clone())));
    pair.run(1000);
    assert_eq!(pair.copy(0).life.moves, 4);
}

/// The joiner may have been a standby, may hold a part of a copy, and sees only some of the maps.
#[test]
fn a_copy_ends_whole_whichever_maps_its_node_misses() {
    use rand::{Rng, SeedableRng};
    for seed in 0..40 {
        let mut rng = rand::rngs::StdRng::seed_from_u64(seed);
        let mut pair = Pair::new(|_, _| {});
        let routes = rng.random_range(0..3) * 20;
        pair.add(0, large_routes(routes));
        pair.change(|map, b| map.slots[0].joiners.push(b));
        pair.run(500);
        if rng.random() {
            pair.change(|map, _| map.slots[0].standbys = std::mem::take(&mut map.slots[0].joiners));
        }
        pair.byte_time = Duration::from_nanos(rng.random_range(0..100));
        for moves in 1..=8 {
            pair.map.version.0 += 1;
            let (node, since) = (pair.b.me(), pair.map.version.index());
            let slot = &mut pair.map.slots[0];
            match rng.random_range(0..5) {
                _ if !slot.involves(node) => slot.joiners.push(Holder { node, since }),
                0 => {}
                _ => slot.joiners.clear(),
            }
            slot.standbys.clear();
            if moves == 8 && slot.joiners.is_empty() {
                slot.joiners.push(Holder { node, since });
            }
            let map = Arc::new(pair.map.clone());
            pair.a.handle_event(Event::Map(map.clone()));
            for since_s in [None, Some(1)] {
                (pair.session(0).fsm).propose(Record::Life(Life { since_s, moves }));
                pair.run(rng.random_range(0..50));
            }
            if moves == 8 || rng.random_bool(0.2) {
                pair.b.handle_event(Event::Map(map));
            }
        }
        pair.run(2000);
        let copy = pair.copy(0);
        assert_eq!((copy.life.moves, copy.routes.len()), (8, routes), "{seed}");
    }
}

/// An UPDATE on which the parser fails, where there is a guard.
fn unparsable() -> Vec<u8> {
    let (address, mut input) = (IpAddr::from([192, 0, 2, 1]), Vec::new());
    let mut attrs = Attributes::new(address);
    attrs.med = Some(planted::med(Site::AdjIn, Kind::Panic));
    let nlri = [Prefix::from(address).into()];
    bgp::write_announcements(&mut input, &attrs.to_bytes(), &nlri, &dialect()).unwrap();
    input
}

/// The parser fails on `a` alone, as in a false alarm, and the first session loses its routes there.
fn fail_to_parse(pair: &mut Pair) {
    guard::watchdog::catch_panics_on_this_thread();
    pair.session(0)
        .replica
        .apply(Record::Input(unparsable().into()));
    pair.run(5);
    assert!(pair.session(0).replica.is_unparsed());
}

#[test]
fn a_session_that_outlives_its_owners_parser_has_its_routes_in_a_shard_that_moved_meanwhile() {
    let mut pair = Pair::new(|_, _| {});
    pair.add(0, large_routes(50));
    pair.change(|map, b| map.slots[0].joiners.push(b));
    pair.run(2000);
    pair.change(|map, _| map.slots[0].standbys = std::mem::take(&mut map.slots[0].joiners));
    pair.stuck = Some(Lane::Journal);
    fail_to_parse(&mut pair);
    pair.change(give_shards);
    pair.run(1000);
    pair.change(|map, b| {
        let slot = &mut map.slots[0];
        (slot.owner, slot.epoch, slot.standbys) = (b.node, Epoch::at(b.since), Vec::new());
    });
    pair.run(1000);
    assert!(sessions(&mut pair.b, 0)[0].fsm.established().is_some());
    assert_eq!(pair.b.stats(pair.now).paths, 50);
}

/// Otherwise the slot would seem safe, and the next failure of one node would end the session.
#[test]
fn an_owner_that_steps_down_without_a_sessions_routes_tells_its_successor() {
    let mut pair = Pair::new(|_, _| {});
    pair.add(0, large_routes(50));
    pair.change(|map, b| map.slots[0].joiners.push(b));
    pair.run(2000);
    pair.change(|map, _| map.slots[0].standbys = std::mem::take(&mut map.slots[0].joiners));
    pair.byte_time = Duration::from_secs(1);
    fail_to_parse(&mut pair);
    let node = pair.a.me();
    pair.change(|map, b| {
        let slot = &mut map.slots[0];
        (slot.owner, slot.epoch) = (b.node, Epoch::at(b.since));
        slot.standbys = vec![Holder { node, ..b }];
    });
    pair.byte_time = Duration::ZERO;
    pair.nic.iter_mut().for_each(|it| it.0 = pair.now);
    pair.run(3000);
    assert!(pair.a.slots().copied().all(|it| it.phase.is_closing()));
    assert!((sessions(&mut pair.b, 0).iter()).all(|it| it.replica.phase.is_closing()));
}

/// It goes on parsing until it has the map that the owner has.
#[test]
fn a_copy_that_has_been_dropped_ends_no_session() {
    for (is_dropped, is_in_service) in [(false, true), (true, true), (true, false)] {
        let mut pair = Pair::new(|_, _| {});
        pair.add(0, large_routes(50));
        pair.change(|map, b| map.slots[0].joiners.push(b));
        pair.run(2000);
        pair.change(|map, _| map.slots[0].standbys = std::mem::take(&mut map.slots[0].joiners));
        pair.map.version.0 += 1;
        pair.map.slots[0].standbys.retain(|_| !is_dropped);
        let node = pair.map.nodes.get_mut(&pair.b.me()).unwrap();
        node.tenure.take_if(|_| !is_in_service);
        pair.a.handle_event(Event::Map(Arc::new(pair.map.clone())));
        guard::watchdog::catch_panics_on_this_thread();
        let (input, copy) = (unparsable(), pair.copy(0));
        let end = copy.parsed + input.len() as u64;
        copy.apply(Record::Input(input.into()));
        copy.apply(Record::Fed(end));
        pair.run(3000);
        let goes_on = |it: &Session| it.fsm.established().is_some();
        let goes_on = sessions(&mut pair.a, 0).iter().any(goes_on);
        assert_eq!(goes_on, is_dropped, "in service: {is_in_service}");
    }
}

/// A standby that never heard of the session's end could take over, and undo it on that copy too.
#[test]
fn no_copy_is_made_of_a_session_that_has_lost_its_routes_until_its_end_has_committed() {
    let mut pair = Pair::new(|_, _| {});
    pair.add(0, large_routes(50));
    pair.run(1000);
    let node = NodeId::of("c");
    pair.change(|map, b| map.slots[0].joiners.push(Holder { node, ..b }));
    let (slots, joiner) = (pair.a.slots(), pair.map.slots[0].joiners[0]);
    let owner = slots.owned.get_mut(SlotId(0)).unwrap();
    owner.followers.wait_for(joiner, &mut slots.links);
    fail_to_parse(&mut pair);
    pair.change(|map, b| map.slots[0].joiners.push(b));
    let has_copy = |pair: &mut Pair| {
        pair.run(1000);
        pair.b.slots().copied().count() == 1
    };
    assert!(!has_copy(&mut pair));
    pair.change(|map, _| _ = map.slots[0].joiners.remove(0));
    assert!(has_copy(&mut pair) && pair.copy(0).phase.is_closing());
}

/// Decisions would not wait for such a slot, although a standby may carry its routes on.
#[test]
fn no_slot_is_declared_to_have_no_routes_until_the_end_of_the_session_that_lost_them_has_committed()
{
    let mut pair = Pair::new(|_, _| {});
    pair.add(0, large_routes(50));
    pair.change(|map, b| map.slots[0].joiners.push(b));
    pair.run(2000);
    pair.change(|map, _| map.slots[0].standbys = std::mem::take(&mut map.slots[0].joiners));
    (pair.stuck, pair.step) = (Some(Lane::Journal), Duration::from_millis(5));
    fail_to_parse(&mut pair);
    let allowed = |pair: &mut Pair| {
        pair.run(400);
        let owner = pair.a.slots().owned.get(SlotId(0)).unwrap();
        owner.declared.allowed
    };
    assert_eq!(allowed(&mut pair), cluster::Content::Routes);
    pair.change(|map, _| map.slots[0].standbys.clear());
    assert!(allowed(&mut pair) < cluster::Content::Routes);
}

#[test]
fn a_joiner_holds_up_no_commit_until_it_has_its_copy() {
    let mut pair = Pair::new(|_, _| {});
    pair.add(0, large_routes(800));
    pair.run(1000);
    pair.stuck = Some(Lane::Journal);
    pair.change(|map, b| map.slots[0].joiners.push(b));
    let commits = |pair: &mut Pair, moves| {
        let life = Life {
            since_s: None,
            moves,
        };
        pair.session(0).fsm.propose(Record::Life(life));
        pair.run(5);
        pair.session(0).replica.life.moves == moves
    };
    assert!(commits(&mut pair, 7));
    pair.stuck = None;
    pair.a.handle_link_up(NodeId::of("b"), Lane::Journal);
    pair.run(1000);
    pair.stuck = Some(Lane::Journal);
    assert!(!commits(&mut pair, 8));
}

#[test]
fn a_standby_that_is_behind_with_one_peer_slows_that_peer_alone() {
    let mut pair = Pair::new(|_, _| {});
    for slot in 0..2 {
        pair.add(slot, Vec::new());
        pair.change(|map, b| map.slots[usize::from(slot)].joiners.push(b));
    }
    let flood = bgp::KEEPALIVE.repeat(600_000);
    let end = flood.len() as u64;
    pair.copy(0).apply(Record::Input(flood.into()));
    pair.copy(0).apply(Record::Fed(end));
    pair.run(5);
    assert!(
        pair.session(0).transport.window.is_slowed()
            && !pair.session(1).transport.window.is_slowed()
    );

    let life = Life {
        since_s: Some(1),
        moves: 0,
    };
    pair.session(1).fsm.propose(Record::Life(life));
    pair.run(3);
    assert_eq!(pair.session(1).replica.life.since_s, Some(1));
    assert!(pair.session(0).transport.window.is_slowed());
    pair.run(100);
    assert!(!pair.session(0).transport.window.is_slowed());
}

#[test]
fn more_groups_of_sessions_let_a_standby_fall_no_further_behind() {
    for (groups, is_slowed) in [(1, false), (8, true)] {
        let mut pair = Pair::new(|_, _| {});
        pair.b.set_machine_memory(config::LEAST_MEMORY_BYTES);
        pair.add(0, Vec::new());
        pair.change(|map, b| map.slots[0].joiners.push(b));
        pair.b.slots().share.truncate(cluster::SLOTS / groups);
        let flood = bgp::KEEPALIVE.repeat(200_000);
        let end = flood.len() as u64;
        pair.copy(0).apply(Record::Input(flood.into()));
        pair.copy(0).apply(Record::Fed(end));
        pair.run(5);
        assert_eq!(pair.session(0).transport.window.is_slowed(), is_slowed);
    }
}

/// A standby parses all that it has left of the old session in the step in which the new one inherits.
#[test]
fn a_restarted_peer_waits_for_a_standby_that_is_behind_with_its_old_session() {
    let mut pair = Pair::new(|_, _| {});
    let config = Config::parse(CONFIG).unwrap();
    for (id, phase) in (1..).zip([Phase::Restarting, Phase::OpenConfirm]) {
        let mut replica = taken_over(Vec::new(), pair.now).replica;
        replica.phase = phase(replica.phase.agreement().unwrap().clone());
        (replica.id.0, replica.staleness.lost) = (id, true);
        sessions(&mut pair.a, 0).push(Session::resume(replica, &config, 1500, pair.now));
    }
    pair.change(|map, b| map.slots[0].joiners.push(b));
    let flood = bgp::KEEPALIVE.repeat(200_000);
    let end = flood.len() as u64;
    pair.copy(0).apply(Record::Input(flood.into()));
    pair.copy(0).apply(Record::Fed(end));
    pair.run(5);
    let waits = |pair: &mut Pair| {
        let owner = pair.a.slots().owned.get(SlotId(0)).unwrap();
        owner.awaits_other_session(1)
    };
    assert!(waits(&mut pair));
    pair.run(100);
    assert!(!waits(&mut pair));
}

#[test]
fn a_small_record_commits_soon_however_many_slots_flood_a_narrow_link() {
    const SLOTS: u16 = 200;
    let mut pair = Pair::new(|_, _| {});
    (0..SLOTS).for_each(|slot| pair.add(slot, Vec::new()));
    pair.change(|map, b| map.slots.iter_mut().for_each(|it| it.joiners.push(b)));
    pair.run(100);
    (pair.byte_time, pair.step) = (Duration::from_micros(3), Duration::from_millis(10));
    let (stream, mut proposed_at) = (bgp::KEEPALIVE.repeat(10_000), pair.now);
    let (mut moves, mut longest) = (pair.session(0).replica.life.moves, [Duration::ZERO; 2]);
    for step in 0..800 {
        let now = pair.now;
        (0..SLOTS).for_each(|slot| pair.session(slot).receive(&stream, now));
        if pair.session(0).replica.life.moves == moves {
            (moves, proposed_at) = (moves + 1, now);
            let since_s = None;
            let life = Record::Life(Life { since_s, moves });
            pair.session(0).fsm.propose(life);
        }
        pair.run(1);
        let longest = &mut longest[usize::from(step >= 400)];
        *longest = (pair.now - proposed_at).max(*longest);
    }
    // At first the link has the credit of a wide one.
    assert!(longest[0].as_millis() <= 3000, "{longest:?}");
    assert!(longest[1].as_millis() <= 400, "{longest:?}");
    let committed = (0..SLOTS).map(|slot| pair.session(slot).replica.parsed);
    let committed = Vec::from_iter(committed);
    assert!(committed.iter().sum::<u64>() > 2_000_000, "{committed:?}");
    assert!(committed.iter().all(|&it| it > 5000), "{committed:?}");
}

/// A node that returns takes most of a slow NIC for its copies, and packets are then lost too.
#[test]
#[should_panic = "bug 207"]
fn a_small_record_commits_soon_when_a_congested_link_falls_to_an_eighth() {
    const SLOTS: u16 = 80;
    let mut pair = Pair::new(|_, _| {});
    (0..SLOTS).for_each(|slot| pair.add(slot, Vec::new()));
    pair.change(|map, b| map.slots.iter_mut().for_each(|it| it.joiners.push(b)));
    pair.run(100);
    pair.step = Duration::from_millis(10);
    let stream = bgp::KEEPALIVE.repeat(10_000);
    let (mut proposed, mut longest) = ([(0, pair.now); SLOTS as usize], Duration::ZERO);
    for step in 0..1400 {
        let is_fallen = step >= 800 && step % 400 < 300;
        pair.byte_time = Duration::from_micros(if is_fallen { 40 } else { 5 });
        let now = pair.now;
        for (slot, (moves, at)) in (0..).zip(&mut proposed) {
            let session = pair.session(slot);
            session.receive(&stream, now);
            if session.replica.life.moves < *moves {
                longest = longest.max((now - *at) * u32::from(step >= 800));
            } else if now >= *at + Duration::from_millis(333) {
                (*moves, *at) = (session.replica.life.moves + 1, now);
                let (since_s, moves) = (None, *moves);
                session.fsm.propose(Record::Life(Life { since_s, moves }));
            }
        }
        pair.run(1);
    }
    let committed = Vec::from_iter((0..SLOTS).map(|slot| pair.session(slot).replica.parsed));
    assert!(committed.iter().all(|&it| it > 5000), "{committed:?}");
    // The shortest hold time, less the time between its KEEPALIVEs.
    assert!(longest.as_millis() <= 3000 - 333, "bug 207: {longest:?}");
}

#[test]
fn a_copy_keeps_little_in_the_nic_while_a_standbys_link_is_short_of_it() {
    let mut pair = Pair::new(|_, _| {});
    pair.add(0, large_routes(800));
    pair.run(1000);
    let node = NodeId::of("c");
    pair.change(|map, b| map.slots[0].joiners.push(Holder { node, ..b }));
    let (slots, standby) = (pair.a.slots(), pair.map.slots[0].joiners[0]);
    let owner = slots.owned.get_mut(SlotId(0)).unwrap();
    owner.followers.wait_for(standby, &mut slots.links);
    slots.handle_receipt(&Receipt {
        node,
        credit_bytes: 16 << 10,
        free_bytes: 0,
        demand: Demand {
            slots: 20,
            bytes: 0,
        },
        slots: Vec::new(),
    });
    pair.byte_time = Duration::from_nanos(100);
    pair.change(|map, b| map.slots[0].joiners.push(b));
    for _ in 0..5000 {
        pair.run(1);
        let queued: usize = pair.nic.iter().map(|it| it.2.len()).sum();
        assert!(queued < 48 << 10, "{queued}");
    }
    assert_eq!(pair.copy(0).routes.len(), 800);
}

#[test]
fn commits_wait_for_a_joiner_only_once_its_backlog_has_left() {
    let mut pair = Pair::new(|_, _| {});
    pair.add(0, large_routes(50));
    pair.run(1000);
    (pair.byte_time, pair.step) = (Duration::from_micros(3), Duration::from_millis(10));
    pair.change(|map, b| map.slots[0].joiners.push(b));
    let mut uncommitted = VecDeque::new();
    for _ in 0..1000 {
        let slots = pair.a.slots();
        let owner = slots.owned.get_mut(SlotId(0)).unwrap();
        let has_room = owner.followers.room_for_output(&slots.links) > 0;
        let record = (owner.sessions[0].replica.id, Record::Life(Life::default()));
        let batch = vec![record; if has_room { 2000 } else { 1 }];
        (owner.followers).append(&mut owner.journal, batch, 0, &mut slots.links);
        uncommitted.push_back((owner.journal.last(), pair.now));
        uncommitted.retain(|it| it.0 > owner.journal.applied());
        let waited = pair.now - uncommitted.front().map_or(pair.now, |it| it.1);
        assert!(waited.as_millis() <= 300, "{waited:?}");
        pair.run(1);
    }
    let owner = pair.a.slots().owned.get(SlotId(0)).unwrap();
    assert!(owner.catch_ups.is_empty());
}

/// Gives every session of the first slot a small offer, if it wants one.
fn offer(pair: &mut Pair) {
    let epoch = pair.map.slots[0].epoch;
    for session in sessions(&mut pair.a, 0) {
        session.leave_stream();
        session.handle_offer(Box::new(Offer {
            invitation: None,
            is_for_slow_reader: false,
            slot: SlotId(0),
            epoch,
            session: session.replica.id,
            number: session.last_want(),
            slices: vec![Chunk::new(vec![0; 64].into()).into()],
            adj_rib_out: Some(AdjRibOut::default()),
            sent_ahead: Default::default(),
        }));
    }
}

#[test]
fn the_sessions_of_a_slot_take_turns_at_its_room_for_output() {
    const SLOTS: u16 = 100;
    let mut pair = Pair::new(|_, _| {});
    (0..SLOTS).for_each(|slot| pair.add(slot, Vec::new()));
    for number in 1..40 {
        let mut session = taken_over(Vec::new(), pair.now);
        session.replica.id.0 += 1000 * number;
        sessions(&mut pair.a, 0).push(session);
    }
    pair.change(|map, b| map.slots.iter_mut().for_each(|it| it.joiners.push(b)));
    pair.run(100);
    (pair.byte_time, pair.step) = (Duration::from_micros(3), Duration::from_millis(10));
    let stream = bgp::KEEPALIVE.repeat(10_000);
    for step in 0..500 {
        let now = pair.now;
        (1..SLOTS).for_each(|slot| pair.session(slot).receive(&stream, now));
        if step >= 200 {
            offer(&mut pair);
        }
        pair.run(1);
    }
    let written = Vec::from_iter(sessions(&mut pair.a, 0).iter().map(|it| it.replica.written));
    assert!(written.iter().all(|&it| it > 100), "{written:?}");
}

#[test]
fn no_new_backlog_of_chunks_piles_up_while_a_joiners_old_one_leaves() {
    let mut pair = Pair::new(|_, _| {});
    pair.add(0, large_routes(50));
    pair.run(1000);
    (pair.byte_time, pair.step) = (Duration::from_micros(3), Duration::from_millis(10));
    pair.change(|map, b| map.slots[0].joiners.push(b));
    let mut uncommitted = VecDeque::new();
    for _ in 0..1000 {
        let slots = pair.a.slots();
        let owner = slots.owned.get_mut(SlotId(0)).unwrap();
        if uncommitted.is_empty() && owner.followers.room_for_output(&slots.links) > 0 {
            let pieces = vec![Chunk::new(vec![0; 16 << 10].into()).into()];
            let delta = Delta::default();
            let batch = vec![(
                owner.sessions[0].replica.id,
                Record::Output { pieces, delta },
            )];
            (owner.followers).append(&mut owner.journal, batch, 0, &mut slots.links);
            uncommitted.push_back((owner.journal.last(), pair.now));
        }
        uncommitted.retain(|it| it.0 > owner.journal.applied());
        let waited = pair.now - uncommitted.front().map_or(pair.now, |it| it.1);
        assert!(waited.as_millis() <= 300, "{waited:?}");
        pair.run(1);
    }
    let owner = pair.a.slots().owned.get(SlotId(0)).unwrap();
    assert!(owner.catch_ups.is_empty());
}

#[test]
fn the_end_of_a_session_is_told_once_whenever_its_slot_moves() {
    for steps in 0..12 {
        let mut pair = Pair::new(|_, _| {});
        pair.add(0, Vec::new());
        pair.change(|map, b| map.slots[0].joiners.push(b));
        pair.run(2000);
        pair.change(|map, _| map.slots[0].standbys = std::mem::take(&mut map.slots[0].joiners));
        let cease = bgp::Notification::reset("").encode();
        pair.session(0)
            .replica
            .apply(Record::Input(cease.clone().into()));
        pair.copy(0).apply(Record::Input(cease.into()));
        pair.run(steps);
        pair.change(|map, b| {
            let slot = &mut map.slots[0];
            (slot.owner, slot.epoch) = (b.node, Epoch::at(b.since));
            slot.standbys.clear();
        });
        pair.run(5000);
        let ended = [&pair.a, &pair.b].map(|it| it.stats(pair.now).counters.sessions_ended);
        assert_eq!(ended[0] + ended[1], 1, "after {steps} steps");
    }
}

#[test]
fn a_record_that_does_not_fit_ends_no_node_and_at_most_its_session() {
    for (is_stray, record) in [
        (false, Record::Followed(7)),
        (false, Record::Left(None)),
        (false, Record::Inherited(rib::SessionId(99))),
        (true, Record::PeerFin),
    ] {
        let mut pair = Pair::new(|_, _| {});
        pair.add(0, Vec::new());
        pair.change(|map, b| map.slots[0].joiners.push(b));
        pair.run(2000);
        let id = rib::SessionId(pair.session(0).replica.id.0 + u64::from(is_stray));
        let slots = pair.a.slots();
        let owner = slots.owned.get_mut(SlotId(0)).unwrap();
        // The session is a member, and may leave once.
        let times = 1 + usize::from(matches!(record, Record::Left(_)));
        let batch = vec![(id, record); times];
        (owner.followers).append(&mut owner.journal, batch, 0, &mut slots.links);
        pair.run(2000);
        assert_eq!(sessions(&mut pair.a, 0).len(), usize::from(is_stray));
        let mut requests = std::iter::from_fn(|| pair.b.poll_request());
        assert!(requests.any(|it| matches!(it, cluster::Request::Damaged { .. })));
    }
}
