//! Encoding one large step of changes on several threads, each of which takes a range of positions.
//!
//! A node whose peers are all in one update group has one encoder, and in a flood that would take as long as applying does.
//! A pass for many groups is spread too, as the next changes wait for its end.
//! Ranges end between buckets, whose routes share no UPDATE. The caller waits for all threads, and joins their parts in
//! order of position. So the result does not depend on how the threads ran.

use std::slice;

use guard::Suspects;

use super::{
    rows::Cost,
    source::{Encoded, Job, Scope, Source},
};
use crate::{RunJobs, Span, limits::SPREAD_CHANGES, position::Bucket, run_in_turn};

/// So many groups that share a step take about as long as one by itself.
const GROUPS_LIKE_ONE: usize = 8;

pub(super) struct Spread {
    pub(super) run: RunJobs,
    /// Together with the caller's.
    pub(super) threads: usize,
}

impl Default for Spread {
    fn default() -> Spread {
        Spread {
            run: run_in_turn(),
            threads: 1,
        }
    }
}

impl Spread {
    /// [`Source::encode`], on several threads if that is worth waking them.
    pub(super) fn encode(
        &self,
        source: &dyn Source,
        job: &Job<'_>,
        suspects: &mut Suspects,
    ) -> (Cost, Encoded) {
        let ranges = self.ranges(source, job);
        if ranges.len() < 2 {
            return source.encode(job, suspects);
        }
        let mut shares = Vec::from_iter(ranges.iter().map(|_| (suspects.for_helper(), None)));
        let each = ranges.iter().zip(&mut shares);
        let mut jobs = Vec::from_iter(each.map(|(range, (suspects, outcome))| {
            let spans = slice::from_ref(range);
            move || *outcome = Some(source.encode(&Job { spans, ..*job }, suspects))
        }));
        (self.run)(&mut Vec::from_iter(jobs.iter_mut().map(|job| job as _)));
        let outcomes = shares.into_iter().map(|(helpers, outcome)| {
            suspects.take_over(helpers);
            outcome.expect("every job has run")
        });
        // What groups share is bounded in each range by itself.
        let most = [job.terms.most, Cost::UNBOUNDED][usize::from(job.groups.len() > 1)];
        join(ranges.iter().zip(Vec::from_iter(outcomes)), most)
    }

    /// The whole table in ranges that have about equally many changes. Empty unless the job is worth it.
    fn ranges(&self, source: &dyn Source, job: &Job<'_>) -> Vec<Span> {
        let is_plain = job.scope == Scope::Changed
            && job.spans == [Span::ALL]
            && job.complete_at == job.from
            && (job.groups.len() == 1 || job.sieve.is_none())
            && (job.is_by_target || job.filtering.is_none())
            && (!job.expects_cut || job.groups.len() > 1);
        let changes = (is_plain && self.threads > 1).then(|| source.changes_missed(job.from));
        let changes = changes.flatten().unwrap_or(0);
        let work = changes * job.groups.len().div_ceil(GROUPS_LIKE_ONE);
        let count = self.threads.min(work / SPREAD_CHANGES);
        if 2 * changes > job.most_rows.saturating_mul(count) {
            return Vec::new();
        }
        let (mut ranges, mut rest) = (Vec::new(), Span::ALL);
        for _ in 1..count {
            let extent = source.extent(rest, job.from, job.scope, changes.div_ceil(count));
            let end = Bucket::at(extent.end).span().start;
            if rest.start < end && extent.end < rest.end {
                ranges.push(Span::new(std::mem::replace(&mut rest.start, end), end));
            }
        }
        ranges.extend((!ranges.is_empty()).then_some(rest));
        ranges
    }
}

/// A step that is too long, or has met an obstacle, is cut before the first range that shows it.
fn join<'a>(
    outcomes: impl Iterator<Item = (&'a Span, (Cost, Encoded))>,
    most: Cost,
) -> (Cost, Encoded) {
    let (mut cost, mut joined) = (Cost::default(), None);
    for (range, (spent, encoded)) in outcomes {
        cost += spent;
        let fits = !cost.exceeds(most);
        joined = Some(match (joined, encoded) {
            (Some(failed @ Encoded::Failed(_)), _) | (_, failed @ Encoded::Failed(_)) => failed,
            (None, Encoded::Waits) => Encoded::Cut(range.end),
            (None, first) => first,
            (Some(Encoded::Parts(mut parts)), Encoded::Parts(more)) if fits => {
                parts.extend(more);
                Encoded::Parts(parts)
            }
            (Some(Encoded::PartsOfFirst(mut parts, some)), Encoded::PartsOfFirst(more, others)) => {
                let served = some.min(others);
                parts.extend(more);
                parts.retain(|(groups, _)| groups.end <= served);
                Encoded::PartsOfFirst(parts, served)
            }
            (Some(Encoded::ByTarget(mut all)), Encoded::ByTarget(more)) if fits => {
                all.append(more);
                Encoded::ByTarget(all)
            }
            (Some(Encoded::Parts(_) | Encoded::PartsOfFirst(..) | Encoded::ByTarget(_)), _) => {
                Encoded::Cut(range.start)
            }
            (Some(cut), _) => cut,
        });
    }
    (cost, joined.expect("there are ranges"))
}
