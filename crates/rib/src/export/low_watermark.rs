//! The oldest view that a pull may give a range.
//!
//! Every node with a copy of a session must be able to tell its views, so they keep all changes from this
//! index on. While peers are behind it trails the present, so that they can follow each other (`cache`).
//! While VPN tables are loaded it also waits for the last peer that follows their `chain`, and under heavy churn for the oldest of the `milestones`.

use ids::LogIndex;

use crate::limits::LOW_WATERMARK_LAG;

#[derive(Default)]
pub(super) struct LowWatermark {
    pub(super) index: LogIndex,
    /// Where each of the last intervals began, the oldest first, if a peer was left with a backlog in it.
    recent: [Option<LogIndex>; LOW_WATERMARK_LAG],
    has_backlog: bool,
    /// The oldest view that such a peer was given in this interval, and in the last.
    followers: [Option<LogIndex>; 2],
    last: LogIndex,
}

impl LowWatermark {
    pub(super) fn note_backlog(&mut self) {
        self.has_backlog = true;
    }

    pub(super) fn note_follower(&mut self, index: LogIndex) {
        self.followers[0] = Some(self.followers[0].map_or(index, |it| it.min(index)));
    }

    pub(super) fn forget_followers(&mut self) {
        self.followers = [None; 2];
    }

    /// It does not pass an `awaited` index, to which peers may yet go.
    pub(super) fn raise(&mut self, changed: LogIndex, awaited: Option<LogIndex>) -> LogIndex {
        let last = std::mem::replace(&mut self.last, changed);
        self.recent.rotate_left(1);
        self.recent[LOW_WATERMARK_LAG - 1] = std::mem::take(&mut self.has_backlog).then_some(last);
        let wanted = self.recent.iter().flatten().next().unwrap_or(&changed);
        let wanted = (self.followers.iter().flatten().chain(&awaited)).fold(wanted, Ord::min);
        self.index = self.index.max(*wanted);
        self.followers = [None, self.followers[0]];
        self.index
    }
}
