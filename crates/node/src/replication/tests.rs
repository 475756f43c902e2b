//! What replication holds on to, when a link or a group of sessions takes nothing in.

use bytes::Bytes;
use cluster::{Epoch, Holder, SlotId};
use config::Config;
use rib::{Chunk, SessionId, Slice, WeakChunk};

use super::*;
use crate::bus::{Input, Message, Threads};
use crate::messages::{EncodedOrder, Offer};
use crate::sessions::session::tests::CONFIG;

const SLOT: SlotId = SlotId(0);
const CHUNK_BYTES: usize = 256 << 10;

/// The stage of one of two nodes. Node `a` owns [`SLOT`], and `b` is its standby.
struct End {
    stage: Replication,
    bus: Bus,
    view: View,
    now: Instant,
}

impl End {
    fn new(name: &str) -> End {
        let mut view = View::lone(Config::parse(CONFIG).unwrap());
        let (map, node) = (std::sync::Arc::make_mut(&mut view.map), NodeId::of("b"));
        map.nodes.insert(node, map.nodes[&view.me].clone());
        let since = map.version.index();
        map.slots[0].standbys.push(Holder { node, since });
        view.me = NodeId::of(name);
        let (mut stage, mut bus) = (Replication::new(view.me), Bus::new(Threads::new(1)));
        let now = Instant::now();
        stage.follow(&view, &mut bus, now);
        End {
            stage,
            bus,
            view,
            now,
        }
    }

    fn handle(&mut self, message: ToReplication) {
        self.stage.handle(message, &mut self.bus, self.now);
    }

    /// Those that have been passed on to the sessions.
    fn take_offers(&mut self) -> Vec<Offer> {
        let envelopes = self.bus.handovers[0].envelopes.drain(..);
        Vec::from_iter(envelopes.filter_map(|envelope| match envelope.message {
            Message::Sessions(Input::Message(ToSessions::Offer(offer))) => Some(*offer),
            _ => None,
        }))
    }

    fn offer_a_chunk(&mut self, number: u64) -> WeakChunk {
        self.offer_a_chunk_to(SessionId(1), number)
    }

    fn offer_a_chunk_to(&mut self, session: SessionId, number: u64) -> WeakChunk {
        let chunk = Chunk::new(vec![0; CHUNK_BYTES].into());
        let (weak, start, end) = (chunk.downgrade(), 0, CHUNK_BYTES as u32);
        self.handle(ToReplication::Offer(Box::new(Offer {
            invitation: None,
            is_for_slow_reader: false,
            slot: SLOT,
            epoch: self.view.slot(SLOT).epoch,
            session,
            number,
            slices: vec![Slice { chunk, start, end }],
            adj_rib_out: None,
            sent_ahead: Default::default(),
        })));
        weak
    }

    fn send_to(&mut self, other: &mut End) {
        self.stage.step(&mut self.bus, self.now);
        self.stage.flush(self.now);
        while let Some((_, frame)) = self.stage.mesh.poll_frame() {
            other.stage.mesh.handle_frame(self.view.me, frame);
        }
    }
}

#[test]
fn an_offer_that_waits_for_a_link_ends_with_its_want_its_session_or_its_epoch() {
    let mut a = End::new("a");
    let (first, second) = (a.offer_a_chunk(1), a.offer_a_chunk(2));
    assert!(!first.is_alive() && second.is_alive());
    a.handle(ToReplication::Ended(SLOT, SessionId(1)));
    assert!(!second.is_alive());
    let third = a.offer_a_chunk(3);
    std::sync::Arc::make_mut(&mut a.view.map).slots[0].epoch = Epoch(2);
    a.stage.follow(&a.view, &mut a.bus, a.now);
    assert!(!third.is_alive());
}

/// Bug 3020.
#[test]
fn the_chunks_of_an_offer_stay_with_the_standby_until_its_record_comes_and_fit_its_share() {
    const OFFERS: u64 = 20;
    let (mut a, mut b) = (End::new("a"), End::new("b"));
    a.view.budget.kept_chunks_bytes = 4 * CHUNK_BYTES;
    a.stage.follow(&a.view, &mut a.bus, a.now);
    (0..OFFERS).for_each(|session| _ = a.offer_a_chunk_to(SessionId(session), 1));
    let mut recorded = Vec::new();
    for _ in 0..OFFERS {
        for _ in 0..OFFERS as usize * CHUNK_BYTES / mesh::FRAME_BYTES {
            a.send_to(&mut b);
            b.send_to(&mut a);
        }
        a.stage.tick(&mut a.bus, a.now);
        a.send_to(&mut b);
        assert!(b.stage.inboxes[&a.view.me].chunk_bytes() <= 5 * CHUNK_BYTES);
        for offer in a.take_offers() {
            let order = EncodedOrder {
                slot: SLOT,
                epoch: offer.epoch,
                body: Bytes::from_static(b"an order"),
                chunks: offer.chunks().cloned().collect(),
            };
            a.handle(ToReplication::Ship(Shipment {
                to: b.view.me,
                seen: a.view.map.version,
                order,
                ticket: None,
                left_bytes: 0,
                is_for_joiner: false,
            }));
            assert_eq!(a.stage.commit_queue_bytes(), 0);
            recorded.push(offer.slices);
        }
    }
    assert_eq!(recorded.len() as u64, OFFERS);
}

