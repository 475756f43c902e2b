//! A slot's sessions in the order in which they began, found by peer or by id with no search.
//!
//! A range can put thousands of sessions into one slot, and each packet and record names one.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::{Deref, Index, IndexMut};
use std::time::Instant;

use rib::{AdjRibOut, SessionId};

use super::ready::Ready;
use super::summary::{Digests, Summary};
use crate::bus::earliest;
use crate::sessions::session::{Digest, Replica, Session};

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
    /// Those that the next step visits.
    ready: Ready,
    /// Those that the next tick visits. All that are ready are among them.
    awake: Ready,
    /// Those that have been awake since their digests were taken. All that are awake are among them.
    changed: Ready,
    /// When each that sleeps is to wake, and a time no later than all those.
    wakes_at: Vec<Option<Instant>>,
    first_wakes_at: Option<Instant>,
    digests: Digests,
    pub(super) summary: Summary,
}

impl<S: Named> Sessions<S> {
    pub(crate) fn push(&mut self, session: S) {
        let ((peer, id), serial) = (session.name(), self.serials.last().map_or(0, |it| it + 1));
        self.by_id.insert(id, serial);
        self.by_peer.insert((peer, serial));
        self.serials.push(serial);
        self.wake(self.list.len());
        self.wakes_at.push(None);
        self.list.push(session);
    }

    pub(crate) fn remove(&mut self, at: usize) -> S {
        let (peer, id) = self.list[at].name();
        self.by_id.remove(&id);
        self.by_peer.remove(&(peer, self.serials.remove(at)));
        self.wakes_at.remove(at);
        let session = self.list.remove(at);
        self.wake_all();
        self.forget_summary();
        session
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
        self.positions(peer).find(|&at| wanted(&self.list[at]))
    }

    pub(super) fn for_each_of(&mut self, peer: IpAddr, mut change: impl FnMut(&mut S)) {
        for at in Vec::from_iter(self.positions(peer)) {
            change(&mut self[at]);
        }
    }

    pub(super) fn wake_peer(&mut self, peer: IpAddr) {
        self.for_each_of(peer, |_| ());
    }

    fn positions(&self, peer: IpAddr) -> impl Iterator<Item = usize> {
        let serials = self.by_peer.range((peer, 0)..=(peer, u64::MAX));
        serials.flat_map(|(_, serial)| self.serials.binary_search(serial))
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
            awake: Ready::default(),
            changed: Ready::default(),
            wakes_at: Vec::new(),
            first_wakes_at: None,
            digests: Digests::default(),
            summary: Summary::default(),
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
        self.wake(at);
        &mut self.list[at]
    }
}

impl<S> Sessions<S> {
    pub(crate) fn iter_mut(&mut self) -> std::slice::IterMut<'_, S> {
        self.wake_all();
        self.list.iter_mut()
    }

    pub(super) fn pair_mut(&mut self, positions: [usize; 2]) -> Option<[&mut S; 2]> {
        positions.into_iter().for_each(|at| self.wake(at));
        self.list.get_disjoint_mut(positions).ok()
    }

    fn wake(&mut self, at: usize) {
        self.ready.insert(at);
        self.awake.insert(at);
        self.changed.insert(at);
    }

    pub(super) fn wake_all(&mut self) {
        self.ready.fill(self.list.len());
        self.awake.fill(self.list.len());
        self.changed.fill(self.list.len());
    }

    pub(super) fn wake_if(&mut self, is_due: impl Fn(&S) -> bool) {
        for at in 0..self.list.len() {
            if is_due(&self.list[at]) {
                self.wake(at);
            }
        }
    }

    /// Wakes those whose time has come, for a tick.
    pub(super) fn wake_due(&mut self, now: Instant) {
        if self.first_wakes_at.take_if(|it| *it <= now).is_some() {
            for (at, time) in self.wakes_at.iter_mut().enumerate() {
                if time.take_if(|it| *it <= now).is_some() {
                    self.awake.insert(at);
                    self.changed.insert(at);
                }
                self.first_wakes_at = earliest(self.first_wakes_at, *time);
            }
        }
    }

    pub(crate) fn awake(&self) -> impl Iterator<Item = &S> {
        self.awake.iter().map(|at| &self.list[at])
    }

    pub(super) fn changed(&self) -> impl Iterator<Item = &S> {
        self.changed.iter().map(|at| &self.list[at])
    }

    /// It makes none ready. The end of a tick does, unless they are idle.
    pub(crate) fn awake_mut(&mut self) -> impl Iterator<Item = &mut S> {
        self.awake.pick(&mut self.list)
    }

    pub(super) fn ready_awake(&mut self) {
        self.ready.clone_from(&self.awake);
    }

    /// Ends a tick. Each sleeps if `until` says how long, and is otherwise ready.
    pub(super) fn sleep_if(&mut self, mut until: impl FnMut(&mut S) -> Option<Option<Instant>>) {
        self.awake.retain(|at| {
            let time = (!self.ready.contains(at))
                .then(|| until(&mut self.list[at]))
                .flatten();
            self.wakes_at[at] = time.flatten();
            self.first_wakes_at = earliest(self.first_wakes_at, time.flatten());
            time.is_none()
        });
        self.ready_awake();
    }

    /// Forgets the summary if it no longer holds.
    pub(super) fn summarise(&mut self, digest: impl Fn(&S) -> (Digest, &AdjRibOut)) {
        let changed = self.changed.iter().map(|at| (at, digest(&self.list[at])));
        if self.digests.update(self.list.len(), changed) {
            self.summary = Summary::default();
        }
        self.changed.clone_from(&self.awake);
    }

    /// Whatever is summed up before the next [`Self::summarise`] is forgotten then too.
    pub(super) fn forget_summary(&mut self) {
        (self.summary, self.digests) = Default::default();
        self.changed.fill(self.list.len());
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
    /// One of those also sleeps if `until` says for how long at most. No earlier time to wake is put off.
    pub(super) fn visit(
        &mut self,
        mut is_at_rest: impl FnMut(&mut S) -> bool,
        mut until: impl FnMut(&mut S) -> Option<Option<Instant>>,
    ) -> bool {
        self.ready.retain(|at| {
            let is_at_rest = is_at_rest(&mut self.list[at]);
            if is_at_rest && let Some(time) = until(&mut self.list[at]) {
                self.awake.remove(at);
                self.wakes_at[at] = earliest(self.wakes_at[at], time);
                self.first_wakes_at = earliest(self.first_wakes_at, time);
            }
            !is_at_rest
        });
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
