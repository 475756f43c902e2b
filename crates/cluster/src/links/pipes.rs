//! Messages of any length between nodes, in small parts and within each link's [`Credit`].
//!
//! A connection takes whatever it is given, and a megabyte for each follower would fill a narrow
//! link's queue for longer than a heartbeat may be late. So a mark follows every few parts, the
//! other end echoes it, and no more leaves than those echoes allow. Like the connection itself, a
//! pipe keeps the order of messages, and may lose some when the connection breaks.

use std::collections::{BTreeMap, VecDeque};
use std::iter::{Chain, Peekable};
use std::time::Instant;

use bytes::Bytes;
use ids::NodeId;
use serde::{Deserialize, Serialize};

use crate::faults::LinkFault;
use crate::links::credit::{Credit, Sent};
use crate::timing::{CAUGHT_UP, RETRY_AFTER, STUCK_AFTER};

const PART_BYTES: usize = 8 << 10;
/// More than a jumbo frame holds.
const PROBE_BYTES: usize = 10 << 10;
/// A slow NIC sends so many within a heartbeat.
const PROBES_AT_ONCE: usize = 4;
/// So many parts of a message are made at once, and shared by all its recipients.
const SHARED_PARTS: usize = 256;
/// While more than this waits, further messages are dropped. Their senders try again.
const MOST_WAITING_BYTES: usize = 64 << 20;
/// Room is made beforehand for no more than this.
const MOST_RESERVED_BYTES: usize = 256 << 20;

#[derive(Serialize, Deserialize)]
enum Header {
    /// Some bytes of a message follow, after which `left` are still to come.
    Part {
        is_first: bool,
        left: usize,
    },
    Mark(u64),
    Echo(u64),
    /// Padding follows, which shows whether the connection carries full-sized packets.
    Probe,
}

impl Header {
    fn encode(&self, room: usize) -> Vec<u8> {
        let bytes = Vec::with_capacity(16 + room);
        postcard::to_extend(self, bytes).expect("a header is plain data")
    }
}

/// A message that is ready to be sent to any number of nodes.
#[derive(Clone)]
pub struct Parcel {
    parts: Peekable<Chain<std::vec::IntoIter<Bytes>, Cutter>>,
    bytes: usize,
}

#[derive(Clone)]
struct Cutter {
    segments: VecDeque<Bytes>,
    left: usize,
    is_first: bool,
}

impl Parcel {
    /// The message that these segments make when they are joined. A long one is not copied yet.
    pub fn new(segments: impl IntoIterator<Item = Bytes>) -> Parcel {
        let segments = VecDeque::from_iter(segments);
        let bytes = segments.iter().map(Bytes::len).sum();
        let mut cutter = Cutter {
            segments,
            left: bytes,
            is_first: true,
        };
        let shared: Vec<Bytes> = cutter.by_ref().take(SHARED_PARTS).collect();
        let parts = shared.into_iter().chain(cutter).peekable();
        Parcel { parts, bytes }
    }
}

impl Iterator for Cutter {
    type Item = Bytes;

    fn next(&mut self) -> Option<Bytes> {
        let is_first = std::mem::take(&mut self.is_first);
        if self.left == 0 && !is_first {
            return None;
        }
        let mut wanted = self.left.min(PART_BYTES);
        self.left -= wanted;
        let left = self.left;
        let mut part = Header::Part { is_first, left }.encode(wanted);
        while let Some(segment) = self.segments.front_mut() {
            let taken = segment.split_to(wanted.min(segment.len()));
            part.extend_from_slice(&taken);
            wanted -= taken.len();
            if self.segments.pop_front_if(|it| it.is_empty()).is_none() {
                break;
            }
        }
        Some(part.into())
    }
}

/// Both directions of one connection.
#[derive(Default)]
struct Pipe {
    /// Each with the first time that it found no credit.
    waiting: VecDeque<(Parcel, Option<Instant>)>,
    waiting_bytes: usize,
    credit: Credit,
    /// Each mark that has not come back, with the bytes between the one before and it.
    marks: VecDeque<(u64, usize, Sent)>,
    marked_bytes: usize,
    marked_at: Option<Instant>,
    unmarked_bytes: usize,
    probed_at: Option<Instant>,
    wants_probe: bool,
    /// When an earlier connection sent a mark that never came back, until one does on this one.
    inherited_stall: Option<Instant>,
    /// The message being received, and how much of it is still to come.
    incoming: Option<(Vec<u8>, usize)>,
    echo: Option<u64>,
}

