//! Two workers and one session, with a log that commits at once.

mod false_measurements;
mod family_limits;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bgp::{Attributes, Family, Nlri, Prefix};
use cluster::{Epoch, Event, Holder, LogIndex, Map, MapVersion, NodeId, Request};
use config::Config;

use cluster::hashed_slot;

use super::*;
use crate::observe::HoldDownInfo;
use crate::sessions::journal::Phase;
use crate::sessions::session::Session;
use crate::sessions::session::tests::{CONFIG, dialect, taken_over};
use crate::sessions::usage::Windows;
use crate::{Setup, Worker};

pub(super) const PEER: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 1));
const TICK: Duration = Duration::from_millis(50);

/// Node `a` owns every slot at first, and `b` every shard.
pub(super) struct Pair {
    pub(super) workers: [Worker; 2],
    map: Map,
    index: LogIndex,
    pub(super) now: Instant,
    /// All that the peer has written.
    pub(super) stream: Vec<u8>,
    pub(super) most_paths_in_a_step: usize,
}

impl Pair {
    /// The peer's group has these `keys`, and the configuration `more` at its end.
    pub(super) fn new(keys: &str, more: &str) -> Pair {
        let text = CONFIG.replace("max_prefixes = 2000", keys);
        let config = Config::parse(&format!("{text}\n{more}")).unwrap();
        let mut map = Map::clone(&View::lone(config.clone()).map);
        let mut other = map.nodes[&NodeId::of("a")].clone();
        other.name = "b".into();
        map.nodes.insert(NodeId::of("b"), other);
        (map.shards.iter_mut()).for_each(|shard| shard.owner = NodeId::of("b"));
        let now = Instant::now();
        let setup = |name: &str| Setup {
            name: name.into(),
            mac: [2; 6],
            mtu: 1500,
            seed: 1,
        };
        let mut pair = Pair {
            workers: ["a", "b"].map(|name| Worker::new(setup(name), now)),
            index: map.version.index(),
            map,
            stream: Vec::new(),
            most_paths_in_a_step: 0,
            now,
        };
        pair.commit(|_, _| {});
        (pair.workers.iter_mut()).for_each(|it| _ = it.step(now));
        pair.run(Duration::from_secs(1));
        let mut session = taken_over(Vec::new(), pair.now);
        session.handle_config(&config);
        let slots = pair.workers[0].slots();
        slots.insert(session);
        pair.run(Duration::from_secs(1));
        pair
    }

    fn tell(&mut self, event: Event) {
        (self.workers.iter_mut()).for_each(|it| it.handle_event(event.clone()));
    }

    pub(super) fn change(&mut self, change: impl FnOnce(&mut Map, LogIndex)) {
        self.commit(change);
        self.run(Duration::from_secs(1));
    }

    fn commit(&mut self, change: impl FnOnce(&mut Map, LogIndex)) {
        self.index.0 += 1;
        self.map.version = MapVersion::at(self.index);
        change(&mut self.map, self.index);
        self.tell(Event::Map(Arc::new(self.map.clone())));
    }

    pub(super) fn copy_the_slot_to_b(&mut self) {
        let node = NodeId::of("b");
        self.change(|map, since| slot(map).joiners.push(Holder { node, since }));
        let end = self.now + Duration::from_secs(10);
        let routes = |it: &Pair, node: usize| it.workers[node].stats(it.now).received_routes;
        while routes(self, 1) < routes(self, 0) {
            assert!(self.now < end, "only {} routes are copied", routes(self, 1));
            self.run(TICK);
        }
        self.change(|map, _| slot(map).standbys = std::mem::take(&mut slot(map).joiners));
    }

    fn move_the_slot_to_b(&mut self) {
        self.change(|map, index| {
            (slot(map).owner, slot(map).epoch) = (NodeId::of("b"), Epoch::at(index));
            slot(map).standbys.clear();
        });
    }

    pub(super) fn run(&mut self, time: Duration) {
        for _ in 0..time.as_millis() / TICK.as_millis() {
            self.now += TICK;
            let until = self.now + 2 * TICK;
            self.tell(Event::Lease { until });
            for _ in 0..16 {
                let (stream, now) = (std::mem::take(&mut self.stream), self.now);
                self.session()
                    .into_iter()
                    .for_each(|it| it.receive(&stream, now));
                self.stream = stream;
                if !(self.step(0) | self.step(1)) {
                    break;
                }
            }
        }
    }

