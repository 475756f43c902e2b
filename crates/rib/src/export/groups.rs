//! The update groups that an exporter has met, and which of them are about to take the same step.

use std::sync::Arc;

use foldhash::fast::FixedState;
use guard::Bug;
use hashbrown::{HashMap, HashSet};
use ids::LogIndex;

use super::{
    adj_rib_out::View, cache::Name, milestones::Stride, row_limit::RowLimit, sieve::Sieve,
    slivers::Sliver, update_group::UpdateGroup,
};
use crate::{Position, Span, limits::IDLE_TRIMS};

/// A second, in which a slow reader asks about twice.
const STRIDING_TRIMS: u8 = 4;

/// Whether encoding for a group has failed whatever the route.
pub(super) enum Health {
    Sound,
    /// It has, in an encoder that it shared with other groups.
    Suspect,
    Failing(Bug),
}

pub(super) struct GroupState {
    pub(super) group: Arc<UpdateGroup>,
    pub(super) health: Health,
    /// The index from which its last step was encoded, and where that ends.
    pub(super) frontier: (LogIndex, Position),
    /// Whether one of its steps has been too long since the last trim, and between the last two.
    pub(super) was_cut: [bool; 2],
    /// For the steps that it takes alone, and for those that it shares.
    pub(super) row_limits: [RowLimit; 2],
    pub(super) sliver: Option<Sliver>,
    /// For how many more trims its slow readers are expected to take each kind of [`Stride`].
    strides: [u8; 3],
    idle_trims: u64,
}

/// A range that some peer of a group is about to be served from.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Expected {
    fingerprint: u64,
    company: u64,
    span: Span,
    from: LogIndex,
    is_stale: bool,
}

#[derive(Default)]
pub(super) struct Groups {
    /// By fingerprint.
    states: HashMap<u64, GroupState, FixedState>,
    expected: HashSet<Expected, FixedState>,
    /// It has the groups of `states`.
    pub(super) sieve: Sieve,
}

impl Groups {
    /// Makes a group known, or keeps it so.
    #[inline]
    pub(super) fn meet(&mut self, group: &Arc<UpdateGroup>) -> &mut GroupState {
        let state = (self.states.entry(group.fingerprint())).or_insert_with(|| {
            self.sieve.add(group);
            GroupState {
                group: Arc::clone(group),
                health: Health::Sound,
                frontier: Default::default(),
                was_cut: [false; 2],
                row_limits: Default::default(),
                sliver: None,
                strides: [0; 3],
                idle_trims: 0,
            }
        });
        if !Arc::ptr_eq(&state.group, group) {
            state.group = Arc::clone(group);
        }
        state.idle_trims = 0;
        state
    }

    pub(super) fn find(&mut self, fingerprint: u64) -> Option<Arc<UpdateGroup>> {
        let state = self.states.get_mut(&fingerprint)?;
        state.idle_trims = 0;
        Some(Arc::clone(&state.group))
    }

    /// One of [`GroupState::row_limits`].
    #[inline]
    pub(super) fn row_limit(&self, group: &UpdateGroup, kind: usize) -> RowLimit {
        let state = self.states.get(&group.fingerprint());
        state.map_or_else(RowLimit::default, |it| it.row_limits[kind])
    }

    /// Notes that a peer of this group is about to pull, and has this range.
    #[inline]
    pub(super) fn expect(&mut self, group: &Arc<UpdateGroup>, span: Span, view: View) {
        let expected = Expected {
            fingerprint: group.fingerprint(),
            company: group.company(),
            span,
            from: view.index,
            is_stale: view.is_stale,
        };
        let keeps_rules = view.is_empty() || view.rules.fingerprint == expected.fingerprint;
        if keeps_rules && self.expected.insert(expected) {
            self.meet(group);
        }
    }

    pub(super) fn expect_nothing(&mut self) {
        self.expected.clear();
    }

