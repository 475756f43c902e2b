//! The budget for passing over pages and ranges (I10).
//!
//! A step that is cached, or that finds nothing for its peer, encodes no byte. But it may look at thousands of pages, and a node
//! may have thousands of such peers. So each scan is counted. One pull has room for so many pages as it has for bytes, and once
//! the exporter's step has passed over its share, only the changes of peers that keep up are sent.

use super::{
    pull::{Lane, Pull},
    steps::Steps,
};
use crate::{
    Span,
    limits::{RANGES_PER_PAGE, SCANNED_PAGES, SCANNED_PAGES_OF_A_PULL},
};

impl Steps {
    #[inline]
    pub(super) fn may_scan(&self) -> bool {
        self.scanned_pages < self.weight * SCANNED_PAGES && !self.time.is_over()
    }
}

impl Pull<'_> {
    #[inline]
    pub(super) fn has_room_to_scan(&self) -> bool {
        self.tally.scanned_pages < SCANNED_PAGES_OF_A_PULL
    }

    /// Counts a look at each page of a span, and at the lane's ranges.
    pub(super) fn note_scan(&mut self, lane: &Lane<'_>, span: Span) {
        let pages = lane.source.page_count(span) + lane.adj_rib_out.ranges.len() / RANGES_PER_PAGE;
        self.tally.scanned_pages += pages;
        self.steps.scanned_pages += pages;
    }
}
