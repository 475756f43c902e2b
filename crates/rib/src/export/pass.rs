//! A pass: one step of a table's cursor, from one log index to a later one.
//!
//! The pass from `from` to `to` deals with the entries whose index is in `(from, to]`. A route
//! refresh, or a change of update group, adds all older ones. After it the peer holds the table as
//! of `to`, with one exception. A big pass takes time, and an entry that changes again before its
//! turn is left to the next pass. The history cannot tell that pass what the peer has of such an
//! entry, so the cursor is *blurred* until a pass ends with nothing left out.
//!
//! A peer that is slower than the churn never has such a pass, and so would never be sent a route that
//! keeps changing. Nor would it get End-of-RIB or the end of a refresh, which tell it to drop the routes
//! that it was not sent. Now and then it is given a *closing* pass instead, in which an entry that has
//! changed again is dealt with as it is now.

use ids::LogIndex;
use serde::{Deserialize, Serialize};

/// How much is known about what the peer has of the entries that changed after `from`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Knowledge {
    /// Their decisions as of `from`.
    #[default]
    Exact,
    /// Any earlier decision, or nothing.
    Blurred,
    /// The same, and under any earlier update group.
    Mixed,
}

/// What is still known after ordinary passes have left entries out.
///
/// A change of the configuration has many routes decided again that a peer sees no difference in. One entry
/// that was left out would have them all repeated. But a decision from before that was never left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Certain {
    /// The peer holds each decision that was made up to here, and still stood at the end of its last pass.
    pub(super) up_to: LogIndex,
    /// It may hold it under this update group, in place of that of its last pass.
    pub(super) former: Option<u64>,
}

/// All that decides the bytes of a pass, besides the table. Sessions share the passes that are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Pass {
    pub(super) from: LogIndex,
    /// The update group under which the peer holds the older entries, if there is just one.
    pub(super) before: Option<u64>,
    pub(super) group: u64,
    pub(super) knowledge: Knowledge,
    pub(super) certain: Option<Certain>,
    /// The peer may hold a route for an entry that was made after `from`. A cursor does not record this.
    pub(super) may_hold_newborn: bool,
    /// The peer has asked for a route refresh, so every route is sent again.
    pub(super) is_refresh: bool,
    /// It leaves out nothing. Its order is that of the keys, which no change can upset.
    pub(super) is_closing: bool,
    /// It spares the routes that were sent early, by the digest of their notes. A cursor does not record this.
    pub(super) spares: Option<u64>,
    /// The peer may hold a route for any entry that has changed after this, whatever it was sent.
    pub(super) recheck: Option<LogIndex>,
    /// But not for one that was withdrawn up to here.
    pub(super) recheck_needs: Option<LogIndex>,
    /// It may also lack the routes of those entries, which the release of this number has freed.
    pub(super) release: Option<u64>,
    /// Last, so that passes which differ only in it are neighbours.
    pub(super) to: LogIndex,
}

impl Pass {
    /// The usual pass: what changed, for a peer that is known to hold the table as of `from`.
    pub(super) fn plain(from: LogIndex, to: LogIndex, group: u64) -> Pass {
        Pass {
            from,
            before: Some(group),
            group,
            knowledge: Knowledge::Exact,
            certain: None,
            may_hold_newborn: false,
            is_refresh: false,
            is_closing: false,
            spares: None,
            recheck: None,
            recheck_needs: None,
            release: None,
            to,
        }
    }

    /// The same pass for another update group.
    pub(super) fn under(&self, group: u64) -> Pass {
        Pass {
            before: Some(group),
            group,
            ..*self
        }
    }

    /// The pass as a cursor records it.
    pub(super) fn as_recorded(&self) -> Pass {
        Pass {
            spares: None,
            may_hold_newborn: false,
            ..*self
        }
    }

    /// Whether the peer holds nothing before it.
    #[inline]
    pub(super) fn is_first(&self) -> bool {
        self.from == LogIndex(0)
    }

    #[inline]
    pub(super) fn changes_group(&self) -> bool {
        self.before != Some(self.group)
    }

    /// Whether it looks at every route, changed or not.
    pub(super) fn is_full(&self) -> bool {
        self.is_first() || self.changes_group() || self.is_refresh
    }

    /// Whether it has no entries, so that only markers can come of it.
    pub(super) fn is_empty(&self) -> bool {
        self.to == self.from && (self.is_first() || !self.is_full() && self.recheck.is_none())
    }
}
