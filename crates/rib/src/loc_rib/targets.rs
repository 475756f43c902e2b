//! Each page's index from route targets to buckets, by which a filter finds its routes (RFC 4684).
//!
//! A route lies in the bucket of the lowest target with which it appeared, and may have others. The index covers the
//! present values, with their fallbacks, and those since it was last made afresh, which it is whenever it has doubled.
//! It may name too much, but never has many more entries than its page has rows (I9).

use arrayvec::ArrayVec;
use hashbrown::HashSet;
use ids::LogIndex;

use super::{
    page::{Page, Row, Seen},
    pages::RowId,
    store::DecisionId,
    table::Table,
    values::{Value, Values},
};
use crate::{
    Decision, TargetFilter,
    family::TableFormat,
    limits::INDEXED_TARGETS,
    position::{Bucket, Span},
    secret::SecretHash,
    target_filter::targets_of,
};

/// Stands for all targets. No route target has this value, and it sorts first.
const ANY: u64 = 0;
/// A decision's further targets are indexed once for the whole page, with [`Bucket::NONE`]. Its bucket is listed under this value.
const FURTHER: u64 = 1;
/// So many targets of a decision are indexed with its bucket.
const FIRST_TARGETS: usize = INDEXED_TARGETS.div_ceil(8);
/// A decision with more makes every filter look at its bucket. An UPDATE of 4,096 bytes cannot carry so many.
const MOST_TARGETS: usize = 8 * INDEXED_TARGETS;

#[derive(Clone, Default)]
pub(super) struct Targets {
    /// In order.
    entries: Vec<(u64, Bucket)>,
    /// How many there were when it was last made afresh.
    needed: usize,
    /// It covers the values of all indexes from here on.
    pub(super) covers_from: LogIndex,
}

impl Targets {
    fn add(&mut self, entry: (u64, Bucket)) {
        if let Err(at) = self.entries.binary_search(&entry) {
            self.entries.insert(at, entry);
        }
    }

    fn of(mut entries: Vec<(u64, Bucket)>, covers_from: LogIndex) -> Targets {
        entries.sort_unstable();
        entries.dedup();
        entries.shrink_to_fit();
        let needed = entries.len();
        Targets {
            entries,
            needed,
            covers_from,
        }
    }

    /// Some come more than once.
    fn buckets<'a>(&'a self, filter: &'a TargetFilter) -> impl Iterator<Item = Bucket> {
        let any = self.entries.partition_point(|it| it.0 == ANY);
        let (any, others) = self.entries.split_at(any);
        let (mut further, named) = others.split_at(others.partition_point(|it| it.0 == FURTHER));
        let buckets = (any.iter().map(|it| it.1)).chain(filter.select(named).copied());
        buckets.flat_map(move |bucket| {
            let own = Some(bucket).filter(|&it| it != Bucket::NONE);
            let all = own.map_or_else(|| std::mem::take(&mut further), |_| &[]);
            all.iter().map(|it| it.1).chain(own)
        })
    }

    pub(super) fn bytes(&self) -> usize {
        self.entries.capacity() * size_of::<(u64, Bucket)>()
    }
}

/// A path without a target is passed by the default target, which no entry could say.
#[inline]
fn for_each_entry(decision: Decision<'_>, bucket: Bucket, mut each: impl FnMut((u64, Bucket))) {
    let (mut count, mut first) = (0, ArrayVec::<u64, FIRST_TARGETS>::new());
    for path in decision.paths() {
        let before = count;
        for target in targets_of(path.attrs).take(MOST_TARGETS - count) {
            if first.contains(&target) || first.try_push(target).is_ok() {
                each((target, bucket));
            } else {
                each((target, Bucket::NONE));
                each((FURTHER, bucket));
            }
            count += 1;
        }
        if count == before || count == MOST_TARGETS {
            return each((ANY, bucket));
        }
    }
}

impl<F: TableFormat> Table<F> {
    /// Whether the paths of two decisions have the same targets, one by one. Most changes leave those as they are.
    #[inline]
    pub(super) fn have_same_targets(&self, old: DecisionId, new: DecisionId) -> bool {
        let targets = |id| {
            let paths = self.decision(id).paths();
            paths.flat_map(|path| targets_of(path.attrs).chain([ANY]))
        };
        old == new || targets(old).eq(targets(new))
    }

