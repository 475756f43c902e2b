//! When a read of a node's table proves that a route is gone.
//!
//! A route that a dump has is real, but one that it lacks need not be gone. Linux skips living IPv6 routes
//! if the table changes during the dump, and a daemon installs and deletes its routes one by one.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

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
    /// Its latest changes were seen from their beginning, and that was small.
    began_small: bool,
    /// A table whose size stays in this range is flapping, and may never give two equal reads.
    sizes: RangeInclusive<usize>,
    /// How many reads have followed the last that widened the range.
    calm: u32,
    /// The prefixes that only earlier ones of those had.
    missed: BTreeSet<Prefix>,
}

impl Reads {
    pub(super) fn new(routes: KernelRoutes) -> Reads {
        Reads {
            sizes: routes.len()..=routes.len(),
            last: routes,
            is_repeated: false,
            began_small: false,
            calm: 0,
            missed: BTreeSet::new(),
        }
    }

    pub(super) fn add(&mut self, routes: KernelRoutes) {
        let (size, is_repeated) = (routes.len(), routes.keys().eq(self.last.keys()));
        if !is_repeated && self.calm >= CALM_READS {
            let is_small = size.abs_diff(self.last.len()) <= FEW_ROUTES;
            *self = Reads::new(routes);
            self.began_small = is_small;
            return;
        }
        if !self.sizes.contains(&size) {
            self.sizes = size.min(*self.sizes.start())..=size.max(*self.sizes.end());
            self.calm = 0;
            self.missed.clear();
        } else {
            self.calm = CALM_READS.min(self.calm + 1);
            if !is_repeated {
                let gone = self.last.keys().filter(|key| !routes.contains_key(key));
                self.missed.extend(gone);
            }
        }
        (self.last, self.is_repeated) = (routes, is_repeated);
    }

    /// Of the prefixes that the last read `lacks`, keeps those that may still be there.
    pub(super) fn keep_doubtful(&self, lacks: &mut BTreeSet<Prefix>) {
        let is_calm = self.calm >= CALM_READS;
        let span = self.sizes.end() - self.sizes.start();
        let is_small = self.began_small && span.max(lacks.len()) <= FEW_ROUTES;
        if self.is_repeated && (is_calm || is_small) {
            lacks.clear();
        } else if is_calm {
            lacks.retain(|prefix| self.missed.contains(prefix));
        }
    }
}
