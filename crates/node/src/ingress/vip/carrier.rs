//! Peers' packets on the nodes' own links, within each link's [`Credit`] (I10).
//!
//! Peers decide how much that is, and it leaves by the NIC that the heartbeats need. The lane may
//! lose messages, so nothing is numbered: a *mark* follows every few packets, and its echo says that
//! all before it have left the link. What has no credit waits a while, and is then lost, as in a
//! switch. A peer that has nothing waiting goes first, so ACKs and KEEPALIVEs pass another's flood.
//!
//! This may be the only lane with large packets on a link that loses those. So no packet stays unmarked
//! for longer than a tick, and the failure detector is told of marks that get no echo.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cluster::{Credit, NodeId, RateShare, STUCK_AFTER, Sent};

use crate::ingress::relay::Relayed;

/// Less than any credit, so a link that has used its credit up always awaits an echo.
const BYTES_PER_MARK: usize = 8 << 10;
const MOST_WAITING_BYTES: usize = 4 << 20;
/// By then its sender has sent it again.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Carrier {
    /// The speed of this node's link, if it is known.
    pub(crate) link_bytes_per_s: Option<u64>,
    links: BTreeMap<NodeId, Link>,
    /// Emptied after every step, which bounds what is put in.
    ready: VecDeque<(NodeId, Bytes)>,
}

#[derive(Default)]
struct Link {
    credit: Credit,
    flight_bytes: usize,
    unmarked_bytes: usize,
    last_mark: u64,
    /// Those that have no echo yet, each with the bytes since the one before.
    marks: VecDeque<(usize, Sent)>,
    /// The other end's last mark, until it is echoed.
    heard: Option<u64>,
    /// The packets whose peers had none waiting, and the others. `None` stands for all relays.
    waiting: [VecDeque<(Instant, Option<IpAddr>, Bytes)>; 2],
    waiting_bytes: usize,
    counts: BTreeMap<Option<IpAddr>, usize>,
}

impl Link {
    fn busy_bytes(&self) -> usize {
        self.flight_bytes + self.waiting_bytes
    }

    fn take(&mut self, queue: usize) -> Option<(Instant, Bytes)> {
        let (since, peer, message) = self.waiting[queue].pop_front()?;
        self.waiting_bytes -= message.len();
        match self.counts.get_mut(&peer) {
            Some(count) if *count > 1 => *count -= 1,
            _ => _ = self.counts.remove(&peer),
        }
        Some((since, message))
    }

    fn add_mark(&mut self, now: Instant) {
        let (at, flight_bytes) = (now, self.flight_bytes);
        let bytes = std::mem::take(&mut self.unmarked_bytes);
        self.marks.push_back((bytes, Sent { at, flight_bytes }));
        self.last_mark += 1;
    }

    fn release(&mut self, now: Instant, mut send: impl FnMut(Bytes)) {
        while self.flight_bytes < self.credit.bytes()
            && let Some((since, message)) = self.take(0).or_else(|| self.take(1))
        {
            if now >= since + LONGEST_WAIT {
                continue;
            }
            self.flight_bytes += message.len();
            self.unmarked_bytes += message.len();
            send(message);
            if self.unmarked_bytes >= BYTES_PER_MARK {
                self.add_mark(now);
                send(Relayed::Mark(self.last_mark).encode());
            }
        }
    }
}

impl Carrier {
    /// Sends one of steering's own messages, which are few and short, and need no credit.
    pub(crate) fn tell(&mut self, to: NodeId, message: Relayed<&[u8]>) {
        self.ready.push_back((to, message.encode()));
    }

    /// Takes a packet that is `from` a peer, or else for one.
    pub(crate) fn carry(
        &mut self,
        to: NodeId,
        from: Option<IpAddr>,
        packet: Relayed<&[u8]>,
        now: Instant,
    ) {
        let (link, message) = (self.links.entry(to).or_default(), packet.encode());
        let count = link.counts.entry(from).or_default();
        link.waiting_bytes += message.len();
        link.waiting[usize::from(*count > 0)].push_back((now, from, message));
        *count += 1;
        link.release(now, |it| self.ready.push_back((to, it)));
        while link.waiting_bytes > MOST_WAITING_BYTES {
            link.take(1).or_else(|| link.take(0));
        }
    }

    pub(crate) fn handle_mark(&mut self, from: NodeId, mark: u64) {
        self.links.entry(from).or_default().heard = Some(mark);
    }

