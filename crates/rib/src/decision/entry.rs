//! One route of a shard: its paths, and what was last proposed for it.

use std::{hash::Hasher, num::NonZeroU64};

use bgp::Payload;
use siphasher::sip::SipHasher13;

use super::{
    confirmation::{Confirmations, Stamp},
    dirty_queue::DirtyQueue,
    paths::{Candidate, Paths, SourceId, Tally, enough_next_hops},
    store::Store,
};
use crate::{
    Decision, PolicyVersion, family::TableFormat, route_history::Causes, selection::Choice,
};

#[derive(Clone, Default)]
pub(super) struct Entry<F: TableFormat> {
    pub(super) paths: Paths<F::Payload>,
    pub(super) proposed: Option<Fingerprint>,
    /// What its last decision and the fallbacks of that weigh in the Loc-RIB, by [`weight_of`]. The oldest counts as one.
    pub(super) levels: u8,
    pub(super) marks: Marks,
    /// It has changed, and stays at least until it has been decided.
    pub(super) queued: bool,
    /// It lacks the path of a session that is newer than the shard's rules, so no peer may lose it.
    pub(super) is_lacking: bool,
    pub(super) stamp: Stamp,
}

// A VPN route with one path takes nothing else.
const _: () = assert!(size_of::<Entry<bgp::Opaque>>() <= 56);

/// Whether an entry is shallow, and why it is to be decided again. It has only one byte for both.
#[derive(Clone, Copy, Default)]
pub(super) struct Marks(u8);

impl Marks {
    const SHALLOW: u8 = 1 << Causes::BITS;

    /// What was last proposed may not be what the shard's version decides. It may lack a location, or some paths.
    #[inline]
    pub(super) fn is_shallow(self) -> bool {
        self.0 & Marks::SHALLOW != 0
    }

    /// Returns whether it was.
    #[inline]
    pub(super) fn set_shallow(&mut self, is_shallow: bool) -> bool {
        let was_shallow = self.is_shallow();
        self.0 = self.0 & !Marks::SHALLOW | (Marks::SHALLOW * u8::from(is_shallow));
        was_shallow
    }

    #[inline]
    pub(super) fn add_cause(&mut self, cause: Causes) {
        self.0 |= cause.bits();
    }

    /// Those since the last call. If the shard's last review was for a new version, that accounts for a route
    /// which is shallow, or has had no input.
    #[inline]
    pub(super) fn take_causes(&mut self, is_new_version: bool) -> Causes {
        if is_new_version && (self.is_shallow() || self.0 == 0) {
            self.add_cause(Causes::CONFIGURATION);
        }
        let causes = Causes::from_bits(self.0.into());
        self.0 &= Marks::SHALLOW;
        causes
    }
}

/// What says which of a route's paths count: its shard's version, and how many paths that chooses.
pub(super) type Scope = (PolicyVersion, usize);

/// The hash of a decision and its payload, so that the shard need not keep those.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Fingerprint(NonZeroU64);

impl Fingerprint {
    #[inline]
    pub(super) fn of<P: Payload>(Choice { decision, payload }: Choice<'_, P>) -> Self {
        let mut hash = decision.hash();
        if payload != P::WITHDRAWN {
            // No peer knows the decision's hash, so it serves as the key.
            let mut hasher = SipHasher13::new_with_keys(hash, 0);
            payload.hash(&mut hasher);
            hash = hasher.finish();
        }
        Fingerprint(NonZeroU64::new(hash).unwrap_or(NonZeroU64::MIN))
    }
}

/// One for an ordinary decision, and more for a large one, so that fallbacks are bounded in bytes too.
#[inline]
pub(super) fn weight_of(decision: Decision<'_>) -> u8 {
    u8::try_from(1 + decision.bytes().len() / 4096).unwrap_or(u8::MAX)
}

impl<F: TableFormat> Entry<F> {
    /// Whether a path loses to `depth` others with distinct next hops before MED is
    /// compared. Only then is it sure that its coming or going changes nothing.
    #[inline]
    pub(super) fn outranks(
        &self,
        path: &Candidate<F::Payload>,
        depth: usize,
        store: &Store,
    ) -> bool {
        let may_be_better = |it: &&Candidate<_>| {
            it.merit < path.merit || it.merit == path.merit && it.merit.is_cut()
        };
        let better = (self.paths.iter().take_while(may_be_better))
            .filter(|it| store.compare(it, path).is_lt());
        // The better ones of a membership may be hidden from a group that is then sent this one.
        !path.merit.is_of_membership() && enough_next_hops(better, depth).is_some()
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
        if self.marks.is_shallow() && is_new_version {
            self.stamp.renew(true, dirty_queue);
        }
        self.marks.set_shallow(false).into()
    }

    #[inline]
    pub(super) fn is_needed(&self) -> bool {
        !self.paths.is_empty() || self.proposed.is_some() || self.queued || self.is_lacking
    }

    /// Whether a path has died that is not outranked.
    #[inline]
    pub(super) fn has_dead(&self, store: &Store, (version, depth): Scope) -> bool {
        let best_dead = (store.over(&self.paths, version)).min_by(|a, b| store.compare(a, b));
        best_dead.is_some_and(|it| !self.outranks(it, depth.max(1), store))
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
        (store, scope, tally): (&mut Store, Scope, &mut Tally),
        confirmations: &mut Confirmations<F>,
        dirty_queue: &mut DirtyQueue<F>,
    ) -> bool {
        if store.over(&self.paths, scope.0).next().is_none() {
            return false;
        }
        let counts = self.has_dead(store, scope);
        store.drop_ended((&mut self.paths, tally), scope.0);
        if counts {
            self.marks.add_cause(Causes::SESSION_END);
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
