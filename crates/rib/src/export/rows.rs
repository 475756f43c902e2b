//! The routes of one step, each as it was and as it is. This is all that an encoder sees of a table.

use std::ops::{AddAssign, Range};

use guard::Deadline;
use ids::LogIndex;

use crate::{
    Position,
    family::TableFormat,
    limits::{CHUNK_BYTES, READ_BYTES},
    loc_rib::{Bucket, Table, Value},
    selection::Choice,
    warm::warm,
};

/// Few peers are due a route's older fallbacks, so those are seldom read.
const WARMED_LEVELS: usize = 2;

/// A route's decision, or one of its fallbacks.
#[derive(Clone, Copy)]
pub(super) struct Level<'t, P> {
    /// Within a step, these are equal only for equal decisions.
    pub(super) id: u32,
    pub(super) choice: Choice<'t, P>,
}

#[derive(Clone)]
pub(super) struct Row<F: TableFormat> {
    pub(super) key: F::Key,
    pub(super) bucket: Bucket,
    /// Its offset in [`Rows::periods`], if there are any.
    pub(super) period: u32,
    /// The levels that it had, the newest first. None if those have been shed.
    pub(super) old: Option<Range<u32>>,
    pub(super) new: Range<u32>,
}

impl<F: TableFormat> Row<F> {
    pub(super) fn position(&self) -> Position {
        self.bucket.position::<F>(&self.key)
    }
}

/// A route with its bucket and its period, and its old value and its new one.
pub(super) type Found<F> = (
    (<F as bgp::Format>::Key, Bucket, u32),
    [Value<<F as bgp::Format>::Payload>; 2],
);

/// Some rows. Neighbours that have changed alike are a *run*, and name the same levels.
pub(super) struct Rows<'t, F: TableFormat> {
    pub(super) rows: Vec<Row<F>>,
    pub(super) levels: Vec<Level<'t, F::Payload>>,
    /// If the step is from all views: those in which the rows had their old values.
    pub(super) periods: Vec<Range<LogIndex>>,
}

impl<'t, F: TableFormat> Rows<'t, F> {
    /// Looks up the old and the new value of each route. Each loop does one level of indirection, so that the
    /// processor waits for many cache misses at once.
    pub(super) fn of(table: &'t Table<F>, routes: Vec<Found<F>>) -> Self {
        let runs = || routes.chunk_by(|a, b| a.1 == b.1);
        table.warm_fallbacks(runs().flat_map(|run| &run[0].1));
        let (mut ids, mut last) = (Vec::with_capacity(routes.len()), None);
        let (mut old, mut new) = (None, 0..0);
        let (mut rows, mut newest) = (Vec::with_capacity(routes.len()), Vec::new());
        for ((key, bucket, period), values) in routes {
            if last.as_ref() != Some(&values) {
                last = Some(values);
                let mut list = |value| {
                    let first = ids.len() as u32;
                    (table.levels(value)).for_each(|(id, &payload)| ids.push((id, payload)));
                    newest.extend((first as usize..ids.len()).take(WARMED_LEVELS));
                    first..ids.len() as u32
                };
                old = (!values[0].is_shed()).then(|| list(&values[0]));
                new = list(&values[1]);
            }
            let (old, new) = (old.clone(), new.clone());
            rows.push(Row {
                key,
                bucket,
                period,
                old,
                new,
            });
        }
        let levels = Vec::from_iter(ids.iter().map(|&(id, payload)| Level {
            id: id.index() as u32,
            choice: Choice {
                decision: table.decision(id),
                payload,
            },
        }));
        table.warm(newest.iter().map(|&at| ids[at].0));
        warm((newest.iter()).map(|&at| levels[at].choice.decision.touch_lists()));
        Rows {
            rows,
            levels,
            periods: Vec::new(),
        }
    }

    #[inline]
    pub(super) fn levels(&self, range: &Range<u32>) -> &[Level<'t, F::Payload>] {
        &self.levels[range.start as usize..range.end as usize]
    }

    /// About how many of the rows share a new decision, and so an UPDATE.
    pub(super) fn per_decision(&self) -> usize {
        let newest = self
            .rows
            .iter()
            .filter_map(|row| self.levels(&row.new).first());
        let mut ids = Vec::from_iter(newest.map(|level| level.id));
        let live = ids.len();
        ids.sort_unstable();
        ids.dedup();
        live / ids.len().max(1)
    }

    /// The new levels of a row, and then the old ones.
    pub(super) fn all_levels(&self, row: &Row<F>) -> impl Iterator<Item = &Level<'t, F::Payload>> {
        let old = row.old.as_ref().map_or(&[][..], |old| self.levels(old));
        self.levels(&row.new).iter().chain(old)
    }
}

/// What looking at one row costs, as so many bytes read.
pub(super) const ROW_BYTES: usize = 64;

/// Hashing or comparing so many bytes costs about as much as running a policy over one.
pub(super) const SKIMMED_PER_READ: usize = 8;

/// Writing a byte takes as long as reading so many.
pub(super) const READ_PER_WRITTEN: usize = 4;

/// Asks a deadline now and then, as the usual row takes no longer than asking does.
pub(super) struct Timer {
    deadline: Deadline,
    /// It next asks when so many bytes have been read.
    due: usize,
}

impl Timer {
    /// Rows with a costly policy count for more, so each of those is timed.
    const INTERVAL_BYTES: usize = if cfg!(test) {
        ROW_BYTES
    } else {
        32 * ROW_BYTES
    };

    pub(super) fn new(deadline: Deadline) -> Timer {
        Timer {
            deadline,
            due: Timer::INTERVAL_BYTES,
        }
    }

    #[inline]
    pub(super) fn is_late(&mut self, read: usize) -> bool {
        read >= self.due && {
            self.due = read + Timer::INTERVAL_BYTES;
            self.deadline.has_passed()
        }
    }

    /// The count goes on from zero, after it has come to this.
    pub(super) fn restart_count(&mut self, read: usize) {
        self.due = self.due.saturating_sub(read);
    }
}

/// The work that has gone into some chunks.
#[derive(Clone, Copy, Default)]
pub(super) struct Cost {
    pub(super) written: usize,
    /// Of rows and attributes, and again for each time that a policy goes through them.
    pub(super) read: usize,
}

impl Cost {
    /// What one step may take.
    pub(super) const OF_A_STEP: Cost = Cost {
        written: CHUNK_BYTES,
        read: READ_BYTES,
    };
    /// The same for one that many peers share, and that is given up rather than cut.
    pub(super) const OF_AN_UNCUT_STEP: Cost = Cost {
        written: 4 * CHUNK_BYTES,
        read: 2 * READ_BYTES,
    };
    /// For rows that cannot be divided.
    pub(super) const UNBOUNDED: Cost = Cost {
        written: usize::MAX,
        read: usize::MAX,
    };

    #[inline]
    pub(super) fn exceeds(self, most: Cost) -> bool {
        self.written > most.written || self.read > most.read
    }

    /// What is left of it after `spent`.
    pub(super) fn less(self, spent: Cost) -> Cost {
        Cost {
            written: self.written.saturating_sub(spent.written),
            read: self.read.saturating_sub(spent.read),
        }
    }

    /// The time that it takes, as so many bytes written.
    pub(super) fn bytes(self) -> usize {
        self.written.max(self.read / READ_PER_WRITTEN)
    }
}

impl AddAssign for Cost {
    fn add_assign(&mut self, other: Cost) {
        self.written += other.written;
        self.read += other.read;
    }
}