    pub(crate) fn handle_echo(&mut self, from: NodeId, mark: u64, now: Instant) {
        let Some(link) = self.links.get_mut(&from).filter(|it| mark <= it.last_mark) else {
            return;
        };
        let echoed = (link.marks.len()).saturating_sub((link.last_mark - mark) as usize);
        let sum = |(sum, _), (bytes, sent)| (sum + bytes, sent);
        if let Some((bytes, sent)) = link.marks.drain(..echoed).reduce(sum) {
            link.flight_bytes -= bytes;
            link.credit.handle_ack(bytes, sent, now);
            link.release(now, |it| self.ready.push_back((from, it)));
        }
    }

    /// Echoes only the last of the marks that came together, as a [`Credit`] learns from that.
    pub(crate) fn step(&mut self) {
        let share = RateShare::new(
            self.link_bytes_per_s,
            self.links.values().map(Link::busy_bytes),
        );
        for (&node, link) in &mut self.links {
            link.credit.share_rate(share, link.busy_bytes());
            let echo = link.heard.take().map(|mark| Relayed::Echo(mark).encode());
            self.ready.extend(echo.map(|it| (node, it)));
        }
    }

    /// Repeats marks, which may have been lost with a connection, and forgets nodes that have left.
    pub(crate) fn tick(&mut self, is_in_service: impl Fn(NodeId) -> bool, now: Instant) {
        self.links.retain(|&node, _| is_in_service(node));
        let count = self.links.len();
        for (&node, link) in &mut self.links {
            link.credit.fan_out(count, link.flight_bytes, now);
            link.credit.pass_time(link.flight_bytes, now);
            if link.marks.is_empty() && link.unmarked_bytes > 0 {
                link.add_mark(now);
            }
            if !link.marks.is_empty() {
                let mark = Relayed::Mark(link.last_mark).encode();
                self.ready.push_back((node, mark));
            }
        }
    }

    /// The nodes that have long left a mark without its echo.
    pub(crate) fn overdue(&self, now: Instant) -> impl Iterator<Item = NodeId> {
        let is_late = move |(_, sent): &(_, Sent)| now >= sent.at + STUCK_AFTER;
        let late = (self.links.iter()).filter(move |(_, it)| it.marks.front().is_some_and(is_late));
        late.map(|(&node, _)| node)
    }

    pub(crate) fn poll(&mut self) -> Option<(NodeId, Bytes)> {
        self.ready.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWNER: NodeId = NodeId(1);

    /// The first bytes of the packets that leave, and the last mark.
    fn sent(carrier: &mut Carrier) -> (Vec<u8>, Option<u64>) {
        let (mut packets, mut last) = (Vec::new(), None);
        while let Some((_, message)) = carrier.poll() {
            match Relayed::decode(&message) {
                Some(Relayed::Inbound(frame)) => packets.push(frame[0]),
                Some(Relayed::Mark(mark)) => last = Some(mark),
                _ => {}
            }
        }
        (packets, last)
    }

    #[test]
    fn one_packet_that_does_not_get_through_makes_its_link_overdue() {
        let (mut carrier, now) = (Carrier::default(), Instant::now());
        carrier.carry(OWNER, None, Relayed::Inbound(&[1; 1500]), now);
        carrier.tick(|_| true, now);
        assert_eq!(carrier.overdue(now + STUCK_AFTER / 2).count(), 0);
        assert!(carrier.overdue(now + STUCK_AFTER).eq([OWNER]));
        let (_, mark) = sent(&mut carrier);
        carrier.handle_echo(OWNER, mark.unwrap(), now + STUCK_AFTER);
        carrier.tick(|_| true, now + STUCK_AFTER);
        assert_eq!(carrier.overdue(now + STUCK_AFTER * 3).count(), 0);
    }

    #[test]
    fn a_flood_waits_for_credit_behind_a_bystander_and_a_lost_mark_is_repeated() {
        let (mut carrier, now) = (Carrier::default(), Instant::now());
        for peer in std::iter::repeat_n(1, 10_000).chain([2]) {
            let from = Some(IpAddr::from([10, 0, 0, peer]));
            carrier.carry(OWNER, from, Relayed::Inbound(&[peer; 1500]), now);
        }
        assert!(carrier.links[&OWNER].waiting_bytes <= MOST_WAITING_BYTES);
        let (packets, mark) = sent(&mut carrier);
        assert_eq!(packets, [1; 44]);
        carrier.tick(|_| true, now);
        assert_eq!(sent(&mut carrier), (Vec::new(), mark));
        carrier.handle_echo(OWNER, mark.unwrap(), now + Duration::from_millis(1));
        assert!(sent(&mut carrier).0[..2].contains(&2));
    }
}
