//! Reading ahead, so that cache misses overlap.

/// How many entries are brought into the cache before the first of them is changed.
pub(crate) const WARM_RUN: usize = 256;

/// Brings memory into the cache. Nearly every table entry that is used is a cache miss, and
/// a loop that does nothing but read lets the processor wait for many of them at once.
#[inline]
pub(crate) fn warm(reads: impl Iterator<Item = u8>) {
    std::hint::black_box(reads.fold(0, |all, byte| all ^ byte));
}