    /// Returns whether there may be more to do.
    fn step(&mut self, node: usize) -> bool {
        let me = self.workers[node].me();
        let paths = |it: &Worker| it.shards().path_count();
        let before = paths(&self.workers[node]);
        let mut is_busy = self.workers[node].step(self.now) <= self.now;
        let added = paths(&self.workers[node]).saturating_sub(before);
        self.most_paths_in_a_step = self.most_paths_in_a_step.max(added);
        while let Some((_, lane, bytes)) = self.workers[node].poll_message() {
            self.workers[1 - node].handle_message(me, lane, bytes, self.now);
            is_busy = true;
        }
        while self.workers[node].poll_packet(self.now).is_some() {}
        while let Some(request) = self.workers[node].poll_request() {
            if let Request::Propose { seen, batch, .. } = request {
                self.index.0 += 1;
                self.tell(Event::Decisions {
                    index: self.index,
                    proposer: me,
                    seen,
                    batch,
                });
                is_busy = true;
            } else if let Request::Prove(id) = request {
                self.workers[node].handle_event(Event::Proved(id));
                is_busy = true;
            } else if let Request::Declare {
                declaration: declared,
                ..
            } = request
            {
                self.commit(|map, index| {
                    let slot = &mut map.slots[usize::from(declared.slot.0)];
                    if (slot.epoch, slot.content_since) == (declared.epoch, declared.replaces) {
                        (slot.content, slot.content_since) = (declared.content, index);
                    }
                });
                is_busy = true;
            }
        }
        is_busy
    }

    pub(super) fn session(&mut self) -> Option<&mut Session> {
        let slots = self.workers[0].slots();
        slots.sessions_mut().find(|it| !it.fsm.has_ended())
    }

    /// The peer announces these routes, or withdraws them.
    fn send(&mut self, numbers: std::ops::Range<u32>, med: Option<u32>) {
        let prefix = |n| Prefix::from_bits(Family::Ipv4, u128::from(n + (20 << 24)) << 96, 32);
        let nlri = Vec::from_iter(numbers.map(|n| Nlri::from(prefix(n).unwrap())));
        let (mut attrs, input) = (Attributes::new(PEER), &mut self.stream);
        attrs.med = med;
        match med {
            Some(_) => {
                bgp::write_announcements(input, &attrs.to_bytes(), &nlri, &dialect()).unwrap()
            }
            None => bgp::write_withdrawals(input, &nlri, &dialect()),
        }
    }

    /// Puts routes of `source` in the Loc-RIB of `b` alone.
    pub(super) fn decide_on_b(&mut self, source: IpAddr, numbers: std::ops::Range<u32>) {
        let prefix = |n| Prefix::from_bits(Family::Ipv4, u128::from(n + (30 << 24)) << 96, 32);
        let (role, attrs) = (config::Role::Client, &Attributes::new(source).to_bytes());
        let mut decision = rib::DecisionWriter::default();
        let decision = decision.single(rib::Path {
            source,
            role,
            attrs,
        });
        let mut batch = rib::BatchWriter::default();
        (numbers.filter_map(prefix)).for_each(|prefix| batch.announce(prefix, decision));
        self.index.0 += 1;
        let event = Event::Decisions {
            index: self.index,
            proposer: self.workers[0].me(),
            seen: self.map.version,
            batch: batch.take(),
        };
        self.workers[1].handle_event(event);
    }

    fn hold_down(&self, node: usize) -> Option<HoldDownInfo> {
        self.workers[node].peer(PEER, self.now).hold_down
    }
}

fn slot(map: &mut Map) -> &mut cluster::Slot {
    &mut map.slots[usize::from(hashed_slot(PEER).0)]
}

#[test]
fn a_peer_over_its_limit_is_held_down_for_its_time_wherever_its_slot_goes() {
    for is_copied_first in [false, true] {
        let mut pair = Pair::new("max_prefixes = 10, hold_down = 12", "");
        is_copied_first.then(|| pair.copy_the_slot_to_b());
        pair.send(0..11, Some(1));
        pair.run(Duration::from_secs(5));
        assert_eq!(pair.hold_down(0).map(|hold| hold.left_s), Some(8));
        (!is_copied_first).then(|| pair.copy_the_slot_to_b());
        pair.move_the_slot_to_b();
        assert!(pair.hold_down(1).is_some_and(|hold| hold.left_s <= 7));
        pair.run(Duration::from_secs(7));
        assert!(pair.hold_down(1).is_none());
    }
}

