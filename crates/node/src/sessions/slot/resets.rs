//! Ending connections without a commit, as the last thing that a process does.
//!
//! A Cease is bytes of the stream, and so must wait for all copies (I2). A RST is not, and any copy
//! can send one. It counts only at the peer's exact position, which is nearly always the end of
//! something that we wrote.

use rib::Slice;
use tcp::Transmit;

use super::Slots;
use crate::sessions::journal::{Journal, Record};
use crate::sessions::session::Replica;

/// So many ends are tried before the last that is known to have committed, and so many after it.
const MOST_GUESSES: usize = 8;

impl Slots {
    /// Resets for every connection of which it has a copy, and whose end has not committed. Also
    /// for those of its own whose Cease waits behind what the peer has not taken.
    pub(crate) fn resets(&self) -> impl Iterator<Item = (Transmit, &Replica)> {
        let owned = self.owned.values().flat_map(|owner| {
            let sessions = (&owner.sessions).into_iter();
            sessions.map(|session| (&session.replica, &owner.journal))
        });
        let copied = self.copies.values().flat_map(|copy| {
            let replicas = (&copy.replicas).into_iter();
            replicas.map(|replica| (replica, &copy.journal))
        });
        let open = owned.chain(copied).filter(|(it, _)| !it.phase.is_closing());
        let uncommitted = open.flat_map(|(replica, journal)| {
            let offsets = likely_positions(replica, journal).into_iter();
            offsets.map(move |offset| (replica.origin.tcp.reset_at(offset), replica))
        });
        let sessions = self.sessions().map(|it| (&it.transport.tcp, &it.replica));
        let behind = sessions.filter(|(tcp, it)| it.phase.is_closing() && tcp.acked() < it.written);
        uncommitted.chain(behind.flat_map(|(tcp, replica)| {
            [replica.origin.tcp.reset_at(tcp.acked()), tcp.abort()].map(|reset| (reset, replica))
        }))
    }
}

fn likely_positions(replica: &Replica, journal: &Journal) -> Vec<u64> {
    let len = |slice: &Slice| u64::from(slice.end - slice.start);
    let mut ends = Vec::new();
    let mut end = replica.unacked_range().start;
    for slice in replica.unacked() {
        end += len(slice);
        ends.push(end);
    }
    ends.drain(..ends.len().saturating_sub(MOST_GUESSES));
    let later = journal.unapplied().filter_map(|(id, record)| match record {
        Record::Output { pieces, .. } if *id == replica.id => Some(pieces),
        _ => None,
    });
    for pieces in later.filter(|it| !it.is_empty()).take(MOST_GUESSES) {
        end += pieces.iter().map(len).sum::<u64>();
        ends.push(end);
    }
    // The journal keeps the last byte that was acknowledged. A peer that reads nothing has stopped there.
    ends.push(replica.unacked_range().start + 1);
    ends
}
