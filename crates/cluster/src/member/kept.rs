//! The names of the files that a node has set aside, on their way into the record.
//!
//! The operator must be told of them also while that node is down.

use std::time::Duration;

use ids::NodeId;

use crate::change::Change;
use crate::safety::state::State;
use crate::timing::RETRY_AFTER;
use crate::timing::clock::Moment;

/// The node itself names the rest.
const MOST_NAMED: usize = 8;
/// Time enough for the change that a name was withdrawn for.
const WITHDRAWN_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Kept {
    /// None until the data folder has been looked at.
    paths: Option<Vec<String>>,
    next_try: Moment,
}

impl Kept {
    pub(super) fn set(&mut self, mut paths: Vec<String>) {
        paths.truncate(MOST_NAMED);
        self.paths = Some(paths);
    }

    /// Leaves the names alone for a while, as others have been submitted.
    pub(super) fn pause(&mut self, now: Moment) {
        self.next_try = now + WITHDRAWN_FOR;
    }

    /// What to submit, if the record says something else of this `node`.
    pub(super) fn poll(&mut self, node: NodeId, state: &State, now: Moment) -> Option<Change> {
        let recorded = state.kept.get(&node).map_or(&[][..], Vec::as_slice);
        let paths = self.paths.as_ref().filter(|it| *it != recorded)?;
        (state.stamp.is_established() && now >= self.next_try).then(|| {
            self.next_try = now + RETRY_AFTER;
            Change::Kept(paths.clone())
        })
    }
}
