//! A lone node's slots, with sessions put straight into them.

use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use bgp::{Attributes, Prefix};
use cluster::{Epoch, Event, SlotId};
use config::Config;

use super::owner::Stage;
use crate::directory::Flow;
use crate::messages::Reading;
use crate::messages::feed::Feed;
use crate::segments::Outbound;
use crate::sessions::journal::Record;
use crate::sessions::session::Session;
use crate::sessions::session::tests::{CONFIG, dialect, refreshed, taken_over};
use crate::sessions::usage::Meter;
use crate::view::View;
use crate::{Setup, Worker};

impl super::Slots {
    /// Puts a session straight into the slot of its peer.
    pub(crate) fn insert(&mut self, session: Session) {
        let owner = self.owned.get_mut(cluster::hashed_slot(session.address()));
        let owner = owner.unwrap();
        owner.sessions.push(session);
        owner.sources_changed = true;
    }
}

pub(super) fn lone_node(now: Instant) -> Worker {
    lone_node_with(CONFIG, now)
}

pub(super) fn lone_node_with(config: &str, now: Instant) -> Worker {
    let setup = Setup {
        name: "a".into(),
        mac: [2; 6],
        mtu: 1500,
        seed: 1,
    };
    let mut worker = Worker::new(setup, now);
    let map = View::lone(Config::parse(config).unwrap()).map;
    worker.handle_event(Event::Map(map));
    worker.step(now);
    worker
}

pub(super) fn sessions(worker: &mut Worker, slot: u16) -> &mut super::sessions::Sessions<Session> {
    let owned = &mut worker.slots().owned;
    &mut owned.get_mut(SlotId(slot)).unwrap().sessions
}

/// So many UPDATEs of 4 KB, each of which changes the one route.
pub(super) fn churn(updates: u32) -> Record {
    let (address, mut input) = (IpAddr::from([192, 0, 2, 1]), Vec::new());
    for number in 0..updates {
        let mut attrs = Attributes::new(address);
        (attrs.med, attrs.communities) = (Some(number), (1..1000).collect());
        let nlri = [Prefix::from(address).into()];
        bgp::write_announcements(&mut input, &attrs.to_bytes(), &nlri, &dialect()).unwrap();
    }
    Record::Input(input.into())
}

#[test]
fn peers_that_keep_the_feed_full_leave_later_slots_their_turn() {
    let mut now = Instant::now();
    let mut worker = lone_node(now);
    for slot in 0..3 {
        sessions(&mut worker, slot).push(taken_over(Vec::new(), now));
    }
    let flood = churn(64);
    for step in 0..100 {
        for slot in 0..2 {
            let flooding = &mut sessions(&mut worker, slot)[0];
            if !flooding.has_input() {
                flooding.replica.apply(flood.clone());
            }
        }
        if step == 50 {
            sessions(&mut worker, 2)[0].replica.apply(churn(1));
        }
        now += Duration::from_millis(1);
        worker.step(now);
    }
    assert_eq!(sessions(&mut worker, 2)[0].replica.routes.len(), 1);
}

/// The shards get only the last state of each route, so a path may have come and gone unseen (I8).
#[test]
fn a_takeover_that_has_replayed_routes_voids_the_running_barriers() {
    let Record::Input(routes) = churn(2) else {
        unreachable!("churn is input");
    };
    for (input, voids) in [(Vec::new(), false), (routes.to_vec(), true)] {
        let now = Instant::now();
        let mut worker = lone_node(now);
        let slots = worker.slots();
        let owner = slots.owned.get_mut(SlotId(0)).unwrap();
        owner.sessions.push(taken_over(input, now));
        (owner.stage, owner.has_news) = (Stage::Replaying, true);
        slots.feed(now);
        assert_eq!(
            slots.feeder.has_said(|it| matches!(it, Feed::Merged)),
            voids
        );
    }
}

