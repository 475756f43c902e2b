//! When a read of a node's table proves that a route is gone.
//!
//! A route that a dump has is real, but one that it lacks need not be gone. Linux skips living IPv6 routes
//! if the table changes during the dump, and a daemon installs and deletes its routes one by one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bgp::Prefix;

use super::KernelRoutes;

/// A daemon may pause in the middle of more routes than these.
pub(super) const FEW_ROUTES: usize = 100;
/// A table has stopped shrinking or growing after so many reads.
pub(super) const CALM_READS: u32 = 8;

/// The recent reads of one node's table. A new writer begins without any, and so only waits longer.
pub(super) struct Reads {
    pub(super) last: KernelRoutes,
    /// The one before had the same prefixes.
    is_repeated: bool,
    /// Those of the last `CALM_READS` reads. A table whose size stays in their range is flapping.
    sizes: VecDeque<usize>,
    /// How many reads have followed the last that took that range to over `FEW_ROUTES`, or further.
    calm: u32,
    /// The prefixes that have just left, each with the reads that have followed that and any large shrinking.
    /// Growth says nothing for them, as they are not waiting to be installed.
    missed: BTreeMap<Prefix, u32>,
}

impl Reads {
    pub(super) fn new(routes: KernelRoutes) -> Reads {
        Reads {
            sizes: [routes.len()].into(),
            last: routes,
            is_repeated: false,
            calm: 0,
            missed: BTreeMap::new(),
        }
    }

    pub(super) fn add(&mut self, routes: KernelRoutes) {
        let size = routes.len();
        let is_far = (self.sizes.iter()).any(|earlier| earlier.abs_diff(size) > FEW_ROUTES);
        let is_shrinking = is_far && self.sizes.iter().all(|&earlier| size < earlier);
        let is_growing = is_far && self.sizes.iter().all(|&earlier| size > earlier);
        self.sizes.push_front(size);
        self.sizes.truncate(CALM_READS as usize);
        self.calm = match is_shrinking || is_growing {
            true => 0,
            false => CALM_READS.min(self.calm + 1),
        };
        self.missed.retain(|prefix, reads| {
            *reads = if is_shrinking { 0 } else { *reads + 1 };
            *reads <= CALM_READS && !routes.contains_key(prefix)
        });
        self.is_repeated = routes.keys().eq(self.last.keys());
        if !self.is_repeated {
            let gone = self.last.keys().filter(|key| !routes.contains_key(key));
            self.missed.extend(gone.map(|&prefix| (prefix, 0)));
        }
        self.last = routes;
    }

    /// Of the prefixes that the last read `lacks`, keeps those that may still be there.
    pub(super) fn keep_doubtful(&self, lacks: &mut BTreeSet<Prefix>) {
        if self.is_repeated && self.calm >= CALM_READS {
            lacks.clear();
        }
        lacks.retain(|prefix| *self.missed.get(prefix).unwrap_or(&self.calm) < CALM_READS);
    }
}
