//! Why a route was decided again.

use std::ops::{BitOr, BitOrAssign};

/// What has happened to a route between two decisions. With none, a new owner of its shard has found it changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Causes(u8);

impl Causes {
    /// A peer has announced a path, or changed one.
    pub const ANNOUNCEMENT: Causes = Causes(1);
    /// A peer has withdrawn a path, or replaced it with one that import refuses.
    pub const WITHDRAWAL: Causes = Causes(2);
    /// A path has gone with its session, or as a stale route.
    pub const SESSION_END: Causes = Causes(4);
    /// It is the route's first decision under a new configuration.
    pub const CONFIGURATION: Causes = Causes(8);
    /// A ROA or an IGP cost has changed.
    pub const ROA_OR_COST: Causes = Causes(16);

    /// How many bits they take.
    pub(crate) const BITS: u32 = 5;

    /// Whether it has any of `others`.
    #[inline]
    pub fn has(self, others: Causes) -> bool {
        self.0 & others.0 != 0
    }

    #[inline]
    pub(crate) fn bits(self) -> u8 {
        self.0
    }

    /// Takes the lowest [`Causes::BITS`].
    #[inline]
    pub(crate) fn from_bits(bits: u32) -> Causes {
        Causes((bits % (1 << Causes::BITS)) as u8)
    }

    /// Which of the old and the new best path's peers a change counts against.
    #[inline]
    pub(super) fn blame<T>(self, old: Option<T>, new: Option<T>) -> Option<T> {
        match self.has(Causes::WITHDRAWAL | Causes::SESSION_END) {
            true => old.or(new),
            false => new.or(old),
        }
    }
}

impl BitOr for Causes {
    type Output = Causes;

    #[inline]
    fn bitor(self, others: Causes) -> Causes {
        Causes(self.0 | others.0)
    }
}

impl BitOrAssign for Causes {
    #[inline]
    fn bitor_assign(&mut self, others: Causes) {
        self.0 |= others.0;
    }
}