/// The feed may pass a read on under one map, and the sessions get it after the slot has left and returned.
#[test]
fn a_read_is_answered_only_in_the_epoch_that_it_was_meant_for() {
    for (epoch, is_answered) in [(Epoch(1), true), (Epoch(0), false)] {
        let now = Instant::now();
        let mut worker = lone_node(now);
        let slots = worker.slots();
        slots.handle_read((SlotId(0), epoch), read_of(rib::ShardId(0)));
        slots.feed(now);
        let is_answer = |it: &Feed| matches!(it, Feed::ReadDone { .. });
        assert_eq!(slots.feeder.has_said(is_answer), is_answered);
    }
}

/// The shard moves with the slot, and reads it before the marker has committed there.
#[test]
fn a_read_brings_no_path_that_a_replayed_marker_has_ended() {
    let (prefix, now) = (Prefix::from(IpAddr::from([192, 0, 2, 1])), Instant::now());
    let mut worker = lone_node(now);
    let slots = worker.slots();
    let owner = slots.owned.get_mut(SlotId(0)).unwrap();
    (owner.sessions).push(refreshed(prefix, [3..4, 1..3, 1..2], now));
    (owner.stage, owner.has_news) = (Stage::Replaying, true);
    slots.handle_read((SlotId(0), Epoch(1)), read_of(rib::shard_of(prefix)));
    slots.feed(now);
    let announced = std::cell::RefCell::new(Vec::new());
    assert!(slots.feeder.has_said(|it| {
        if let Feed::Routes { routes, .. } = it {
            let read = rib::read_routes(routes, |attrs, route| {
                let path_id = route.parse::<bgp::Ipv4>().unwrap().path_id;
                announced.borrow_mut().extend(attrs.map(|_| path_id));
            });
            assert_eq!(read, Ok(()));
        }
        matches!(it, Feed::ReadDone { .. })
    }));
    assert_eq!(announced.take(), [2, 2]);
}

#[test]
fn the_ttl_of_data_that_came_with_the_handshake_is_known() {
    let now = Instant::now();
    let mut worker = lone_node(now);
    let slots = worker.slots();
    let ends = taken_over(Vec::new(), now).transport.tcp;
    let port = wire::Port::new(wire::Layout {
        mac: wire::Mac([2; 6]),
        addresses: vec![ends.local().ip()],
        gateways: Vec::new(),
        on_link: Vec::new(),
    });
    let (mtu, signed) = (1500, false);
    let settings = tcp::Settings { mtu, signed };
    let mut peer = tcp::Connection::connect(ends.remote(), ends.local(), 7, settings, now);
    peer.send(bgp::KEEPALIVE[..10].into());
    for _ in 0..4 {
        while let Some(transmit) = peer.poll_transmit(now) {
            let frame = port.frames_to_relay(transmit, 64, None)[0].to_vec();
            let packet = port.segment_in(&frame, true).unwrap();
            slots.handle_packet(wire::Inbound::Tcp(packet), now);
        }
        slots.step(true, Default::default(), now);
        for sent in slots.output.packets.drain(..) {
            if let Outbound::Segment(transmit, _) = sent {
                peer.handle_segment(&transmit.as_segment(&transmit.payload.concat()), now);
                peer.commit_open();
            }
        }
    }
    let session = slots.sessions().next().unwrap();
    assert_eq!(
        (session.received_bytes(), session.conduct().ttl),
        (10, Some(64))
    );
}