#[test]
fn an_operator_lifts_a_hold_down_on_every_copy() {
    let mut pair = Pair::new("max_prefixes = 10", "");
    pair.copy_the_slot_to_b();
    pair.send(0..11, Some(1));
    pair.run(Duration::from_secs(5));
    let clearing = pair.workers[0].clear(PEER, "").unwrap();
    assert!(!clearing.is_empty());
    pair.run(TICK);
    assert!(pair.workers[0].is_cleared(&clearing));
    pair.move_the_slot_to_b();
    assert!(pair.hold_down(1).is_none());
}

#[test]
fn a_clear_is_not_done_until_every_copy_has_it() {
    for routes in [5, 11] {
        let mut pair = Pair::new("max_prefixes = 10", "");
        pair.copy_the_slot_to_b();
        pair.send(0..routes, Some(1));
        pair.run(Duration::from_secs(5));
        let clearing = pair.workers[0].clear(PEER, "").unwrap();
        pair.workers[0].step(pair.now);
        assert!(!clearing.is_empty() && !pair.workers[0].is_cleared(&clearing));
        assert_eq!(pair.hold_down(0).is_some(), routes > 10);
        pair.run(TICK);
        assert!(pair.workers[0].is_cleared(&clearing));
    }
}

#[test]
fn every_copy_can_reset_a_connection_that_no_cease_has_ended() {
    let mut pair = Pair::new("max_prefixes = 10", "");
    pair.copy_the_slot_to_b();
    let written = pair.session().unwrap().replica.written as u32;
    let resets =
        |worker: &mut Worker| Vec::from_iter(worker.slots().resets(false).map(|it| it.0.seq));
    pair.workers[0].shut_down("");
    pair.workers[0].step(pair.now);
    assert!((pair.workers.iter_mut()).all(|it| resets(it).contains(&(written + 1))));
    pair.run(Duration::from_secs(1));
    // The Cease has committed, but the peer has yet to take it.
    let session = pair.workers[0].slots().sessions_mut().next().unwrap();
    let (acked, written) = (session.transport.tcp.acked(), session.replica.written);
    assert!(resets(&mut pair.workers[0]).contains(&(acked as u32 + 1)));
    let session = pair.workers[0].slots().sessions_mut().next().unwrap();
    session.acknowledge(written, pair.now);
    assert!(pair.workers.iter_mut().all(|it| resets(it).is_empty()));
}

/// The peer has taken only the first of three messages, and a fourth and the Cease have not committed.
#[test]
fn a_node_that_is_apart_resets_only_where_a_keepalive_of_the_others_moves_the_peer_on() {
    for hold_time in [0, 90] {
        let mut pair = Pair::new("max_prefixes = 10", "");
        let (now, session) = (pair.now, pair.session().unwrap());
        if let Phase::Established(agreed) = &mut session.replica.phase {
            agreed.hold_time = hold_time;
        }
        session.acknowledge(19, now);
        (0..2).for_each(|_| session.write_keepalive());
        pair.copy_the_slot_to_b();
        let session = pair.session().unwrap();
        let written = session.replica.written as u32;
        session.write_keepalive();
        for has_ceased in [false, true] {
            has_ceased.then(|| pair.workers[0].shut_down(""));
            pair.step(0);
            pair.workers[1].step(pair.now);
            let resets = (pair.workers.each_mut())
                .map(|it| Vec::from_iter(it.slots().resets(true).map(|it| it.0.seq - 1)));
            match hold_time {
                0 => assert!(resets.iter().all(Vec::is_empty)),
                _ => assert_eq!(resets, [vec![written], vec![written, written + 19]]),
            }
        }
    }
    let longest = Duration::from_secs(u16::MAX.into());
    assert_eq!(crate::time_between_keepalives(longest).as_secs(), 30);
}

