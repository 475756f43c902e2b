//! Where to end a step that is too long. That follows from its rows' positions, so peers come to the same cuts.

use super::{
    rows::{Found, Row, Rows},
    source::Job,
};
use crate::{Position, Span, family::TableFormat, loc_rib::Table};

/// A step that is too long is cut by the positions of so many of its routes.
const SAMPLED_ROWS: usize = 256;
/// Or by more, so that this many lie before the cut.
const SAMPLED_BEFORE_A_CUT: usize = 16;
/// Groups share no shorter part of a bucket, as each part needs its own UPDATEs.
const LEAST_SHARED_OF_A_BUCKET: usize = if cfg!(test) { 4 } else { 64 };
/// The positions of one bucket differ only in these bits.
pub(super) const PLACE: Position = u32::MAX as Position;

/// The positions of some of the rows, in order. They are enough to place a cut after so many.
pub(super) fn sample<F: TableFormat>(rows: &Rows<'_, F>, fitting: usize) -> Vec<Position> {
    let some = (rows.rows.iter()).step_by(stride(rows.rows.len(), fitting));
    // The row for a default route of our own is no reason for a cut.
    let is_of_table = |row: &&Row<F>| !row.new.is_empty() || row.old != Some(0..0);
    let mut positions = Vec::from_iter(some.filter(is_of_table).map(Row::position));
    positions.sort_unstable();
    positions
}

fn stride(all: usize, fitting: usize) -> usize {
    all.div_ceil(SAMPLED_ROWS)
        .min(fitting / SAMPLED_BEFORE_A_CUT)
        .max(1)
}

pub(super) fn is_divisible<F: TableFormat>(rows: &Rows<'_, F>) -> bool {
    let mut positions = rows.rows.iter().map(Row::position);
    (positions.next()).is_some_and(|first| positions.any(|it| it != first))
}

/// Where to end a step that has more than the `most` rows. None if they have one position, or if several groups had
/// better go alone than share slivers of a bucket.
pub(super) fn cut_by_limit<F: TableFormat>(
    found: &[Found<F>],
    most: usize,
    is_alone: bool,
) -> Option<Position> {
    let positions = |stride| {
        let some = found.iter().step_by(stride);
        let mut all = Vec::from_iter(some.map(|((key, bucket, _), _)| bucket.position::<F>(key)));
        all.sort_unstable();
        all
    };
    let cut = |stride| {
        let positions = positions(stride);
        let fitting = &positions[..=(most / stride).min(positions.len() - 1)];
        let is_sliver = most < LEAST_SHARED_OF_A_BUCKET && fitting[0] | PLACE >= *fitting.last()?;
        cut_after(&positions, most, found.len()).filter(|_| is_alone || !is_sliver)
    };
    // A caller that is alone takes None for proof, which a sample is not.
    cut(stride(found.len(), most)).or_else(|| is_alone.then(|| cut(1))?)
}

/// Where to end a step of which only `done` rows out of `all` fitted. None if they have one position.
pub(super) fn cut_after(positions: &[Position], done: usize, all: usize) -> Option<Position> {
    let (&first, &last) = positions.first().zip(positions.last())?;
    let at = |eighths: usize| positions[positions.len() * done * eighths / 8 / all];
    let (low, high) = (at(4), at(7));
    // The routes of a bucket share UPDATEs, so one is cut only if it is too long by itself.
    if low | PLACE >= high && first | PLACE < last {
        return Some(match first < high & !PLACE {
            true => high & !PLACE,
            false => (high | PLACE) + 1,
        });
    }
    roundest(low, high).or_else(|| roundest(first, last))
}

/// How many of some rows to keep, and where those end. They are in order of position, and all but the last have fitted.
pub(super) fn cut_in_order<F: TableFormat>(rows: &[Row<F>]) -> Option<(usize, Position)> {
    let done = rows.len() - 1;
    let [first, low, high] = [0, done * 7 / 8, done].map(|number| rows[number].position());
    let at = match first | PLACE < high && low | PLACE >= high {
        true => high & !PLACE,
        false => roundest(low, high).or_else(|| roundest(first, high))?,
    };
    Some((rows.partition_point(|row| row.position() < at), at))
}

pub(super) fn cut_between_buckets(positions: &[Position]) -> Option<Position> {
    cut_after(positions, 3, 4).filter(|at| at & PLACE == 0)
}

/// The position above `low` and up to `high` that ends in the most zeros. Peers whose steps differ a
/// little so come to the same cut, and the RDs of one prefix stay together if they can.
pub(super) fn roundest(low: Position, high: Position) -> Option<Position> {
    let zeros = (low ^ high).checked_ilog2()?;
    Some(high >> zeros << zeros)
}

/// Where to end a job so that the page of a route is taken by itself. None if it is.
pub(super) fn cut_around<F: TableFormat>(
    table: &Table<F>,
    job: &Job<'_>,
    key: &F::Key,
) -> Option<Position> {
    let position = table.position(key)?;
    let page = table
        .pages(Span::new(position, position + 1))
        .next()?
        .span();
    cut_out(job, page)
}

/// Where to end a job so that a span is taken by itself. None if it is.
pub(super) fn cut_out(job: &Job<'_>, span: Span) -> Option<Position> {
    let (start, end) = (job.spans[0].start, job.spans[job.spans.len() - 1].end);
    [span.start, span.end]
        .into_iter()
        .find(|&at| start < at && at < end)
}
