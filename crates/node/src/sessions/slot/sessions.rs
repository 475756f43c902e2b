//! A slot's sessions in the order in which they began, found by peer or by id with no search.
//!
//! A range can put thousands of sessions into one slot, and each packet and record names one.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::{Deref, Index, IndexMut};

use rib::SessionId;

use super::ready::Ready;
use crate::sessions::session::{Replica, Session};

/// A session on its owner, or on a copy.
pub(crate) trait Named {
    fn name(&self) -> (IpAddr, SessionId);
}

impl Named for Replica {
    fn name(&self) -> (IpAddr, SessionId) {
        (self.peer(), self.id)
    }
}

impl Named for Session {
    fn name(&self) -> (IpAddr, SessionId) {
        self.replica.name()
    }
}

pub(crate) struct Sessions<S> {
    list: Vec<S>,
    /// The serial number of each, which unlike its position never changes. They rise.
    serials: Vec<u64>,
    by_id: BTreeMap<SessionId, u64>,
    by_peer: BTreeSet<(IpAddr, u64)>,
    ready: Ready,
}

impl<S: Named> Sessions<S> {
    pub(crate) fn push(&mut self, session: S) {
        let ((peer, id), serial) = (session.name(), self.serials.last().map_or(0, |it| it + 1));
        self.by_id.insert(id, serial);
        self.by_peer.insert((peer, serial));
        self.serials.push(serial);
        self.ready.insert(self.list.len());
        self.list.push(session);
    }

    pub(crate) fn remove(&mut self, at: usize) -> S {
        let (peer, id) = self.list[at].name();
        self.by_id.remove(&id);
        self.by_peer.remove(&(peer, self.serials.remove(at)));
        self.ready.fill(self.list.len() - 1);
        self.list.remove(at)
    }

    pub(crate) fn take(&mut self, id: SessionId) -> Option<S> {
        Some(self.remove(self.position(id)?))
    }

    pub(crate) fn by_id(&mut self, id: SessionId) -> Option<&mut S> {
        let at = self.position(id)?;
        Some(&mut self[at])
    }

    pub(crate) fn position(&self, id: SessionId) -> Option<usize> {
        self.serials.binary_search(self.by_id.get(&id)?).ok()
    }

    /// The position of the oldest session of `peer` that is `wanted`.
    pub(crate) fn find(&self, peer: IpAddr, wanted: impl Fn(&S) -> bool) -> Option<usize> {
        let serials = self.by_peer.range((peer, 0)..=(peer, u64::MAX));
        let mut positions = serials.flat_map(|(_, serial)| self.serials.binary_search(serial));
        positions.find(|&at| wanted(&self.list[at]))
    }
}

impl<S> Default for Sessions<S> {
    fn default() -> Self {
        Sessions {
            list: Vec::new(),
            serials: Vec::new(),
            by_id: BTreeMap::new(),
            by_peer: BTreeSet::new(),
            ready: Ready::default(),
        }
    }
}

impl<S> Deref for Sessions<S> {
    type Target = [S];

    fn deref(&self) -> &[S] {
        &self.list
    }
}

impl<S> Index<usize> for Sessions<S> {
    type Output = S;

    fn index(&self, at: usize) -> &S {
        &self.list[at]
    }
}

impl<S> IndexMut<usize> for Sessions<S> {
    fn index_mut(&mut self, at: usize) -> &mut S {
        self.ready.insert(at);
        &mut self.list[at]
    }
}

impl<S> Sessions<S> {
    pub(crate) fn iter_mut(&mut self) -> std::slice::IterMut<'_, S> {
        self.wake_all();
        self.list.iter_mut()
    }

    pub(super) fn pair_mut(&mut self, positions: [usize; 2]) -> Option<[&mut S; 2]> {
        positions.into_iter().for_each(|at| self.ready.insert(at));
        self.list.get_disjoint_mut(positions).ok()
    }

    pub(super) fn wake_all(&mut self) {
        self.ready.fill(self.list.len());
    }

    pub(super) fn wake_if(&mut self, is_due: impl Fn(&S) -> bool) {
        let due = (0..).zip(&self.list).filter(|(_, it)| is_due(it));
        due.for_each(|(at, _)| self.ready.insert(at));
    }

    pub(super) fn are_all_ready(&self) -> bool {
        self.ready.count() == self.list.len()
    }

    /// The position of the first that is ready, from `at` on.
    pub(super) fn next_ready(&self, at: usize) -> Option<usize> {
        self.ready.next(at)
    }

    pub(super) fn ready(&self) -> impl Iterator<Item = &S> {
        self.ready.iter().map(|at| &self.list[at])
    }

    pub(super) fn ready_mut(&mut self) -> impl Iterator<Item = &mut S> {
        self.ready.pick(&mut self.list)
    }

    /// Visits those that are ready. Returns whether all were found at rest, and so no longer are.
    pub(super) fn visit(&mut self, mut is_at_rest: impl FnMut(&mut S) -> bool) -> bool {
        self.ready.retain(|at| !is_at_rest(&mut self.list[at]));
        self.ready.next(0).is_none()
    }
}

impl<S: Named> FromIterator<S> for Sessions<S> {
    fn from_iter<I: IntoIterator<Item = S>>(all: I) -> Self {
        let mut sessions = Sessions::default();
        all.into_iter().for_each(|session| sessions.push(session));
        sessions
    }
}

impl<S> IntoIterator for Sessions<S> {
    type Item = S;
    type IntoIter = std::vec::IntoIter<S>;

    fn into_iter(self) -> Self::IntoIter {
        self.list.into_iter()
    }
}

impl<'a, S> IntoIterator for &'a Sessions<S> {
    type Item = &'a S;
    type IntoIter = std::slice::Iter<'a, S>;

    fn into_iter(self) -> Self::IntoIter {
        self.list.iter()
    }
}

impl<'a, S> IntoIterator for &'a mut Sessions<S> {
    type Item = &'a mut S;
    type IntoIter = std::slice::IterMut<'a, S>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter_mut()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    impl Named for u64 {
        fn name(&self) -> (IpAddr, SessionId) {
            (peer(self / 4), SessionId(*self))
        }
    }

    fn peer(number: u64) -> IpAddr {
        std::net::Ipv4Addr::from_bits(number as u32).into()
    }

    #[test]
    fn only_a_peers_own_sessions_are_looked_at_and_the_oldest_first() {
        let mut sessions: Sessions<u64> = (0..10_000).rev().collect();
        for id in [0, 9_999, 402] {
            assert_eq!(sessions.take(SessionId(id)), Some(id));
            assert_eq!(sessions.position(SessionId(id)), None);
        }
        sessions.push(402);
        let looked_at = Cell::new(0);
        let is_even = |id: &u64| {
            looked_at.set(looked_at.get() + 1);
            id.is_multiple_of(2)
        };
        let at = sessions.find(peer(100), is_even).unwrap();
        assert_eq!((sessions[at], looked_at.get()), (400, 3));
        assert_eq!(sessions.position(SessionId(402)), Some(sessions.len() - 1));
    }
}