    /// The other groups of its company that will ask for this step of `group` in a moment: they
    /// have set out from the same place, or have had all before it encoded.
    pub(super) fn companions(&self, group: &UpdateGroup, name: &Name) -> Vec<Arc<UpdateGroup>> {
        let is_sound = |state: &&GroupState| matches!(state.health, Health::Sound);
        let alike = self.expected.iter().filter(|it| {
            (it.company, it.from, it.is_stale) == (group.company(), name.from, name.is_stale)
                && it.span.within(name.span) == Some(name.span)
        });
        let own = alike.clone().filter(|it| it.fingerprint == name.after);
        let start = own.map(|it| it.span.start).max();
        let mut others = Vec::from_iter(alike.filter_map(|it| {
            let state = self.states.get(&it.fingerprint).filter(is_sound)?;
            let is_there =
                Some(it.span.start) == start || state.frontier == (name.from, name.span.start);
            (is_there && it.fingerprint != name.after).then(|| Arc::clone(&state.group))
        }));
        others.sort_unstable_by_key(|it| it.fingerprint());
        others.dedup_by_key(|it| it.fingerprint());
        let may_share = self.states.get(&name.after).is_some_and(|it| is_sound(&it));
        others.retain(|it| may_share && it.family() == name.family);
        others
    }

    /// All others that sessions have, and that could take a step with a group.
    pub(super) fn whole_company(&self, group: &UpdateGroup) -> Vec<Arc<UpdateGroup>> {
        let is_sound = |state: &&GroupState| matches!(state.health, Health::Sound);
        let own = self.states.get(&group.fingerprint()).filter(is_sound);
        let all = own
            .iter()
            .flat_map(|_| self.states.values())
            .filter(is_sound)
            .map(|it| &it.group);
        let others = all.filter(|it| {
            it.company() == group.company()
                && it.fingerprint() != group.fingerprint()
                && Arc::strong_count(it) > 1
        });
        others.cloned().collect()
    }

    /// Notes that a slow reader of a group takes a stride.
    pub(super) fn note_stride(&mut self, group: &Arc<UpdateGroup>, stride: Stride) {
        self.meet(group).strides[stride as usize] = STRIDING_TRIMS;
    }

    /// The others of a group's company whose slow readers have lately taken such strides, and so will ask for the same.
    pub(super) fn striding(&self, group: &UpdateGroup, stride: Stride) -> Vec<Arc<UpdateGroup>> {
        let mut others = self.whole_company(group);
        others.retain(|it| self.states[&it.fingerprint()].strides[stride as usize] > 0);
        others
    }

    /// Forgets those that no session has, and that have not been asked for lately.
    pub(super) fn trim(&mut self) {
        self.states.retain(|_, state| {
            (state.idle_trims, state.was_cut) = (state.idle_trims + 1, [false, state.was_cut[0]]);
            state.strides = state.strides.map(|left| left.saturating_sub(1));
            state.row_limits[1].trim();
            let stays = state.idle_trims <= IDLE_TRIMS || Arc::strong_count(&state.group) > 1;
            if !stays {
                self.sieve.remove(&state.group);
            }
            stays
        });
    }

    /// How many groups sessions have, in the family that has the most.
    pub(super) fn count<'a>(all: impl Iterator<Item = &'a Groups>) -> usize {
        let mut known = Vec::from_iter(all.flat_map(|it| it.states.values()).map(|it| &it.group));
        known.sort_unstable_by_key(|it| (it.family(), it.fingerprint(), Arc::as_ptr(it)));
        let copies = known.chunk_by(|a, b| Arc::ptr_eq(a, b));
        let used = copies.filter(|it| Arc::strong_count(it[0]) > it.len());
        let mut used = Vec::from_iter(used.map(|it| (it[0].family(), it[0].fingerprint())));
        used.dedup();
        let counts = used.chunk_by(|a, b| a.0 == b.0).map(<[_]>::len);
        counts.max().unwrap_or(0)
    }
}