#[test]
fn a_standby_whose_sessions_are_stuck_takes_in_only_so_much_output() {
    let (mut a, mut b) = (End::new("a"), End::new("b"));
    for _ in 0..4 * UNREAD_BYTES / CHUNK_BYTES {
        let order = EncodedOrder {
            slot: SLOT,
            epoch: a.view.slot(SLOT).epoch,
            body: Bytes::from_static(b"an order"),
            chunks: vec![Chunk::new(vec![0; CHUNK_BYTES].into())],
        };
        let (to, seen, ticket) = (b.view.me, a.view.map.version, None);
        a.handle(ToReplication::Ship(Shipment {
            to,
            seen,
            order,
            ticket,
            left_bytes: 0,
            is_for_joiner: false,
        }));
    }
    for _ in 0..4 * UNREAD_BYTES / mesh::FRAME_BYTES {
        a.send_to(&mut b);
        b.send_to(&mut a);
    }
    let orders = b.bus.handovers[0].envelopes.len();
    assert!((UNREAD_BYTES..2 * UNREAD_BYTES).contains(&(orders * CHUNK_BYTES)));
}

#[test]
fn a_standby_keeps_only_its_share_of_the_chunks_in_an_owners_cache() {
    let (mut a, mut b) = (End::new("a"), End::new("b"));
    a.view.budget.kept_chunks_bytes = 4 * CHUNK_BYTES;
    a.stage.follow(&a.view, &mut a.bus, a.now);
    let cache = [(); 20].map(|()| Chunk::new(vec![0; CHUNK_BYTES].into()));
    for chunk in cache.iter().chain(&cache[..2]) {
        let order = EncodedOrder {
            slot: SLOT,
            epoch: a.view.slot(SLOT).epoch,
            body: Bytes::from_static(b"an order"),
            chunks: vec![chunk.clone()],
        };
        let (to, seen, ticket) = (b.view.me, a.view.map.version, None);
        a.handle(ToReplication::Ship(Shipment {
            to,
            seen,
            order,
            ticket,
            left_bytes: 0,
            is_for_joiner: false,
        }));
        for _ in 0..CHUNK_BYTES / mesh::FRAME_BYTES {
            a.send_to(&mut b);
            b.send_to(&mut a);
        }
        assert!(b.stage.inboxes[&a.view.me].chunk_bytes() <= 5 * CHUNK_BYTES);
    }
    assert!(b.bus.handovers[0].envelopes.len() >= 22);
}

#[test]
fn a_returning_node_must_yield_only_while_slots_wait_for_a_standbys_link_that_has_a_queue() {
    let spare_bytes = |queue_ms, bytes: usize, is_joining: bool| {
        let (mut a, mut b) = (End::new("a"), End::new("b"));
        for (bytes, round_trip_ms) in [(100, 1), (64 << 10, queue_ms), (bytes, queue_ms)] {
            let order = EncodedOrder {
                slot: SLOT,
                epoch: a.view.slot(SLOT).epoch,
                body: vec![0; bytes].into(),
                chunks: Default::default(),
            };
            a.handle(ToReplication::Ship(Shipment {
                to: b.view.me,
                seen: a.view.map.version,
                order,
                ticket: None,
                left_bytes: 0,
                is_for_joiner: false,
            }));
            a.stage.flush(a.now);
            a.now += Duration::from_millis(round_trip_ms);
            while let Some((_, frame)) = a.stage.mesh.poll_frame() {
                b.stage.mesh.handle_frame(a.view.me, frame);
                b.send_to(&mut a);
                a.stage.step(&mut a.bus, a.now);
            }
        }
        if is_joining {
            let slots = &mut std::sync::Arc::make_mut(&mut a.view.map).slots;
            let holder = slots[0].standbys[0];
            slots[1].joiners.push(holder);
            a.stage.follow(&a.view, &mut a.bus, a.now);
        }
        a.stage.spare_bytes()
    };
    assert_eq!(spare_bytes(300, 4 << 20, false), Some(8 << 10));
    assert_eq!(spare_bytes(1, 4 << 20, false), None, "no queue");
    assert_eq!(spare_bytes(300, 100, false), None, "nothing waits");
    assert_eq!(
        spare_bytes(300, 4 << 20, true),
        None,
        "it is the returning node's"
    );
}
