//! The filters of route targets under which a peer holds its ranges (RFC 4684).
//!
//! A view names a filter, as it names export rules. So a new filter is a difference like any other, and commits
//! with the bytes that it causes, range by range.

use std::sync::Arc;

use bgp::{Families, Family};
use serde::{Deserialize, Serialize};

use super::adj_rib_out::AdjRibOut;
use crate::TargetFilter;

/// A peer that changes its memberships faster than it reads has its changes merged beyond so many filters.
const MOST_FILTERS: usize = 4;

/// Numbers a session's filters from one.
pub(super) type FilterId = u8;
pub(super) const NO_FILTER: FilterId = 0;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Filters {
    all: [Option<TargetFilter>; MOST_FILTERS],
    /// That of the present view.
    wanted: FilterId,
    /// The peer has yet to send all its first memberships, so its tables are not whole.
    is_awaited: bool,
}

/// The filters on both sides of a step.
pub(super) struct Filtering {
    /// None if it stays the same.
    pub(super) before: Option<TargetFilter>,
    pub(super) after: TargetFilter,
    /// An unchanged route needs a message only if it has one of these targets.
    pub(super) touched: TargetFilter,
    /// The peer holds nothing.
    pub(super) is_first: bool,
}

impl Filtering {
    #[inline]
    pub(super) fn steady(filter: &TargetFilter, is_first: bool) -> Filtering {
        Filtering {
            before: None,
            after: filter.clone(),
            touched: filter.clone(),
            is_first,
        }
    }

    /// If that `is_all` that changes, the targets that both have are left alone.
    pub(super) fn between(both: [Option<&TargetFilter>; 2], is_all: bool) -> Filtering {
        let [before, after] = both.map(|it| it.cloned().unwrap_or_else(TargetFilter::everything));
        Filtering {
            touched: match is_all {
                true => before.toggled(&after),
                false => before.union(&after),
            },
            before: Some(before),
            after,
            is_first: false,
        }
    }

    pub(super) fn bytes(&self) -> usize {
        self.before().bytes() + self.after.bytes()
    }

    pub(super) fn before(&self) -> &TargetFilter {
        self.before.as_ref().unwrap_or(&self.after)
    }

    pub(super) fn fingerprint(&self) -> u64 {
        (self.before().fingerprint().rotate_left(1)).wrapping_add(self.after.fingerprint())
    }
}

impl Filters {
    /// Those of a session without the family.
    pub(super) const NONE: &Filters = &Filters {
        all: [const { None }; MOST_FILTERS],
        wanted: NO_FILTER,
        is_awaited: false,
    };

    #[inline]
    pub(super) fn get(&self, id: FilterId) -> Option<&TargetFilter> {
        self.all[usize::from(id.checked_sub(1)?)].as_ref()
    }

    pub(super) fn are_all_taken(&self) -> bool {
        self.all.iter().all(Option::is_some)
    }

    #[inline]
    pub(super) fn wanted_in(&self, family: Family) -> FilterId {
        match self.wanted != NO_FILTER && family.is_constrained() {
            true => self.wanted,
            false => NO_FILTER,
        }
    }

    /// RFC 4684 section 6. An early End-of-RIB would cost a restarting peer the routes that it has yet to ask for.
    #[inline]
    pub(super) fn delay_end_of_rib(&self, family: Family) -> bool {
        self.is_awaited && family.is_constrained()
    }

    /// Each filter as its difference from a like one of `old`, or the reverse. A record is so as long as the change.
    pub(super) fn toggled(&self, old: &Filters) -> Filters {
        let toggle = |n: usize| {
            let (filter, like) = (
                self.all[n].as_ref()?,
                old.all[n].as_ref().or(old.get(old.wanted)),
            );
            Some(like.map_or_else(|| filter.clone(), |it| filter.toggled(it)))
        };
        Filters {
            all: std::array::from_fn(toggle),
            ..*self
        }
    }
}

impl AdjRibOut {
    /// Begins a session that has agreed on RT-constrain. It is sent no route that needs a membership, and no
    /// End-of-RIB for those, until [`AdjRibOut::set_filter`] says otherwise.
    pub fn await_memberships(&mut self, families: Families) {
        families.iter().for_each(|it| _ = self.of_mut(it));
        self.set_filter(TargetFilter::nothing(), false);
        self.filters_mut().is_awaited = true;
    }

    /// Whether it still waits for the peer's first memberships to be complete.
    pub fn awaits_memberships(&self) -> bool {
        self.filters().is_awaited
    }

    /// Whether the peer has asked for a refresh in a family that its memberships apply to.
    pub fn wants_vpn_refresh(&self) -> bool {
        (self.tables.iter()).any(|it| it.wants_refresh && it.family.is_constrained())
    }

    /// False while the peer holds ranges under too many filters. A further one must wait until it has read on.
    pub fn has_room_for_filter(&self) -> bool {
        self.free_filter().is_some()
    }

    /// Gives the present view a filter, for which there must be room. If it `is_complete`, the wait is over.
    pub fn set_filter(&mut self, filter: TargetFilter, is_complete: bool) {
        let known = ids().find(|&id| self.filters().get(id) == Some(&filter));
        let id = (known.or(self.free_filter())).expect("the caller has asked for room");
        let filters = self.filters_mut();
        filters.is_awaited &= !is_complete;
        filters.wanted = if filter.is_everything() {
            NO_FILTER
        } else {
            id
        };
        if known.is_none() {
            filters.all[usize::from(id - 1)] = Some(filter);
        }
        self.drop_unused_filters();
    }

    /// The filter that the peer's routes are brought under, if it has one.
    pub fn filter(&self) -> Option<&TargetFilter> {
        self.filters().get(self.filters().wanted)
    }

    /// Whether it has a filter, or still holds routes under one.
    #[inline]
    pub fn is_filtered(&self) -> bool {
        self.filters().all.iter().any(Option::is_some)
    }

    /// Whether it holds routes under another filter than the present one.
    pub fn is_changing_filter(&self) -> bool {
        self.tables.iter().any(|table| {
            let wanted = self.filters().wanted_in(table.family);
            (table.ranges.views()).any(|it| !it.is_empty() && it.filter != wanted)
        })
    }

    /// The memory that its filters take.
    pub fn filter_bytes(&self) -> usize {
        (self.filters().all.iter().flatten().map(TargetFilter::bytes)).sum()
    }

    #[inline]
    pub(super) fn filters(&self) -> &Filters {
        self.filters.as_deref().unwrap_or(Filters::NONE)
    }

    #[inline]
    pub(super) fn drop_unused_filters(&mut self) {
        for id in ids() {
            let filters = self.filters();
            if filters.get(id).is_some() && id != filters.wanted && !self.names_filter(id) {
                self.filters_mut().all[usize::from(id - 1)] = None;
            }
        }
    }

    fn filters_mut(&mut self) -> &mut Filters {
        Arc::make_mut(self.filters.get_or_insert_default())
    }

    fn free_filter(&self) -> Option<FilterId> {
        ids().find(|&id| !self.names_filter(id))
    }

    fn names_filter(&self, id: FilterId) -> bool {
        self.views().any(|it| it.filter == id)
    }
}

fn ids() -> impl Iterator<Item = FilterId> {
    1..=MOST_FILTERS as FilterId
}
