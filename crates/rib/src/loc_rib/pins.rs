//! The views that a table must be able to tell, and those that it can.
//!
//! Each node decides this alone, from the sessions that it owns or copies. A range pins one value of each of its
//! routes, so a peer's ranges pin one table at most, and a route that came and went between pins costs nothing.

use bgp::Family;
use ids::LogIndex;
use serde::{Deserialize, Serialize};

use super::skips::{Skip, Skips};
use crate::position::Span;

/// A range of one table as of one index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pin {
    /// The table.
    pub family: Family,
    /// The index.
    pub index: LogIndex,
    /// The range.
    pub span: Span,
}

impl Pin {
    /// The part of it that lies in a span.
    pub fn within(self, span: Span) -> Option<Pin> {
        (self.span.within(span)).map(|span| Pin { span, ..self })
    }

    /// The same views in order, with those joined that touch.
    pub fn joined(pins: impl IntoIterator<Item = Pin>) -> Vec<Pin> {
        let mut all = Vec::from_iter(pins);
        all.sort_unstable();
        let each = all.chunk_by(|a, b| a.family == b.family).flat_map(|pins| {
            let Views(views) = pins.iter().map(|it| (it.index, it.span)).collect();
            views.into_iter().map(|(index, span)| Pin {
                index,
                span,
                ..pins[0]
            })
        });
        each.collect()
    }
}

/// All that a node's sessions hold, and may come to hold.
#[derive(Clone, Debug)]
pub struct Pins {
    whole_from: LogIndex,
    /// Each with whether it may be shed.
    all: Vec<(Pin, bool)>,
}

impl Pins {
    /// No view that is not added, and that may yet be named, is before `whole_from`.
    pub fn new(whole_from: LogIndex) -> Pins {
        let all = Vec::new();
        Pins { whole_from, all }
    }

    /// Adds one range of one session. It `may_shed` only if that peer is slow by its own fault.
    pub fn add(&mut self, family: Family, span: Span, index: LogIndex, may_shed: bool) {
        if index > LogIndex(0) {
            let pin = Pin {
                family,
                index,
                span,
            };
            self.all.push((pin, may_shed));
        }
    }

    /// Adds all that another names.
    pub fn merge(&mut self, other: &Pins) {
        self.whole_from = self.whole_from.min(other.whole_from);
        self.all.extend_from_slice(&other.all);
    }

    pub(super) fn whole_from(&self) -> LogIndex {
        self.whole_from
    }

    /// The ranges of some families, each with whether it may be shed.
    pub(super) fn of(
        &self,
        is_wanted: impl Fn(Family) -> bool,
    ) -> impl Iterator<Item = (LogIndex, Span, bool)> {
        let own = self.all.iter().filter(move |it| is_wanted(it.0.family));
        own.map(|&(pin, may_shed)| (pin.index, pin.span, may_shed))
    }
}

/// Ranges, each as of an index, in order. Those of one index do not touch.
#[derive(Clone, Default)]
struct Views(Vec<(LogIndex, Span)>);

impl FromIterator<(LogIndex, Span)> for Views {
    fn from_iter<I: IntoIterator<Item = (LogIndex, Span)>>(views: I) -> Views {
        let mut all = Vec::from_iter(views);
        all.sort();
        all.dedup_by(|next, kept| {
            let touches = next.0 == kept.0 && next.1.start <= kept.1.end;
            if touches {
                kept.1.end = kept.1.end.max(next.1.end);
            }
            touches
        });
        Views(all)
    }
}

impl Views {
    /// The parts of a span that it has as of an index, in order.
    fn parts(&self, span: Span, index: LogIndex) -> impl Iterator<Item = Span> {
        let first = (self.0).partition_point(|it| (it.0, it.1.end) <= (index, span.start));
        let rest = self.0[first..].iter().take_while(move |it| it.0 == index);
        rest.map_while(move |it| it.1.within(span))
    }

    /// The indexes of those that overlap a span, in order.
    fn indexes(&self, span: Span) -> impl Iterator<Item = LogIndex> {
        let overlapping = self.0.iter().filter(move |it| it.1.within(span).is_some());
        overlapping.map(|it| it.0)
    }
}

/// How much an old value is needed, in rising order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Need {
    /// By no peer.
    None,
    /// Only by peers whose values are shed.
    Shed,
    /// Only by slow peers.
    Slow,
    Exact,
}

