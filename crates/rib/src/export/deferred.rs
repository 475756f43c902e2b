//! Withdrawals that wait for the withdraw barrier, while everything else goes out (I8).
//!
//! A decision may be hidden from a peer: by a community, by policy, by the rules of reflection, by its
//! length, or because it is the peer's own. Until that decision has passed the barrier, a path that the
//! peer would be sent may still be on its way. So the encoder does not write such a withdrawal, but puts
//! it on a list that comes with the chunk. Passes go on as if it had been sent.
//!
//! Each session keeps the lists that concern it, and `overdue` later sends or drops what is on them.
//! The lists do not move with a session. Its cursor says since when a withdrawal may be outstanding, so
//! after a takeover one pass withdraws all that has become hidden since then.

use std::{collections::VecDeque, net::IpAddr, sync::Arc};

use bgp::Route;
use ids::LogIndex;
use serde::{Deserialize, Serialize};

use crate::{family::TableFormat, limits::DEFERRED_BYTES};

/// Whom a withdrawal is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Addressee {
    AllBut(Option<IpAddr>),
    Only(IpAddr),
}

/// The withdrawals that one chunk has left out.
pub(super) struct List<F: TableFormat> {
    /// In order of their addressees.
    lines: Box<[(Addressee, Route<F>)]>,
    /// Each of those once. Every session of the group searches this.
    addressees: Box<[Addressee]>,
    /// The memory that it takes.
    bytes: usize,
    /// Each of their routes has changed after this index.
    pub(super) after: LogIndex,
    /// They are looked at once the barrier and the peer have both come this far.
    pub(super) due: LogIndex,
}

impl<F: TableFormat> List<F> {
    pub(super) fn new(
        mut lines: Vec<(Addressee, Route<F>)>,
        after: LogIndex,
        due: LogIndex,
    ) -> Option<Arc<List<F>>> {
        lines.sort_by_key(|&(addressee, _)| addressee);
        let lines: Box<[_]> = lines.into();
        let addressees = Box::from_iter(lines.chunk_by(|a, b| a.0 == b.0).map(|run| run[0].0));
        let heap_bytes: usize = lines
            .iter()
            .map(|(_, route)| F::heap_bytes(&route.key))
            .sum();
        let bytes =
            size_of::<Self>() + size_of_val(&*lines) + size_of_val(&*addressees) + heap_bytes;
        (!lines.is_empty()).then(|| {
            Arc::new(List {
                lines,
                addressees,
                bytes,
                after,
                due,
            })
        })
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn lines_of(&self, addressee: Addressee) -> &[(Addressee, Route<F>)] {
        let rest = &self.lines[self.lines.partition_point(|line| line.0 < addressee)..];
        &rest[..rest.partition_point(|line| line.0 == addressee)]
    }

    /// Those for the whole group, each of which may leave out one peer.
    pub(super) fn shared(&self) -> &[(Addressee, Route<F>)] {
        let is_shared = |line: &(Addressee, Route<F>)| matches!(line.0, Addressee::AllBut(_));
        &self.lines[..self.lines.partition_point(is_shared)]
    }

    fn concerns(&self, peer: IpAddr) -> bool {
        let includes = |it: &Addressee| matches!(*it, Addressee::AllBut(one) if one != Some(peer));
        self.addressees.iter().take(2).any(includes)
            || self
                .addressees
                .binary_search(&Addressee::Only(peer))
                .is_ok()
    }
}

/// What a cursor remembers of the withdrawals that its peer has not been sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Outstanding {
    /// Each of their routes has changed after this index.
    pub(super) after: LogIndex,
    /// None of them had a tombstone up to this one.
    pub(super) needs: LogIndex,
    /// Some can be dealt with once the barrier has come this far.
    pub(super) due: LogIndex,
    /// Announcements may be missing too, which the quarantine's release of this number has freed.
    pub(super) release: Option<u64>,
}

impl Outstanding {
    fn of<F: TableFormat>(list: &List<F>, needs: LogIndex) -> Outstanding {
        let (after, due) = (list.after, list.due);
        Outstanding {
            after,
            needs,
            due,
            release: None,
        }
    }

    pub(super) fn with(self, other: Option<Outstanding>) -> Outstanding {
        other.map_or(self, |other| Outstanding {
            after: self.after.min(other.after),
            needs: self.needs.min(other.needs),
            due: self.due.min(other.due),
            release: self.release.max(other.release),
        })
    }
}

/// One session's withdrawals that have been deferred. It goes with the session's cursor, and a default
/// one is right for any cursor.
#[derive(Default)]
pub(super) struct Deferred<F: TableFormat> {
    /// Each with the index that it [`needs`](Outstanding::needs).
    lists: VecDeque<(Arc<List<F>>, LogIndex)>,
    bytes: usize,
}

impl<F: TableFormat> Deferred<F> {
    pub(super) fn is_empty(&self) -> bool {
        self.lists.is_empty()
    }

    /// Takes a list that came with a chunk.
    pub(super) fn add(
        &mut self,
        list: &Arc<List<F>>,
        peer: IpAddr,
        needs: LogIndex,
        outstanding: &mut Option<Outstanding>,
    ) {
        if !list.concerns(peer) {
            return;
        }
        let has_all = outstanding.is_none() || !self.is_empty();
        *outstanding = Some(Outstanding::of(list, needs).with(*outstanding));
        if has_all && self.bytes + list.bytes() <= DEFERRED_BYTES {
            self.bytes += list.bytes();
            self.lists.push_back((Arc::clone(list), needs));
        } else {
            *self = Deferred::default();
        }
    }

    pub(super) fn first_due(&self, reached: LogIndex) -> Option<&Arc<List<F>>> {
        let first = self.lists.front().map(|(list, _)| list);
        first.filter(|list| list.due <= reached)
    }

    /// Replaces the first list by its `unread` lines, and puts those that are `waiting` at the end.
    pub(super) fn rotate(
        &mut self,
        unread: Option<Arc<List<F>>>,
        waiting: Option<Arc<List<F>>>,
    ) -> Option<Outstanding> {
        let (first, needs) = self.lists.pop_front()?;
        self.bytes -= first.bytes();
        self.bytes += unread
            .iter()
            .chain(&waiting)
            .map(|list| list.bytes())
            .sum::<usize>();
        if let Some(unread) = unread {
            self.lists.push_front((unread, needs));
        }
        self.lists.extend(waiting.map(|list| (list, needs)));
        let each = (self.lists.iter()).map(|(list, needs)| Outstanding::of(list, *needs));
        each.reduce(|all, one| all.with(Some(one)))
    }
}
