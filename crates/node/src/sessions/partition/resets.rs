//! Ending connections without a commit, as the last thing that a process does.
//!
//! A Cease is bytes of the stream, and so must wait for all copies (I2). A RST is not, and any copy
//! can send one. It counts only at the peer's exact position, which is nearly always the end of
//! something that we wrote.
//!
//! A node that is *apart* from the majority cannot know whether others still serve a session. It tries
//! only positions that their next KEEPALIVE is sure to leave behind.

use rib::Slice;
use tcp::Transmit;

use super::{Slots, streams};
use crate::sessions::journal::{Journal, Record};
use crate::sessions::passes::Passes;
use crate::sessions::session::Replica;

/// So many ends are tried before the last that is known to have committed, and so many after it.
const MOST_GUESSES: usize = 8;

impl Slots {
    /// Resets for every connection of which it has a copy, and whose end has not committed. Also
    /// for those of its own whose Cease waits behind what the peer has not taken.
    pub(crate) fn resets(&self, is_apart: bool) -> impl Iterator<Item = (Transmit, &Replica)> {
        let owned = self.owned.values().flat_map(move |owner| {
            // What it has not applied it has not sent, but a successor may come to write as much.
            let journal = (!is_apart).then_some(&owner.journal);
            let sessions = (&owner.sessions).into_iter();
            sessions.map(move |session| (&session.replica, journal))
        });
        let copied = self.copies.values().flat_map(|copy| {
            let replicas = (&copy.replicas).into_iter();
            replicas.map(|replica| (replica, Some(&copy.journal)))
        });
        let open = owned.chain(copied).filter(|(it, _)| !it.phase.is_closing());
        let uncommitted = open.flat_map(move |(replica, journal)| {
            let offsets = likely_positions(replica, journal, &self.passes, is_apart).into_iter();
            offsets.map(move |offset| (replica.origin.tcp.reset_at(offset), replica))
        });
        let sessions = self.sessions().map(|it| (&it.transport.tcp, &it.replica));
        let behind = sessions.filter(|(tcp, it)| it.phase.is_closing() && tcp.acked() < it.written);
        let all = uncommitted.chain(behind.flat_map(|(tcp, replica)| {
            [replica.origin.tcp.reset_at(tcp.acked()), tcp.abort()].map(|reset| (reset, replica))
        }));
        // Another cluster may have these sessions by now, at the very same positions.
        let cluster_mode = &self.view.map.cluster_mode;
        all.filter(|_| cluster_mode.speaks() && cluster_mode.pause().is_none())
    }
}

fn likely_positions(
    replica: &Replica,
    journal: Option<&Journal>,
    passes: &Passes,
    is_apart: bool,
) -> Vec<u64> {
    if is_apart && (replica.phase.agreement()).is_some_and(|it| it.hold_time == 0) {
        return Vec::new();
    }
    let len = |slice: &Slice| u64::from(slice.end - slice.start);
    let mut ends = vec![replica.written];
    let mut place = replica.written_to().filter(|_| journal.is_some());
    let records = journal.into_iter().flat_map(Journal::unapplied);
    for (_, record) in records.filter(|(id, _)| *id == replica.id) {
        match record {
            Record::Output { pieces, .. } if !pieces.is_empty() => {
                ends.push(ends[ends.len() - 1] + pieces.iter().map(len).sum::<u64>());
            }
            Record::Joined(at) => place = Some(*at),
            Record::Followed(next) => {
                let sent: u64 = streams::lengths(replica, (place, *next), passes).sum();
                ends.extend((sent > 0).then_some(ends[ends.len() - 1] + sent));
                place.iter_mut().for_each(|it| it.next = it.next.max(*next));
            }
            // A new owner has left with passes that may not have been sent.
            Record::Left(None) => place = None,
            // The others have not seen that Cease, and may be anywhere before its end.
            Record::Phase(phase) if is_apart && phase.is_closing() && ends.len() > 1 => {
                ends.pop();
            }
            _ => {}
        }
    }
    let mut end = ends[ends.len() - 1];
    ends.truncate(1 + MOST_GUESSES);
    // A member may be at any pass since its last record, as another standby can lag. That is a second's worth at most.
    for length in streams::lengths(replica, (place, u64::MAX), passes) {
        end += length;
        ends.push(end);
    }
    // A peer that reads nothing stays where it is, whoever serves it.
    if !is_apart {
        let mut end = replica.unacked_range().start;
        let earlier = Vec::from_iter(replica.unacked().map(|slice| {
            end += len(slice);
            end
        }));
        ends.extend(earlier.into_iter().rev().take(MOST_GUESSES).skip(1));
        // The journal keeps the last byte that was acknowledged.
        ends.push(replica.unacked_range().start + 1);
    }
    ends
}
