//! The peers that have just said AdminDown, by an ingress node's memory.
//!
//! A peer may say so for only one detection time (RFC 5880 section 6.8.16), and then fall silent. If those packets
//! went to an owner that was failing, its successor would take the silence for a failure. So it is told too.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use cluster::NodeId;

use crate::peer_bfd::BfdPacket;

/// Far longer than a failover.
const REMEMBERED: Duration = Duration::from_secs(5);
const MOST_PEERS: usize = 1 << 14;

#[derive(Default)]
pub(super) struct Shutdowns(BTreeMap<IpAddr, Shutdown>);

struct Shutdown {
    packet: BfdPacket,
    /// The node that was given the first of these packets, and when.
    first: (NodeId, Instant),
    last: Instant,
}

impl Shutdowns {
    /// Call it for each packet that is passed on.
    pub(super) fn note(&mut self, packet: BfdPacket, owner: NodeId, now: Instant) {
        if packet.state() != Some(bfd::State::AdminDown) {
            self.0.remove(&packet.peer);
        } else if let Some(known) = self.0.get_mut(&packet.peer) {
            (known.packet, known.last) = (packet, now);
        } else if self.0.len() < MOST_PEERS {
            let (first, last) = ((owner, now), now);
            self.0.insert(
                packet.peer,
                Shutdown {
                    packet,
                    first,
                    last,
                },
            );
        }
    }

    /// Each with its age, and the node that was told first.
    pub(super) fn recent(
        &mut self,
        now: Instant,
    ) -> impl Iterator<Item = (BfdPacket, Duration, NodeId)> {
        self.0.retain(|_, it| now < it.last + REMEMBERED);
        let recent = self
            .0
            .values()
            .filter(move |it| now < it.first.1 + REMEMBERED);
        recent.map(move |it| (it.packet, now - it.last, it.first.0))
    }
}

#[test]
fn only_an_admin_down_that_is_news_and_the_peers_last_word_is_repeated() {
    let (mut all, start) = (Shutdowns::default(), Instant::now());
    let mut router = bfd::Session::new(bfd::Timers::symmetric(REMEMBERED, 3), 1);
    let [down, off] = [router.poll_packet(start).unwrap(), router.shut_down()];
    for (second, packet, count) in [
        (0, off, 1),
        (3, off, 1),
        (6, off, 0),
        (7, down, 0),
        (8, off, 1),
        (9, down, 0),
    ] {
        let now = start + Duration::from_secs(second);
        let packet = BfdPacket {
            peer: [10, 0, 0, 1].into(),
            is_multihop: false,
            ttl: 255,
            bytes: packet.encode(),
        };
        all.note(packet, NodeId::of("a"), now);
        assert_eq!(all.recent(now).count(), count);
    }
}
