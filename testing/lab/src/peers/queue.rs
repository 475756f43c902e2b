//! When a slow reader had got through what its socket held. No reflector can put a change ahead of those bytes.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// All that the socket held at `held_us` had been read by `read_us`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Drain {
    pub(crate) held_us: u64,
    pub(crate) read_us: u64,
}

#[derive(Default)]
pub(super) struct ReceiveQueue {
    read_bytes: usize,
    /// How much of the stream had arrived at some moments, as far as that is still unread.
    arrivals: VecDeque<(u64, usize)>,
}

impl ReceiveQueue {
    /// A read has taken `count` of the bytes that the socket `held`.
    pub(super) fn note_read(
        &mut self,
        held: usize,
        count: usize,
        now_us: u64,
        out: &mut Vec<Drain>,
    ) {
        self.arrivals.push_back((now_us, self.read_bytes + held));
        self.read_bytes += count;
        let drained = (self.arrivals).partition_point(|&(_, end)| end <= self.read_bytes);
        out.extend(self.arrivals.drain(..drained).map(|(held_us, _)| Drain {
            held_us,
            read_us: now_us,
        }));
    }
}

/// When the peer had read all that its socket held at `at_us`. The last look before that counts, which
/// saw no more, and so is never in the reflector's favour.
pub(crate) fn drained_us(drains: &[Drain], at_us: u64) -> u64 {
    let earlier = &drains[..drains.partition_point(|drain| drain.held_us <= at_us)];
    earlier
        .last()
        .map_or(at_us, |drain| drain.read_us.max(at_us))
}

#[test]
fn only_what_the_socket_held_beforehand_is_excused() {
    let (mut queue, mut drains) = (ReceiveQueue::default(), Vec::new());
    // Ten bytes are read each time. Thirty more arrive before the second read.
    for (now_us, held) in [(100, 20), (200, 40), (300, 30), (400, 20), (500, 10)] {
        queue.note_read(held, 10, now_us, &mut drains);
    }
    let drained = [50, 100, 199, 200, 600].map(|at_us| drained_us(&drains, at_us));
    assert_eq!(drained, [50, 200, 200, 500, 600]);
}
