//! When a hastened cursor takes a closing pass, and how that is taken in parts.
//!
//! A closing pass packs badly, and is worth that only while the churn goes on. So in a lull an ordinary pass
//! is tried instead, or sends the rest. If that leaves something out again, only silence counts as a lull.
//!
//! Churn that comes in bursts, or rules that keep changing, could have every closing pass left. So the next one
//! goes on where the last was left, and together they have dealt with every entry. A lull ends one only after
//! a *stretch* of shards. That bounds their number, and sessions that stop together share the next pass.

use ids::LogIndex;
use serde::{Deserialize, Serialize};

use super::position::Position;
use crate::{
    family::TableFormat,
    limits::{CHUNK_ENTRIES, CLOSING_STRETCH},
    loc_rib::Table,
};

/// No more than so many changes in two seconds are a lull.
const LULL_CHANGES: usize = CHUNK_ENTRIES / 8;

/// A closing pass waits for so many passes to a new update group. If it must do that work too, and is left,
/// the whole table is sent again.
const MOST_PUT_OFF: u8 = 2;

/// So many changes of rules may each put one marker off by a whole closing pass. After that it waits only
/// for paths that the peer is seen to lack, and no longer for those that it holds in a former shape.
const MOST_SETBACKS: u8 = 8;

/// What has been tried since a cursor last had all its entries dealt with.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Closing<F: TableFormat> {
    /// The last pass was an ordinary one, and fell short. Only such a pass knows what a closing one
    /// has sent early, so two of those never follow each other.
    pub(super) is_its_turn: bool,
    /// How often an ordinary pass has been begun in place of a closing one.
    pub(super) put_off: u8,
    /// The passes that were left have dealt with every entry before this position, as of this index or later.
    pub(super) done: Option<(LogIndex, Position<F>)>,
    /// The update group by which the peer holds all that those, or the last complete pass, have dealt with.
    /// No marker goes out under another.
    pub(super) rules: Option<u64>,
    /// That is so but for the routes that its notes list.
    pub(super) awaits: bool,
    /// How many changes of rules have given it more to send since its last marker.
    setbacks: u8,
}

impl<F: TableFormat> Closing<F> {
    pub(super) fn is_lull(&self, table: &Table<F>) -> bool {
        table.has_lately_changed_at_most(if self.has_given_way() {
            0
        } else {
            LULL_CHANGES
        })
    }

    /// Whether an ordinary pass has been given the work of a closing one.
    pub(super) fn has_given_way(&self) -> bool {
        self.put_off > 0 || self.done.is_some()
    }

    pub(super) fn may_change_group(&self) -> bool {
        self.put_off >= MOST_PUT_OFF
    }

    pub(super) fn is_lenient(&self) -> bool {
        self.setbacks >= MOST_SETBACKS
    }

    /// Takes what has been dealt with as held by new `rules`.
    pub(super) fn pass_review(&mut self, rules: u64, is_setback: bool) {
        self.rules = Some(rules);
        self.setbacks = self.setbacks.saturating_add(is_setback.into());
    }

    /// No marker may follow what has been dealt with so far.
    pub(super) fn call_off_marker(&mut self) {
        (self.rules, self.awaits) = (None, false);
    }

    /// The same, between two parts. It begins again, but not every time, which would starve the last routes.
    pub(super) fn lose_review(&mut self) {
        if !self.is_lenient() {
            self.done = None;
        }
        self.call_off_marker();
        self.setbacks = self.setbacks.saturating_add(1);
    }

    /// Notes that every entry has been dealt with.
    pub(super) fn complete(&mut self) {
        (self.is_its_turn, self.put_off, self.done) = (false, 0, None);
    }

    /// Where the present closing pass began, or the next one will.
    pub(super) fn start(&self) -> Position<F> {
        self.done
            .as_ref()
            .map_or(Position::START, |it| it.1.clone())
    }

    /// Notes that a closing pass which ends at `to` has been left at `next`.
    pub(super) fn leave(&mut self, to: LogIndex, next: &Position<F>) {
        let since = self.done.as_ref().map_or(to, |it| it.0);
        self.done = Some((since, next.start_of_route()));
    }
}

/// Whether a step of a closing pass comes to the end of a stretch. In a shard that takes more than two
/// chunks each is one, or a crowded shard would have to be sent whole.
pub(super) fn ends_a_stretch<F: TableFormat>(start: &Position<F>, end: &Position<F>) -> bool {
    let is_inside_a_shard = start.bucket() == end.bucket() && !start.is_between_cells();
    start.bucket() / CLOSING_STRETCH < end.bucket() / CLOSING_STRETCH
        || is_inside_a_shard && end.is_between_routes()
}
