//! Counts the pages and undo entries that a test's thread reads, so that tests can bound work without a clock.

#[cfg(test)]
thread_local! {
    static READS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// Does nothing outside the crate's tests.
#[inline]
pub(crate) fn note(_count: usize) {
    #[cfg(test)]
    READS.set(READS.get() + _count);
}

/// How many `work` reads.
#[cfg(test)]
pub(crate) fn during(work: impl FnOnce()) -> usize {
    let before = READS.get();
    work();
    READS.get() - before
}