#[test]
fn a_peer_that_flaps_in_a_crowded_slot_does_not_have_the_whole_slot_listed_each_time() {
    const CROWD: u64 = 1000;
    let mut now = Instant::now();
    let mut worker = lone_node(now);
    let slots = worker.slots();
    let origin = taken_over(Vec::new(), now).replica.origin;
    let config = Config::parse(CONFIG).unwrap();
    let numbered = |number: u64, now| {
        let mut replica = taken_over(Vec::new(), now).replica;
        (replica.id.0, replica.origin) = (number, origin.clone());
        replica.origin.tcp.remote.set_port(number as u16);
        Session::resume(replica, &config, 1500, now)
    };
    (0..CROWD).for_each(|number| slots.insert(numbered(number, now)));
    for number in CROWD..CROWD + 100 {
        slots.insert(numbered(number, now));
        let owner = slots
            .owned
            .get_mut(cluster::hashed_slot(origin.tcp.remote.ip()));
        let owner = owner.unwrap();
        owner.sessions.take(rib::SessionId(number - 1));
        owner.listing_changed = true;
        now += Duration::from_millis(1);
        slots.feed(now);
        slots.publish(now);
    }
    let bytes = std::cell::Cell::new(0);
    slots.feeder.has_said(|it| {
        bytes.set(bytes.get() + postcard::to_allocvec(it).unwrap().len());
        false
    });
    assert!(bytes.get() < 100 * CROWD as usize, "{bytes:?}");
    slots.publish(now + crate::clock::TICK);
    let last = SocketAddr::new(origin.tcp.remote.ip(), CROWD as u16 + 99);
    assert!(slots.directory.trusts(Flow::new(origin.tcp.local, last)));
}

/// Sessions with little to feed go on while the feed is full, and enough of them keep it so.
#[test]
fn no_takeover_and_no_barrier_waits_for_room_in_a_feed_that_stays_full() {
    let Record::Input(routes) = churn(20) else {
        unreachable!("churn is input");
    };
    for stage in [Stage::Replaying, Stage::Serving] {
        let now = Instant::now();
        let mut worker = lone_node(now);
        let slots = worker.slots();
        let owner = slots.owned.get_mut(SlotId(0)).unwrap();
        owner.sessions.push(taken_over(routes.to_vec(), now));
        owner.stage = stage;
        slots.handle_read((SlotId(1), Epoch(1)), read_of(rib::ShardId(0)));
        slots.handle_drain();
        slots.feeder.full = vec![slots.view.me];
        for _ in 0..4 {
            slots.feeder.begin_step(0);
            slots.review();
            slots.step(true, Default::default(), now);
            if slots.feeder.has_begun_checkpoint() {
                slots.end_checkpoint();
            }
        }
        let is_read = (slots.feeder).has_said(|it| matches!(it, Feed::ReadDone { .. }));
        assert_eq!([is_read, slots.drain == super::Drain::None], [true; 2]);
    }
}

#[test]
fn a_read_waits_for_the_end_of_a_session_that_the_configuration_has_shut_out() {
    let now = Instant::now();
    let mut worker = lone_node(now);
    let mut session = taken_over(Vec::new(), now);
    let other_terms = CONFIG.replace("max_prefixes = 2000", "password = 'new'");
    session.handle_config(&Config::parse(&other_terms).unwrap());
    sessions(&mut worker, 0).push(session);
    let is_answered = |worker: &mut Worker| {
        let slots = worker.slots();
        slots.feed(now);
        (slots.feeder).has_said(|it| matches!(it, Feed::ReadDone { .. }))
    };
    (worker.slots()).handle_read((SlotId(0), Epoch(1)), read_of(rib::ShardId(0)));
    assert!(!is_answered(&mut worker));
    let reads = |worker: &mut Worker| worker.slots().owned.get_mut(SlotId(0)).unwrap().reads.len();
    assert_eq!(reads(&mut worker), 1);
    (0..4).for_each(|_| _ = worker.step(now));
    assert_eq!(reads(&mut worker), 0);
}