/// The indexes as of which a table is right.
#[derive(Clone, Default)]
pub(super) struct Known {
    /// All from here on, at all positions.
    pub(super) whole_from: LogIndex,
    /// The earlier ones.
    pinned: Views,
    /// Those of them that may not be shed.
    exact: Views,
    /// What the earlier ones have come through.
    pub(super) skips: Skips,
    /// How many views have been added.
    pub(super) merges: u64,
}

impl Known {
    pub(super) fn from(whole_from: LogIndex) -> Known {
        Known {
            whole_from,
            ..Known::default()
        }
    }

    /// The first part of a span that is not known as of an index.
    #[inline]
    pub(super) fn missing(&self, span: Span, index: LogIndex) -> Option<Span> {
        if index >= self.whole_from || index == LogIndex(0) {
            return None;
        }
        let mut parts = self.pinned.parts(span, index).peekable();
        let first = parts.next_if(|it| it.start == span.start);
        let start = first.map_or(span.start, |it| it.end);
        Span::new(start, parts.next().map_or(span.end, |it| it.start)).within(span)
    }

    /// Forgets all that is before `whole_from` and not `wanted`. Wanting a view does not make it known.
    pub(super) fn keep(
        &mut self,
        whole_from: LogIndex,
        wanted: impl Iterator<Item = (LogIndex, Span, bool)>,
    ) {
        let whole_from = whole_from.max(self.whole_from);
        let mut kept = Vec::new();
        for (index, span, may_shed) in wanted.filter(|it| it.0 < whole_from) {
            let parts = self.pinned.parts(span, index);
            let parts = parts.chain((index >= self.whole_from).then_some(span));
            kept.extend(parts.map(|part| ((index, part), may_shed)));
        }
        *self = Known {
            whole_from,
            pinned: kept.iter().map(|it| it.0).collect(),
            exact: kept.iter().filter(|it| !it.1).map(|it| it.0).collect(),
            skips: std::mem::take(&mut self.skips),
            merges: self.merges,
        };
        self.forget_skips();
    }

    /// A view that has been forgotten may be told again with another past.
    fn forget_skips(&mut self) {
        let kept =
            self.skips.0.iter().flat_map(|it| {
                (self.pinned.parts(it.span, it.view)).map(|span| Skip { span, ..*it })
            });
        self.skips = Skips(kept.collect());
    }

    /// Adds views that another node has told.
    pub(super) fn add(&mut self, pins: &[Pin]) {
        self.merges += 1;
        for views in [&mut self.pinned, &mut self.exact] {
            let told = pins.iter().map(|it| (it.index, it.span));
            *views = views.0.iter().copied().chain(told).collect();
        }
    }

    /// Its views between an index and `whole_from`, in order.
    pub(super) fn after(&self, index: LogIndex) -> impl Iterator<Item = (LogIndex, Span)> {
        let first = self.pinned.0.partition_point(|it| it.0 <= index);
        self.pinned.0[first..].iter().copied()
    }

    /// The indexes that some slow peer pins, in order, some of them several times.
    pub(super) fn slow_indexes(&self) -> impl Iterator<Item = LogIndex> {
        let is_slow = |it: &&(LogIndex, Span)| self.exact.0.binary_search(it).is_err();
        self.pinned.0.iter().filter(is_slow).map(|it| it.0)
    }

    /// Forgets the views of slow peers up to an index.
    pub(super) fn give_up(&mut self, up_to: LogIndex) {
        let later = self.pinned.0.iter().filter(|it| it.0 > up_to);
        self.pinned = later.chain(&self.exact.0).copied().collect();
        self.forget_skips();
    }

    /// The pins that overlap a span, by rising index.
    pub(super) fn pins(&self, span: Span, shed_up_to: LogIndex) -> Vec<(LogIndex, Need)> {
        let exact = Vec::from_iter(self.exact.indexes(span));
        let need = |index| match exact.binary_search(&index) {
            Ok(_) => Need::Exact,
            Err(_) if index > shed_up_to => Need::Slow,
            Err(_) => Need::Shed,
        };
        Vec::from_iter(self.pinned_in(span).into_iter().map(|it| (it, need(it))))
    }

    /// Only their indexes.
    pub(super) fn pinned_in(&self, span: Span) -> Vec<LogIndex> {
        let mut indexes = Vec::from_iter(self.pinned.indexes(span));
        indexes.dedup();
        indexes
    }

    /// How many ranges it has before `whole_from`.
    pub(super) fn len(&self) -> usize {
        self.pinned.0.len()
    }
}
