//! What a peer's hold timer needs of the link: one whole message now and then, whatever else waits.
//!
//! A connection whose bytes have long waited is *overdue*. It goes first, the earliest deadline
//! before the others, but only to the end of its next message. So thousands of waiting tables take
//! no more of the link for that than they must, and they take it from the bucket like any other bytes.
//!
//! One that is still unserved at its deadline shows that the declared speed is too low for the hold
//! timers, and may be wrong. It then passes the bucket, but not the bounds that are measured.

use std::time::{Duration, Instant};

use crate::Connection;

/// Until the owner has said otherwise, a connection is taken to have BGP's shortest.
const SHORTEST_HOLD_TIME: Duration = Duration::from_secs(3);
/// The parts of the hold time after which a connection is overdue, and at which its deadline lies. With the
/// ninth that goes before a KEEPALIVE, that leaves over half for a takeover.
const OVERDUE_PART: u32 = 9;
const DEADLINE_PART: u32 = 4;

/// A message begins with a marker and its length (RFC 4271 section 4.1).
const MARKER: [u8; 16] = [0xff; 16];
pub(super) const ORDINARY_MESSAGE_BYTES: u64 = 4096;
/// RFC 8654. So many bytes in a row have the end of a message among them.
const LONGEST_MESSAGE_BYTES: u64 = u16::MAX as u64;

/// The order in which connections get their turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// Its peer's hold timer needs a message by then.
    Overdue(Instant),
    /// About how much it has sent in the last quarter of a second, and the cost of its losses.
    RecentBytes(u64),
}

impl Rank {
    /// Whether it is worth keeping room for `first` on another thread.
    pub(super) fn is_behind(self, first: Rank) -> bool {
        match first {
            Rank::RecentBytes(bytes) => self > Rank::RecentBytes(bytes + bytes / 16),
            Rank::Overdue(_) => self > first,
        }
    }
}

impl Connection {
    /// Says after how long without a whole message the peer would end the connection.
    pub fn set_hold_time(&mut self, hold_time: Duration) {
        self.share.hold_time = Some(hold_time);
    }

    pub(crate) fn hold_time(&self) -> Duration {
        self.share.hold_time.unwrap_or(SHORTEST_HOLD_TIME)
    }

    /// Its deadline, if it was overdue at the last survey.
    pub(super) fn overdue_by(&self) -> Option<Instant> {
        let (since, _) = self.share.unserved?;
        let hold_time = self.hold_time();
        (self.share.surveyed_at? >= since + hold_time / OVERDUE_PART)
            .then(|| since + hold_time / DEADLINE_PART)
    }

    /// Ordinary turns do not look for the ends of messages, so only a long run of them ends a wait.
    pub(super) fn review_wait(&mut self, now: Instant) {
        self.share.unserved = self.next_to_send().map(|offset| {
            let is_unserved = |it: &(Instant, u64)| offset < it.1 + LONGEST_MESSAGE_BYTES;
            (self.share.unserved.filter(is_unserved)).unwrap_or((now, offset))
        });
    }

    /// How much it must send for the peer to have one more message.
    pub(super) fn rest_of_message(&self) -> u64 {
        (self.piece_to_send())
            .and_then(|(piece, at)| Some(end_of_message(piece, at)? - at))
            .map_or(ORDINARY_MESSAGE_BYTES, |bytes| bytes as u64)
    }
}

/// The end of the message that covers `at`. A piece ends with a message, but after a takeover it can begin inside one.
fn end_of_message(piece: &[u8], at: usize) -> Option<usize> {
    let length_at = |start: usize| {
        let length = piece.get(start..)?.strip_prefix(&MARKER)?.first_chunk()?;
        Some(usize::from(u16::from_be_bytes(*length)).max(MARKER.len()))
    };
    // The message before a marker can end with the same byte.
    let is_start = |&start: &usize| {
        start == piece.len() || length_at(start).is_some_and(|it| start + it <= piece.len())
    };
    let mut end = (0..LONGEST_MESSAGE_BYTES as usize).find(is_start)?;
    while end <= at {
        end += length_at(end)?;
    }
    Some(end)
}

#[test]
fn the_end_of_a_message_is_found_in_a_piece_that_was_cut() {
    let message = |length: u16| {
        let body = vec![0xff; usize::from(length) - 19];
        [&MARKER[..], &length.to_be_bytes(), &[2], &body].concat()
    };
    let piece = [message(20), message(300), message(19)].concat();
    for cut in 0..piece.len() {
        for at in cut..piece.len() {
            let end = [20, 320, 339].into_iter().find(|&end| end > at);
            let found = end_of_message(&piece[cut..], at - cut);
            assert_eq!(found.map(|it| it + cut), end, "{cut}, {at}");
        }
    }
}