#[test]
fn a_peer_that_nears_its_limit_is_warned_of_once() {
    let mut pair = Pair::new("max_prefixes = 10", "");
    let mut warnings_after = |numbers, med| {
        pair.send(numbers, med);
        pair.run(4 * TICK);
        let events = pair.workers[0].events(0).events;
        let warnings = events.iter().filter(|it| it.text.starts_with("warning"));
        let shown = pair.workers[0].peer(PEER, pair.now).session.unwrap();
        (warnings.count(), shown.near_max_prefixes)
    };
    assert_eq!(warnings_after(0..7, Some(1)), (0, false));
    assert_eq!(warnings_after(7..8, Some(1)), (1, true));
    assert_eq!(warnings_after(7..8, None), (1, false));
    assert_eq!(warnings_after(7..10, Some(1)), (1, true));
}

#[test]
fn a_peer_keeps_its_session_and_its_withdrawn_prefixes_are_soon_forgotten() {
    let mut pair = Pair::new("max_prefixes = 20_000", "");
    for round in 0..20 {
        for med in [Some(1), None] {
            pair.send(round * 20_000..(round + 1) * 20_000, med);
            pair.run(4 * TICK);
        }
    }
    assert!(pair.session().is_some());
    pair.run(Duration::from_secs(2));
    assert!((pair.workers.iter()).all(|it| it.stats(pair.now).tombstones == 0));
}

/// One node's Loc-RIB and its view.
struct Judged {
    table: LocRib,
    view: View,
    now: Instant,
}

impl Judged {
    fn new(more: &str) -> Judged {
        let text = CONFIG.replace("}]", "}, { address = '10.1.0.0/16', group = 'all' }]");
        Judged {
            table: LocRib::default(),
            view: View::lone(Config::parse(&format!("{text}\n{more}")).unwrap()),
            now: Instant::now(),
        }
    }

    /// All of these prefixes lie in one shard.
    fn change(&mut self, source: Option<IpAddr>, numbers: std::ops::Range<u32>) {
        let attrs = &Attributes::new(PEER).to_bytes();
        let (role, mut writer) = (config::Role::Client, rib::DecisionWriter::default());
        let decision = source.map(|source| {
            writer.single(rib::Path {
                source,
                role,
                attrs,
            })
        });
        let mut batch = rib::BatchWriter::default();
        let slash_48 = |block: u128, number: u32| {
            let bits = block << 96 | u128::from(number as u16) << 80;
            Prefix::from_bits(Family::Ipv6, bits, 48).unwrap()
        };
        let is_aimed = |&block: &u128| rib::shard_of(slash_48(block, 0)).0 == 0;
        let blocks = Vec::from_iter((0x2a00_0000..).filter(is_aimed).take(32));
        for number in numbers {
            let prefix = slash_48(blocks[number as usize >> 16], number);
            match decision {
                Some(decision) => batch.announce(prefix, decision),
                None => batch.withdraw(prefix),
            }
        }
        let index = LogIndex(self.table.applied().0 + 2);
        self.table.apply(index, &batch.take(), |_| true).unwrap();
    }
}

#[test]
fn a_range_that_crowds_a_shard_pays_and_not_a_larger_feed() {
    let mut node = Judged::new("");
    node.change(Some(PEER), 0..300_000);
    for number in 30..150 {
        let source = IpAddr::from([10, 1, 0, number as u8]);
        node.change(Some(source), number * 10_000..(number + 1) * 10_000);
    }
    let named = crowding(&mut node.table, &node.view.config);
    assert!(named.len() >= 45 && !named.contains(&PEER));
}

#[test]
fn what_interruptions_have_lost_comes_out_of_the_share_for_routes() {
    let mut pair = Pair::new("max_prefixes = 10", "memory.budget_mib = 256");
    pair.workers[0].set_machine_memory(1 << 30);
    for (lost_mib, share_mib) in [(0, 96), (32, 64), (200, 48)] {
        pair.workers[0].set_lost_memory(lost_mib << 20);
        pair.change(|map, _| map.settings_version += 1);
        let memory = pair.workers[0].stats(pair.now).memory;
        assert_eq!(memory.routes_budget_bytes, share_mib << 20);
        assert_eq!(memory.default_budget_bytes, 768 << 20);
    }
}

