//! One route of a shard: its paths, and what was last proposed for it.

use std::num::NonZeroU64;

use bgp::Payload;

use super::{
    confirmation::{Confirmations, Stamp},
    dirty_queue::DirtyQueue,
    store::{Candidate, SourceId, Store},
};
use crate::{Decision, PolicyVersion, best::Merit, family::TableFormat, selection::Choice};

#[derive(Clone, Default)]
pub(super) struct Entry<F: TableFormat> {
    pub(super) paths: Vec<Candidate<F::Payload>>,
    pub(super) proposed: Option<Fingerprint<F::Payload>>,
    /// What its last decision and the fallbacks of that weigh in the Loc-RIB, by [`weight_of`]. The oldest counts as one.
    pub(super) levels: u8,
    /// What was last proposed may not be what the shard's version decides. It may lack a location, or some paths.
    pub(super) is_shallow: bool,
    /// It has changed, and stays at least until it has been decided.
    pub(super) queued: bool,
    /// It lacks the path of a session that is newer than the shard's rules, so no peer may lose it.
    pub(super) is_lacking: bool,
    pub(super) stamp: Stamp,
}

/// What says which of a route's paths count: its shard's version, and how many paths that chooses.
pub(super) type Scope = (PolicyVersion, usize);

/// The hash of a decision, so that the shard need not keep the decision itself.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Fingerprint<P>(pub(super) NonZeroU64, pub(super) P);

impl<P: Payload> Fingerprint<P> {
    #[inline]
    pub(super) fn of(Choice { decision, payload }: Choice<'_, P>) -> Self {
        Fingerprint(
            NonZeroU64::new(decision.hash()).unwrap_or(NonZeroU64::MIN),
            payload,
        )
    }
}

/// One for an ordinary decision, and more for a large one, so that fallbacks are bounded in bytes too.
#[inline]
pub(super) fn weight_of(decision: Decision<'_>) -> u8 {
    u8::try_from(1 + decision.bytes().len() / 4096).unwrap_or(u8::MAX)
}

impl<F: TableFormat> Entry<F> {
    #[inline]
    pub(super) fn offset_of(&self, source: SourceId, path_id: u32) -> Option<usize> {
        self.paths
            .iter()
            .position(|path| (path.source, path.path_id) == (source, path_id))
    }

    /// Whether a path of this merit loses to `depth` others with distinct next hops before MED is
    /// compared. Only then is it sure that its coming or going changes nothing.
    #[inline]
    pub(super) fn outranks(&self, merit: Merit, depth: usize, store: &Store) -> bool {
        let mut better = self.paths.iter().filter(|path| path.merit < merit);
        match depth {
            // The better ones may be hidden from a group that is then sent this one.
            _ if merit.is_of_membership() => false,
            1 => better.next().is_some(),
            _ => crate::best::enough_exits(better.map(|it| store.next_hop(it)), depth).is_some(),
        }
    }

    /// Notes a decision as the last.
    #[inline]
    pub(super) fn propose(&mut self, choice: Choice<'_, F::Payload>) {
        self.proposed = Some(Fingerprint::of(choice));
    }

    /// What was last proposed is what the shard's version decides. If that is new, it may hide the
    /// decision from a peer, so only a later barrier proves it. Returns 1 if it was shallow.
    #[inline]
    pub(super) fn deepen(&mut self, is_new_version: bool, dirty_queue: &DirtyQueue<F>) -> usize {
        if self.is_shallow && is_new_version {
            self.stamp.renew(true, dirty_queue);
        }
        std::mem::take(&mut self.is_shallow).into()
    }

    #[inline]
    pub(super) fn is_needed(&self) -> bool {
        !self.paths.is_empty() || self.proposed.is_some() || self.queued || self.is_lacking
    }

    /// Whether a path has died that is not outranked.
    #[inline]
    pub(super) fn has_dead(&self, store: &Store, (version, depth): Scope) -> bool {
        let dead = self.paths.iter().filter(|it| store.is_over(it, version));
        (dead.map(|it| it.merit).min()).is_some_and(|it| !self.outranks(it, depth.max(1), store))
    }

    /// Whether what was last proposed is the decision of all its paths, as far as it knows.
    #[inline]
    pub(super) fn is_current(&self, store: &Store, scope: Scope) -> bool {
        !(self.queued || self.is_lacking || self.paths.is_empty() || self.has_dead(store, scope))
    }

    /// Call it before a path of `source` comes, changes or goes, unless that is outranked.
    #[inline]
    pub(super) fn note_input(
        &mut self,
        (key, source): (&F::Key, SourceId),
        (store, scope): (&Store, Scope),
        confirmations: &mut Confirmations<F>,
        dirty_queue: &mut DirtyQueue<F>,
    ) {
        let mut stamp = self.stamp;
        let is_current = || self.is_current(store, scope);
        confirmations.note_input(key, &mut stamp, is_current, dirty_queue);
        confirmations.blame(key, stamp, || store.source(source).address, dirty_queue);
        self.stamp = stamp;
    }

    /// Drops the paths that have died, and says whether any of them counts as input. Nobody knows when they did.
    #[inline]
    pub(super) fn drop_dead(
        &mut self,
        key: &F::Key,
        (store, scope, path_count): (&mut Store, Scope, &mut usize),
        confirmations: &mut Confirmations<F>,
        dirty_queue: &mut DirtyQueue<F>,
    ) -> bool {
        if !self.paths.iter().any(|it| store.is_over(it, scope.0)) {
            return false;
        }
        let counts = self.has_dead(store, scope);
        *path_count -= self.paths.len();
        store.drop_ended(&mut self.paths, scope.0);
        *path_count += self.paths.len();
        if counts {
            confirmations.note_input(key, &mut self.stamp, || false, dirty_queue);
        }
        counts
    }

    #[inline]
    pub(super) fn queue(&mut self, key: &F::Key, dirty_queue: &mut DirtyQueue<F>) {
        if !std::mem::replace(&mut self.queued, true) {
            dirty_queue.changed.push_back(key.clone());
        }
    }
}
