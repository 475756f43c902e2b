//! Cutting a step inside a crowded bucket without listing its rows.
//!
//! A page's rows lie in no order, so finding a cut means listing all that are left of it. Where a page makes hundreds of
//! steps, that would cost many times what is sent (I10). But positions inside a bucket are hashes, and so lie evenly.
//! Once a step has been cut there, the next is given as many rows by its width alone.

use super::{
    cuts::{PLACE, roundest},
    picked::Picked,
    source::Scope,
    steps::Step,
};
use crate::{Position, Span, limits::CHUNK_BYTES, position::Bucket};

/// The last step of an update group that was cut inside a crowded bucket.
#[derive(Clone, Copy)]
pub(super) struct Sliver {
    bucket: Bucket,
    rows: u64,
    most_bytes: u64,
}

impl Sliver {
    /// None unless `at` lies inside a crowded bucket.
    pub(super) fn of(step: &Step<'_>, at: Position) -> Option<Sliver> {
        (at & PLACE != 0).then_some(())?;
        let (crowd, rows) = crowd_at(step, at - 1)?;
        let width = at - step.name.span.start.max(crowd.start);
        Some(Sliver {
            bucket: Bucket::at(at),
            rows: (rows * width).div_ceil(crowd.end - crowd.start),
            most_bytes: most_bytes(step),
        })
    }

    /// Where to end a step that is most likely too long.
    pub(super) fn cut(self, step: &Step<'_>) -> Option<Position> {
        let (Span { start, end }, most_bytes) = (step.name.span, most_bytes(step));
        // A longer step packs better, so a short one says little about it.
        (Bucket::at(start) == self.bucket && most_bytes <= 2 * self.most_bytes).then_some(())?;
        let (crowd, rows) = crowd_at(step, start)?;
        let fitting = (self.rows * most_bytes / self.most_bytes).max(1);
        let width = (crowd.end - crowd.start) * fitting / rows;
        (width + width / 4 < end.min(crowd.end) - start).then_some(())?;
        roundest(start + width / 4 * 3, start + width)
    }

    /// Whether a step in its bucket has been so short that the next had better be cut by its rows.
    pub(super) fn is_outgrown(self, step: &Step<'_>, written: usize) -> bool {
        Bucket::at(step.name.span.start) == self.bucket
            && (written as u64) < self.most_bytes / 4
            && crowd_at(step, step.name.span.start).is_some_and(|(_, rows)| rows > self.rows)
    }
}

fn most_bytes(step: &Step<'_>) -> u64 {
    step.bytes().clamp(1, CHUNK_BYTES) as u64
}

/// What a crowded page has of the bucket at a position, and about how many rows the step would take of that.
fn crowd_at(step: &Step<'_>, position: Position) -> Option<(Span, u64)> {
    let (page, rows) = step.source.crowded_page(position)?;
    let rows = match (step.name.scope, step.picked) {
        (_, Picked::Only(_)) | (Scope::Moved(..) | Scope::Past(_), _) => return None,
        (Scope::Whole | Scope::DeferringWhole(_) | Scope::Held, _) => rows,
        _ => rows.min(step.source.changes_in(page, step.name.from)),
    };
    let crowd = page.within(Bucket::at(position).span())?;
    (rows > 0).then_some((crowd, rows as u64))
}