#[test]
fn a_full_feed_may_flap_for_ever() {
    let mut pair = Pair::new("max_prefixes = 300_000", "");
    for med in [Some(1), None, Some(2), None] {
        pair.send(0..300_000, med);
        pair.run(Duration::from_secs(2));
        let stats = pair.workers[0].stats(pair.now);
        assert_eq!(stats.prefixes, med.map_or(0, |_| 300_000));
    }
    assert!(pair.session().is_some());
}

/// Its import policy adds 60 KB to every route.
fn enlarging_pair() -> Pair {
    let added = Vec::from_iter((0..5000).map(|number| format!("1:2:{number}")));
    Pair::new(
        "import = 'in', export = 'none'",
        &format!(
            "memory.budget_mib = 256\npolicy.none.default = 'reject'\n\
             policy.in.term = [{{ then = {{ add_community = {added:?}, action = 'accept' }} }}]"
        ),
    )
}

#[test]
fn routes_that_import_policy_enlarges_are_taken_in_over_many_steps() {
    let mut pair = enlarging_pair();
    (0..200).for_each(|number| pair.send(number..number + 1, Some(number)));
    pair.run(4 * TICK);
    assert_eq!(pair.workers[1].stats(pair.now).prefixes, 200);
    assert!(pair.most_paths_in_a_step < 50);
}

#[test]
fn a_node_that_import_policy_fills_has_the_peer_closed_on_another() {
    let mut pair = enlarging_pair();
    (0..5000).for_each(|number| pair.send(number..number + 1, Some(number)));
    for _ in 0..20 {
        pair.run(TICK);
        let memory = pair.workers[1].stats(pair.now).memory;
        assert!(memory.routes_bytes() < memory.routes_budget_bytes);
    }
    assert!(pair.hold_down(0).unwrap().reason.ends_with("memory of b"));
    assert_eq!(pair.workers[1].stats(pair.now).prefixes, 0);
}

#[test]
fn the_windows_of_many_peers_that_flood_stay_within_their_share() {
    const SHARE_BYTES: usize = 1 << 20;
    let mut pair = Pair::new("max_prefixes = 10", "");
    let (now, flood) = (pair.now, vec![0; 8 << 20]);
    let slots = pair.workers[0].slots();
    (0..99).for_each(|_| slots.insert(taken_over(Vec::new(), now)));
    let (mut windows, mut turns) = (Windows::default(), [0; 100]);
    for round in 0..12 {
        windows.share(slots, SHARE_BYTES, Instant::now());
        let allowed = Vec::from_iter(
            slots
                .sessions()
                .map(|it| it.transport.window.allowed_bytes()),
        );
        if round >= 2 {
            assert!(allowed.iter().flatten().sum::<u64>() <= SHARE_BYTES as u64);
            (turns.iter_mut().zip(allowed)).for_each(|(n, it)| *n += usize::from(it > Some(0)));
        }
        (slots.sessions_mut()).for_each(|session| session.receive(&flood, now));
    }
    assert_eq!(turns, [1; 100]);
}

#[test]
fn a_session_that_has_ended_holds_no_routes_while_it_waits_for_a_fin() {
    let mut pair = Pair::new("max_prefixes = 10_000", "");
    pair.copy_the_slot_to_b();
    pair.send(0..30_000, Some(1));
    pair.run(Duration::from_secs(1));
    for worker in &pair.workers {
        let stats = worker.stats(pair.now);
        assert_eq!(stats.memory.adj_ribs_in_bytes, 0);
        assert!((1..10_000).contains(&stats.memory.session_buffers_bytes));
    }
}

#[test]
fn a_copy_that_comes_between_two_reviews_is_nobodys_growth() {
    let view = View::lone(Config::parse(CONFIG).unwrap());
    let mut holders = Holders {
        shards: &mut Lanes::new(view.config.clone(), 0, 1, rib::run_in_turn()),
        has_read: false,
        sources: &BTreeMap::new(),
        table: &LocRib::default(),
    };
    let mut memory = Memory::new(1);
    for joined in [BTreeSet::from([SlotId(0)]), BTreeSet::new()] {
        let usage = Usage {
            joined,
            ..Usage::default()
        };
        memory.handle_usage(0, usage);
    }
    assert!(memory.count(&mut holders, &view).is_taking_on_work);
    assert!(!memory.count(&mut holders, &view).is_taking_on_work);
}