    /// Enters the value that a row has just been given.
    #[inline]
    pub(super) fn index_targets(&mut self, id: RowId) {
        let page = self.pages.page_mut(id.page);
        let Row { bucket, value, .. } = &page.rows[id.row as usize];
        // Routes that change alike are mostly neighbours, and the index covers every present value.
        let is_like = |it: &Row<F>| (it.bucket, it.value.id) == (*bucket, value.id);
        if page.rows[..id.row as usize].last().is_some_and(is_like) {
            return;
        }
        // Only a copy brings fallbacks that have not been this row's decision.
        let new_levels = self.copying.as_ref().map_or(1, |_| usize::MAX);
        for (decision, _) in self.values.levels(value).take(new_levels) {
            let decision = self.values.decisions.get(decision);
            for_each_entry(decision, *bucket, |it| page.targets.add(it));
        }
        if page.targets.entries.len() > 2 * page.targets.needed + page.len() / 4 + INDEXED_TARGETS {
            page.index_afresh(&self.values);
        }
    }
}

impl<F: TableFormat> Page<F> {
    #[cold]
    fn index_afresh(&mut self, values: &Values<F::Payload>) {
        let mut entries = HashSet::with_hasher(SecretHash);
        let runs = (self.rows).chunk_by(|a, b| (a.bucket, a.value.id) == (b.bucket, b.value.id));
        for Row { bucket, value, .. } in runs.map(|it| &it[0]) {
            for (decision, _) in values.levels(value) {
                let decision = values.decisions.get(decision);
                match entries.len() > self.len() + MOST_TARGETS {
                    true => _ = entries.insert((ANY, *bucket)),
                    false => for_each_entry(decision, *bucket, |it| _ = entries.insert(it)),
                }
            }
        }
        self.targets = Targets::of(entries.into_iter().collect(), self.changed);
    }

    /// Follows the rows that have moved here from `old`.
    pub(super) fn take_targets(&mut self, old: &mut Page<F>) {
        self.targets.entries.extend(&old.targets.entries);
        self.targets.covers_from = self.targets.covers_from.max(old.targets.covers_from);
        for page in [self, old] {
            let mut entries = std::mem::take(&mut page.targets.entries);
            if !entries.is_empty() {
                let runs = page.rows.chunk_by(|a, b| a.bucket == b.bucket);
                let buckets = HashSet::<_, SecretHash>::from_iter(runs.map(|it| it[0].bucket));
                let has_further =
                    (entries.iter()).any(|it| it.0 == FURTHER && buckets.contains(&it.1));
                entries.retain(|it| match it.1 {
                    Bucket::NONE => has_further,
                    bucket => buckets.contains(&bucket),
                });
            }
            if entries.len() > 4 * (page.len() + MOST_TARGETS) {
                entries.iter_mut().for_each(|it| it.0 = ANY);
            }
            page.targets = Targets::of(entries, page.targets.covers_from);
        }
    }

    /// False if none of its routes now has a target that is in `filter`.
    #[inline]
    pub(crate) fn may_have(&self, filter: &TargetFilter) -> bool {
        self.targets.buckets(filter).next().is_some()
    }

    /// False if none had one at an index either. That reads no undo entry.
    #[inline]
    pub(crate) fn may_have_had(&self, filter: &TargetFilter, index: LogIndex) -> bool {
        index < self.targets.covers_from || self.may_have(filter)
    }

    /// Like a whole [`Page::diff`], but it leaves out most unchanged routes that have no target in `filter`.
    pub(crate) fn diff_for<'a>(
        &'a self,
        span: Span,
        from: LogIndex,
        filter: &TargetFilter,
        seen: &mut Seen,
        each: impl FnMut((Bucket, &'a F::Key), &Value<F::Payload>, &'a Value<F::Payload>),
    ) {
        let mut buckets = Vec::from_iter(self.targets.buckets(filter));
        buckets.sort_unstable();
        buckets.dedup();
        let is_meant = |bucket| buckets.binary_search(&bucket).is_ok();
        self.diff_in(span, from, (!buckets.is_empty(), is_meant), seen, each);
    }
}
