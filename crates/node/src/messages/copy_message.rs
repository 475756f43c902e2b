//! A joiner's question about the Loc-RIB or its old values, or a donor's answer.
//!
//! The joiner sizes its questions by their round trips, so that the answers fill no link. But both ends work on the
//! thread that exports, whose turns take tens of milliseconds under load. So each message says how long the exchange
//! has spent inside nodes, like the ACK delay of QUIC (RFC 9002 section 5.3), and that counts as no queue.

use std::time::{Duration, Instant};

use bytes::Bytes;
use cluster::{NodeId, Sent};

pub(crate) struct CopyMessage {
    /// Where it goes, or has come from.
    pub(crate) node: NodeId,
    pub(crate) bytes: Bytes,
    /// When the question was asked, plus the time that the exchange has spent on links.
    pub(crate) delayed_since: Instant,
}

impl CopyMessage {
    pub(crate) fn question(donor: NodeId, bytes: Bytes, now: Instant) -> CopyMessage {
        CopyMessage {
            node: donor,
            bytes,
            delayed_since: now,
        }
    }

    pub(crate) fn answer(&self, bytes: Bytes) -> CopyMessage {
        CopyMessage { bytes, ..*self }
    }

    /// How the question of this answer would have been `sent`, had no node delayed either.
    pub(crate) fn without_delay(&self, sent: Sent, now: Instant) -> Sent {
        let at = (sent.at + (now - self.delayed_since)).min(now);
        Sent { at, ..sent }
    }

    pub(crate) fn into_frame(self, now: Instant) -> (NodeId, Bytes) {
        let delay_us = u32::try_from((now - self.delayed_since).as_micros()).unwrap_or(u32::MAX);
        let frame = [&self.bytes[..], &delay_us.to_le_bytes()].concat();
        (self.node, frame.into())
    }

    pub(crate) fn from_frame(node: NodeId, frame: &Bytes, now: Instant) -> Option<CopyMessage> {
        let (bytes, delay_us) = frame.split_last_chunk()?;
        let delay = Duration::from_micros(u32::from_le_bytes(*delay_us).into());
        Some(CopyMessage {
            node,
            bytes: frame.slice_ref(bytes),
            delayed_since: now.checked_sub(delay).unwrap_or(now),
        })
    }
}

#[test]
fn a_round_trip_counts_only_the_time_on_links() {
    let (node, start) = (NodeId::of("a"), Instant::now());
    let at = |ms| start + Duration::from_millis(ms);
    let cross = |message: CopyMessage, left_ms, arrived_ms| {
        CopyMessage::from_frame(node, &message.into_frame(at(left_ms)).1, at(arrived_ms)).unwrap()
    };
    let question = cross(CopyMessage::question(node, "?".into(), at(0)), 10, 11);
    let answer = cross(question.answer("!".into()), 50, 52);
    let sent = Sent {
        at: at(0),
        flight_bytes: 1,
    };
    assert_eq!(answer.without_delay(sent, at(70)).at, at(67));
    assert_eq!([question.bytes, answer.bytes], ["?", "!"]);
}