/// One lane's pipes to all other nodes.
#[derive(Default)]
pub struct Pipes {
    pipes: BTreeMap<NodeId, Pipe>,
    /// Counts on across connections, so that a late echo matches nothing.
    last_mark: u64,
    full_at: BTreeMap<NodeId, Instant>,
}

impl Pipes {
    /// Queues a message. Returns whether there was room for it.
    pub fn send(&mut self, to: NodeId, parcel: Parcel) -> bool {
        let pipe = self.pipes.entry(to).or_default();
        let has_room = pipe.waiting_bytes <= MOST_WAITING_BYTES;
        if has_room {
            pipe.waiting_bytes += parcel.bytes;
            pipe.waiting.push_back((parcel, None));
        }
        has_room
    }

    /// Whether messages for this node wait for credit. If so, silence does not mean that one was lost.
    pub fn is_backlogged(&self, to: NodeId) -> bool {
        let pipe = self.pipes.get(&to);
        pipe.is_some_and(|pipe| !pipe.waiting.is_empty() && !pipe.has_credit())
    }

    /// Since when the oldest of them has waited.
    pub(crate) fn waiting_since(&self, to: NodeId) -> Option<Instant> {
        self.pipes.get(&to)?.waiting.front()?.1
    }

    /// Tests a link that is too quiet to show whether it works. If it does not, it soon has a fault.
    pub(crate) fn probe(&mut self, to: NodeId, now: Instant) {
        let pipe = self.pipes.entry(to).or_default();
        pipe.wants_probe =
            pipe.marks.is_empty() && pipe.probed_at.is_none_or(|at| now >= at + RETRY_AFTER);
    }

    /// Probes the next few of these links, so that all of them are soon tested without a burst.
    pub(crate) fn probe_some(&mut self, nodes: impl Iterator<Item = NodeId>, now: Instant) {
        let wanted = nodes.filter(|&to| {
            self.probe(to, now);
            self.pipes[&to].wants_probe
        });
        wanted.take(PROBES_AT_ONCE).for_each(drop);
    }

    /// The nodes that have left a mark unanswered for too long.
    pub(crate) fn faults(&self, now: Instant) -> impl Iterator<Item = (NodeId, LinkFault)> {
        self.pipes.iter().filter_map(move |(&node, pipe)| {
            match now.saturating_duration_since(pipe.unanswered_since()?) {
                wait if wait >= STUCK_AFTER => Some((node, LinkFault::Stalled)),
                wait => (wait >= CAUGHT_UP).then_some((node, LinkFault::Late)),
            }
        })
    }

    pub(crate) fn credit_bytes(&self, to: NodeId) -> Option<usize> {
        Some(self.pipes.get(&to)?.credit.bytes())
    }

    /// When a message to one of the nodes that `count` last had to wait for credit.
    pub(crate) fn full_at(&self, count: impl Fn(NodeId) -> bool) -> Option<Instant> {
        (self.full_at.iter())
            .filter_map(|(&node, &at)| count(node).then_some(at))
            .max()
    }

    /// A connection was made or lost. What was meant for the last one is dropped. If that had
    /// stalled, the link still has until a full-sized probe gets through the new one.
    pub fn handle_link(&mut self, to: NodeId, now: Instant) {
        let inherited_stall = self.pipes.remove(&to).and_then(|it| it.unanswered_since());
        // A mark that was merely on its way says nothing against the link.
        if inherited_stall.is_some_and(|at| now >= at + CAUGHT_UP) {
            let pipe = self.pipes.entry(to).or_default();
            (pipe.inherited_stall, pipe.wants_probe) = (inherited_stall, true);
        }
    }

