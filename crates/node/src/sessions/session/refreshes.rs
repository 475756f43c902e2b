//! The peer's ROUTE-REFRESH requests that have yet to be granted.
//!
//! A minority that has all copies of a session still commits its journal, and would answer from a
//! table that is no longer the cluster's (P5). So a request waits for a checkpoint that every node in
//! service acknowledges. Until then it counts as not fed, and a successor parses it again.

use bgp::Family;

use super::Fsm;

/// The last request for each family, with the offset at which it ends, in that order.
#[derive(Default)]
pub(super) struct Refreshes {
    asked: Vec<(Family, u64)>,
    in_checkpoint: Vec<(Family, u64)>,
}

impl Refreshes {
    pub(super) fn ask(&mut self, family: Family, offset: u64) {
        let _whole = guard::whole();
        self.asked.retain(|it| it.0 != family);
        self.asked.push((family, offset));
    }

    pub(super) fn begin_checkpoint(&mut self) {
        self.in_checkpoint.append(&mut self.asked);
    }

    pub(super) fn are_in_checkpoint(&self) -> bool {
        !self.in_checkpoint.is_empty()
    }

    pub(super) fn end_checkpoint(&mut self, fsm: &mut Fsm) {
        let is_wanted = fsm.established().is_some();
        for (family, offset) in self.in_checkpoint.drain(..) {
            if let Some(proposals) = fsm.proposals().filter(|_| is_wanted) {
                proposals.request_refresh(family, offset);
            }
        }
    }
}