#[test]
fn a_route_keeps_the_types_of_its_dropped_attributes_for_import() {
    let (address, mut input) = (IpAddr::from([192, 0, 2, 1]), Vec::new());
    let attrs = [Attributes::new(address).to_bytes(), vec![0x80, 200, 1, 0]].concat();
    let nlri = [Prefix::from(address).into()];
    bgp::write_announcements(&mut input, &attrs, &nlri, &dialect()).unwrap();
    let now = Instant::now();
    let mut worker = lone_node(now);
    sessions(&mut worker, 0).push(taken_over(input, now));
    worker.step(now);
    let (routes, mut writer) = (
        &sessions(&mut worker, 0)[0].replica.routes,
        Default::default(),
    );
    let mut list = routes.list_shard(rib::shard_of(Prefix::from(address)));
    routes.write_routes(&mut list, Default::default(), usize::MAX, &mut writer);
    let mut dropped = Vec::new();
    let read = rib::read_routes(&writer.take(), |attrs, _| {
        dropped.extend(Attributes::parse(attrs.unwrap()).unwrap().dropped());
    });
    assert_eq!((read, dropped), (Ok(()), vec![(200, 1)]));
}

#[test]
fn slow_readers_hold_each_of_their_chunks_whole_and_once() {
    let start = Instant::now();
    let (mut worker, mut meter) = (lone_node(start), Meter::default());
    let [large, small] = [60_000, 100].map(|len| rib::Chunk::new(vec![0; len].into()));
    let piece = |chunk: &rib::Chunk, start| rib::Slice {
        chunk: chunk.clone(),
        start,
        end: start + 100,
    };
    let pieces = (0..10).map(|at| piece(&large, 200 * at));
    let mut session = taken_over(Vec::new(), start);
    session.replica.apply(Record::Output {
        pieces: pieces.chain([piece(&small, 0)]).collect(),
        delta: rib::Delta::default(),
    });
    worker.slots().insert(session);
    let mut read = |reading, is_overfull| {
        let slots = worker.slots();
        slots.directory.allowance.is_overfull = is_overfull;
        (slots.sessions_mut()).for_each(|it| it.replica.apply(Record::Reading(reading)));
        slots.review();
        meter.read(slots)
    };
    assert_eq!(read(Reading::Prompt, true).slow_output_bytes, 0);
    for reading in [Reading::Late, Reading::Unheard] {
        for is_overfull in [false, true] {
            let usage = read(reading, is_overfull);
            assert_eq!(usage.unread.len(), 1);
            assert_eq!(usage.spared.is_empty(), is_overfull);
            assert_eq!(usage.slow_output_bytes > 0, is_overfull);
        }
    }
    let usage = read(Reading::Slow, false);
    assert_eq!(usage.slow_output_bytes, usage.output_bytes + 60_000);
    assert_eq!(usage.slots, cluster::SLOTS);
}

#[test]
fn an_idle_session_is_in_the_next_checkpoint_though_each_outlasts_a_tick() {
    let now = Instant::now();
    let mut worker = lone_node(now);
    (0..2).for_each(|slot| sessions(&mut worker, slot).push(taken_over(Vec::new(), now)));
    let step = |worker: &mut Worker| {
        for _ in 0..4 {
            let slots = worker.slots();
            slots.feeder.begin_step(0);
            slots.step(true, Default::default(), now);
            slots.read_indexes.begin(now);
            slots.read_indexes.handle_proved(now);
        }
    };
    for round in 0..4 {
        let speakers = if round == 1 { 0..2 } else { 0..1 };
        speakers.for_each(|slot| sessions(&mut worker, slot)[0].replica.apply(churn(1)));
        step(&mut worker);
        if round > 1 {
            worker.slots().end_checkpoint();
            step(&mut worker);
        }
        worker.slots().review();
        step(&mut worker);
    }
    let idle = &sessions(&mut worker, 1)[0];
    assert!(!idle.has_input() && idle.unconfirmed_bytes() == 0);
}

/// A read by the owner that [`View::lone`] names.
fn read_of(shard: rib::ShardId) -> crate::messages::feed::Read {
    let (node, since) = (cluster::NodeId::of("a"), cluster::LogIndex(1));
    crate::messages::feed::Read {
        shard,
        reader: cluster::Holder { node, since },
        wanted: crate::messages::feed::Wanted::Routes,
    }
}