    /// Takes in what has come over a connection. Returns the message that it completes, if any.
    pub fn receive(&mut self, from: NodeId, bytes: &Bytes, now: Instant) -> Option<Bytes> {
        let (header, part) = postcard::take_from_bytes(bytes).ok()?;
        let pipe = self.pipes.entry(from).or_default();
        match header {
            Header::Part { is_first, left } => {
                return pipe.add_part(bytes.slice_ref(part), is_first, left);
            }
            Header::Probe => {}
            Header::Mark(mark) => pipe.echo = Some(mark),
            Header::Echo(echo) => {
                let (before, mut last) = (pipe.marked_bytes, None);
                while let Some((_, bytes, sent)) = pipe.marks.pop_front_if(|it| it.0 <= echo) {
                    pipe.marked_bytes -= bytes;
                    last = Some(sent);
                }
                if let Some(sent) = last {
                    pipe.inherited_stall = None;
                    pipe.credit.believe_timeouts();
                    (pipe.credit).handle_ack(before - pipe.marked_bytes, sent, now);
                }
            }
        }
        None
    }

    /// Hands `send` all that may go onto the connections now.
    pub fn flush(&mut self, now: Instant, mut send: impl FnMut(NodeId, Bytes)) {
        let links = self.pipes.len();
        for (&to, pipe) in &mut self.pipes {
            if let Some(mark) = pipe.echo.take() {
                send(to, Header::Echo(mark).encode(0).into());
            }
            pipe.credit.fan_out(links, pipe.busy_bytes(), now);
            pipe.credit.pass_time(pipe.marked_bytes, now);
            if std::mem::take(&mut pipe.wants_probe) {
                let mut probe = Header::Probe.encode(PROBE_BYTES);
                probe.resize(PROBE_BYTES, 0);
                pipe.probed_at = Some(now);
                send(to, probe.into());
                send(to, pipe.mark(&mut self.last_mark, now));
            }
            // A quiet pipe learns its round trip from these marks, and any recovers from a lost one.
            let is_due = pipe.marked_at.is_none_or(|at| now >= at + RETRY_AFTER);
            if is_due && !(pipe.waiting.is_empty() && pipe.marks.is_empty()) {
                send(to, pipe.mark(&mut self.last_mark, now));
            }
            while let Some(part) = pipe.next_part() {
                send(to, part);
                if pipe.unmarked_bytes >= PART_BYTES {
                    send(to, pipe.mark(&mut self.last_mark, now));
                }
            }
            let new = pipe.waiting.iter_mut().rev();
            for (_, since) in new.take_while(|(_, since)| since.is_none()) {
                *since = Some(now);
                self.full_at.insert(to, now);
            }
        }
    }
}

impl Pipe {
    fn unanswered_since(&self) -> Option<Instant> {
        (self.inherited_stall).or(self.marks.front().map(|(_, _, sent)| sent.at))
    }

    /// What is in flight, or has found no credit. A far link's echoes can all come at once, which
    /// leaves nothing in flight although it has not run dry.
    fn busy_bytes(&self) -> usize {
        let held_up = self.waiting.front().filter(|(_, since)| since.is_some());
        self.marked_bytes + held_up.map_or(0, |(parcel, _)| parcel.bytes)
    }

    fn has_credit(&self) -> bool {
        self.marked_bytes < self.credit.bytes()
    }

    fn next_part(&mut self) -> Option<Bytes> {
        self.has_credit().then_some(())?;
        let part = self.waiting.front_mut()?.0.parts.next()?;
        if let Some((done, _)) = self.waiting.pop_front_if(|it| it.0.parts.peek().is_none()) {
            self.waiting_bytes -= done.bytes;
        }
        self.unmarked_bytes += part.len();
        Some(part)
    }

    fn mark(&mut self, last_mark: &mut u64, now: Instant) -> Bytes {
        *last_mark += 1;
        let bytes = std::mem::take(&mut self.unmarked_bytes);
        let sent = Sent {
            at: now,
            flight_bytes: self.marked_bytes + bytes,
        };
        self.marks.push_back((*last_mark, bytes, sent));
        self.marked_bytes += bytes;
        self.marked_at = Some(now);
        Header::Mark(*last_mark).encode(0).into()
    }

