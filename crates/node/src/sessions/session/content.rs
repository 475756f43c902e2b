//! Whether a peer has sent a route, or a NOTIFICATION, as far as can be told before its bytes are acknowledged or parsed.

use bgp::HEADER_LEN;
use cluster::Content;

use super::Replica;

const UPDATE: u8 = 2;
const NOTIFICATION: u8 = 3;
/// An End-of-RIB marker is no longer than this, and no UPDATE that announces a route is so short.
const LONGEST_MARKER: usize = HEADER_LEN + 11;

/// Follows the headers of a peer's messages, up to a NOTIFICATION.
#[derive(Default)]
pub(super) struct RouteDetector {
    header: Vec<u8>,
    /// What is left of the last message.
    body_bytes: usize,
    /// How many UPDATEs have begun that are no End-of-RIB.
    updates: u64,
    is_in_notification: bool,
    /// Its code and subcode.
    error: Vec<u8>,
}

impl RouteDetector {
    /// One that has followed all the input of `replica`.
    pub(super) fn after(replica: &Replica) -> RouteDetector {
        let mut detector = RouteDetector::default();
        detector.scan(replica.input.from(replica.parsed));
        detector
    }

    pub(super) fn content(&self, replica: &Replica) -> Content {
        match self.updates > 0 || !replica.routes.is_empty() {
            true => Content::Routes,
            false => Content::Sessions,
        }
    }

    pub(super) fn updates(&self) -> u64 {
        self.updates
    }

    /// Whether a whole NOTIFICATION has come.
    pub(super) fn has_seen_end(&self) -> bool {
        self.is_in_notification && self.body_bytes == 0
    }

    /// Whether that is one after which RFC 8538 keeps routes.
    pub(super) fn is_end_graceful(&self) -> bool {
        let (&[code, subcode], data) = (&self.error[..], Vec::new()) else {
            return false;
        };
        !bgp::Notification {
            code,
            subcode,
            data,
        }
        .is_hard_reset()
    }

    pub(super) fn scan(&mut self, mut bytes: &[u8]) {
        while !self.is_in_notification && bytes.len() > self.body_bytes {
            let rest = &bytes[std::mem::take(&mut self.body_bytes)..];
            let taken;
            (taken, bytes) = rest.split_at(rest.len().min(HEADER_LEN - self.header.len()));
            self.header.extend_from_slice(taken);
            if let Some(&[.., high, low, kind]) = self.header.first_chunk::<HEADER_LEN>() {
                let len = usize::from(u16::from_be_bytes([high, low]));
                self.updates += u64::from(kind == UPDATE && len > LONGEST_MARKER);
                self.is_in_notification = kind == NOTIFICATION;
                self.body_bytes = len.saturating_sub(HEADER_LEN);
                self.header.clear();
            }
        }
        if self.is_in_notification {
            (self.error).extend(bytes.iter().take(2 - self.error.len()));
        }
        self.body_bytes = self.body_bytes.saturating_sub(bytes.len());
    }
}

#[cfg(test)]
mod tests {
    use bgp::{Attributes, Family, Prefix};

    use super::*;
    use crate::sessions::session::tests::dialect;

    #[test]
    fn only_an_announcement_counts_however_the_stream_is_cut() {
        let mut stream = [bgp::KEEPALIVE, &Family::ALL.map(bgp::end_of_rib).concat()].concat();
        let header_end = stream.len() + HEADER_LEN;
        let attrs = Attributes::new([10, 0, 0, 1].into()).to_bytes();
        let shortest: Prefix = "0.0.0.0/0".parse().unwrap();
        bgp::write_announcements(&mut stream, &attrs, &[shortest.into()], &dialect()).unwrap();
        for size in 1..=stream.len() {
            let (mut detector, mut scanned) = (RouteDetector::default(), 0);
            for piece in stream.chunks(size) {
                detector.scan(piece);
                scanned += piece.len();
                assert_eq!(detector.updates > 0, scanned >= header_end);
            }
        }
    }
}