    fn add_part(&mut self, part: Bytes, is_first: bool, left: usize) -> Option<Bytes> {
        let before = self.incoming.take();
        let mut message = match before {
            _ if is_first && left == 0 => return Some(part),
            _ if is_first => Vec::with_capacity(part.len() + left.min(MOST_RESERVED_BYTES)),
            Some((message, expected)) if expected.checked_sub(part.len()) == Some(left) => message,
            _ => return None,
        };
        message.extend_from_slice(&part);
        if left == 0 {
            return Some(message.into());
        }
        self.incoming = Some((message, left));
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: NodeId = NodeId(1);
    const B: NodeId = NodeId(2);

    fn flushed(pipes: &mut Pipes, now: Instant) -> Vec<Bytes> {
        let mut all = Vec::new();
        pipes.flush(now, |_, bytes| all.push(bytes));
        all
    }

    /// Carries all that `a` has for `b`, and the echoes back. Returns the messages that arrive.
    fn carry(a: &mut Pipes, b: &mut Pipes, now: Instant) -> Vec<Bytes> {
        let mut messages = Vec::new();
        loop {
            let sent = flushed(a, now);
            messages.extend(sent.iter().filter_map(|it| b.receive(A, it, now)));
            for echo in flushed(b, now) {
                a.receive(B, &echo, now);
            }
            if sent.is_empty() {
                return messages;
            }
        }
    }

    fn counting(len: usize) -> Bytes {
        (0..len).map(|at| (at % 251) as u8).collect()
    }

    #[test]
    fn messages_of_any_length_arrive_whole_and_in_order() {
        let (mut a, mut b) = (Pipes::default(), Pipes::default());
        let lengths = [0, 1, PART_BYTES, PART_BYTES + 1, 5 << 20, 7];
        for len in lengths {
            let (message, cut) = (counting(len), len / 3);
            let segments = [message.slice(..cut), Bytes::new(), message.slice(cut..)];
            assert!(a.send(B, Parcel::new(segments)));
        }
        assert!(carry(&mut a, &mut b, Instant::now()) == lengths.map(counting));
    }

    /// Bug 850.
    #[test]
    fn a_far_link_with_a_backlog_earns_credit_after_one_late_echo() {
        let (mut a, mut b, mut now) = (Pipes::default(), Pipes::default(), Instant::now());
        a.send(B, Parcel::new([counting(4 << 20)]));
        for round_trip_ms in [20, 80].into_iter().chain([20; 8]) {
            (flushed(&mut a, now).iter()).for_each(|it| _ = b.receive(A, it, now));
            now += std::time::Duration::from_millis(round_trip_ms);
            (flushed(&mut b, now).iter()).for_each(|it| _ = a.receive(B, it, now));
        }
        assert_eq!(a.waiting_since(B), None);
    }

    #[test]
    fn a_new_connection_ends_a_stall_only_if_it_carries_a_probe() {
        let (mut a, mut b, now) = (Pipes::default(), Pipes::default(), Instant::now());
        a.send(B, Parcel::new([counting(5)]));
        flushed(&mut a, now);
        a.handle_link(B, now + CAUGHT_UP);
        assert!(a.faults(now + STUCK_AFTER).eq([(B, LinkFault::Stalled)]));
        let sent = flushed(&mut a, now + STUCK_AFTER);
        assert_eq!(sent[0].len(), PROBE_BYTES);
        sent.iter().for_each(|it| _ = b.receive(A, it, now));
        a.receive(B, &flushed(&mut b, now)[0], now + STUCK_AFTER);
        assert_eq!(a.faults(now + STUCK_AFTER).count(), 0);
    }

    #[test]
    fn little_leaves_for_a_node_that_does_not_answer_and_what_it_lost_does_not_block_the_rest() {
        let (mut a, mut b, now) = (Pipes::default(), Pipes::default(), Instant::now());
        a.send(B, Parcel::new([counting(1 << 20)]));
        a.send(B, Parcel::new([counting(5)]));
        let lost: usize = flushed(&mut a, now).iter().map(Bytes::len).sum();
        assert!(lost < 100 << 10 && a.is_backlogged(B));
        assert!(carry(&mut a, &mut b, now + RETRY_AFTER) == [counting(5)]);
    }
}
