//! What a peer holds. This is all the state that a session's export has.
//!
//! Every route has a position in its table. A peer holds *ranges* of positions, each as of one
//! [`View`]. The table can say what any route was at an index that some range names, so the ranges
//! stand for the peer's whole Adj-RIB-Out. A peer that keeps up has one range in each family.
//! One that is behind may hold some scattered routes by views of their own, [`Ahead`] of their ranges.

use std::sync::Arc;

use bgp::Family;
use ids::LogIndex;
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use super::filters::{FilterId, Filters};
use super::{picked::inside, source};
use crate::{LocRib, Pin, PolicyVersion, Position, Span};

/// Names the export rules of one update group at one moment, on any node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct RulesId {
    #[serde(with = "postcard::fixint::le")]
    pub(super) fingerprint: u64,
    /// The policy versions that decisions could have. The group is made again from those configurations.
    pub(super) oldest: u32,
    pub(super) newest: u32,
}

/// The routes that a peer is due as of one moment. The default one has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct View {
    pub(super) index: LogIndex,
    pub(super) rules: RulesId,
    /// A refresh has begun since, so all of it is to be sent again.
    pub(super) is_stale: bool,
    pub(super) filter: FilterId,
    /// Zero, or an earlier index. The peer then still holds the routes of that index which were withdrawn by `index`.
    pub(super) deferred_from: LogIndex,
}

impl View {
    /// See `withdrawal_order`.
    #[inline]
    pub(super) fn defers_withdrawals(self) -> bool {
        self.deferred_from > LogIndex(0)
    }

    /// Whether the withdrawals that it defers must wait, as another range is still at the `oldest` index.
    #[inline]
    pub(super) fn waits_for(self, oldest: LogIndex) -> bool {
        self.defers_withdrawals() && oldest < self.index
    }

    /// The peer has been sent every change up to here, withdrawals too.
    #[inline]
    pub(super) fn complete_at(self) -> LogIndex {
        match self.defers_withdrawals() {
            true => self.deferred_from,
            false => self.index,
        }
    }

    pub(super) fn is_empty(self) -> bool {
        self.index == LogIndex(0)
    }

    pub(super) fn with_staleness(self, is_stale: bool) -> View {
        View { is_stale, ..self }
    }

    /// Backlogs are sent in this order. Changes that overtake a refresh make the rest of it no younger.
    pub(super) fn turn(self) -> LogIndex {
        if self.is_stale {
            LogIndex(0)
        } else {
            self.index
        }
    }
}

/// Views that cover all positions, each by its start. Neighbours differ.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Views(SmallVec<[(Position, View); 1]>);

impl Views {
    pub(super) fn of_all(view: View) -> Views {
        Views(smallvec![(Span::ALL.start, view)])
    }

    #[inline]
    pub(super) fn only(&self) -> Option<View> {
        (self.0.len() == 1).then(|| self.0[0].1)
    }

    fn at(&self, position: Position) -> View {
        self.0[self.find(position)].1
    }

    /// The parts that lie in `span`, in order.
    pub(super) fn within(&self, span: Span) -> impl Iterator<Item = (Span, View)> {
        (self.find(span.start)..self.0.len()).map_while(move |n| {
            let (start, view) = self.0[n];
            let end = self.0.get(n + 1).map_or(Span::ALL.end, |next| next.0);
            Some((Span::new(start, end).within(span)?, view))
        })
    }

    pub(super) fn set(&mut self, span: Span, view: View) {
        let after = (span.end < Span::ALL.end).then(|| (span.end, self.at(span.end)));
        let first = self.0.partition_point(|it| it.0 < span.start);
        let last = self.0.partition_point(|it| it.0 <= span.end);
        let is_new = first == 0 || self.0[first - 1].1 != view;
        let inserted = is_new.then_some((span.start, view)).into_iter();
        self.0.drain(first..last);
        (self.0).insert_many(first, inserted.chain(after.filter(|it| it.1 != view)));
    }

    fn update(&mut self, change: impl Fn(View) -> View) {
        self.0.iter_mut().for_each(|it| it.1 = change(it.1));
        self.0.dedup_by_key(|it| it.1);
    }

    /// Keeps only the views of some positions, which are in order and not empty.
    fn keep_for(&mut self, positions: &[Position]) {
        let used = (self.within(Span::ALL)).filter(|part| !inside(positions, part.0).is_empty());
        self.0 = used.map(|(span, view)| (span.start, view)).collect();
        self.0.dedup_by_key(|it| it.1);
        self.0[0].0 = Span::ALL.start;
    }

    fn find(&self, position: Position) -> usize {
        self.0.partition_point(|it| it.0 <= position) - 1
    }
}

/// The routes that have overtaken a backlog (`running_ahead`). The views of their ranges do not apply to them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Ahead {
    /// They have one, unless their changes were too much for one pull. Each has some of the positions.
    pub(super) views: Views,
    /// In order, and not empty. None is urgent.
    pub(super) positions: Arc<[Position]>,
    /// No change up to here is left to join them. No answer rests on this.
    pub(super) examined: LogIndex,
}

/// Ranges that cover all positions, and the routes that are [`Ahead`] of them.
///
/// Each view of those counts as one more range, except in the methods that take or give positions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Ranges(Views, Option<Box<Ahead>>);

impl Default for Ranges {
    fn default() -> Ranges {
        Ranges(Views::of_all(View::default()), None)
    }
}

impl Ranges {
    pub(super) fn len(&self) -> usize {
        self.0.0.len() + self.ahead().map_or(0, |ahead| ahead.views.0.len())
    }

    #[inline]
    pub(super) fn ahead(&self) -> Option<&Ahead> {
        self.1.as_deref()
    }

    #[inline]
    pub(super) fn positions_ahead(&self) -> &[Position] {
        self.ahead().map_or(&[], |ahead| &ahead.positions)
    }

    /// The views of the routes that are ahead, each with a span that has those routes.
    pub(super) fn parts_ahead(&self) -> impl Iterator<Item = (Span, View)> {
        (self.ahead().into_iter()).flat_map(|ahead| ahead.views.within(Span::ALL))
    }

    pub(super) fn set_ahead(&mut self, ahead: Option<Ahead>) {
        self.1 = (ahead.filter(|ahead| !ahead.positions.is_empty())).map(|mut ahead| {
            ahead.views.keep_for(&ahead.positions);
            Box::new(ahead)
        });
    }

    /// Gives the routes that are ahead back to those of their ranges that have come to the same view.
    #[inline]
    pub(super) fn absorb_ahead(&mut self) {
        let Some(ahead) = self.ahead() else {
            return;
        };
        let has_some = |span| !inside(&ahead.positions, span).is_empty();
        if (self.parts_ahead()).any(|(part, view)| self.having(view, part).any(has_some)) {
            let others = self
                .parts_ahead()
                .flat_map(|(part, view)| self.within(part).filter(move |range| range.1 != view));
            let kept = Vec::from_iter(others.map(|(span, _)| inside(&ahead.positions, span)));
            self.set_ahead(Some(Ahead {
                views: ahead.views.clone(),
                positions: kept.concat().into(),
                examined: ahead.examined,
            }));
        }
    }

    /// The view of all positions, if they have the same.
    #[inline]
    pub(super) fn only(&self) -> Option<View> {
        self.0.only().filter(|_| self.1.is_none())
    }

    pub(super) fn views(&self) -> impl Iterator<Item = View> {
        let ahead = self.ahead().map_or(&[][..], |ahead| &ahead.views.0);
        self.0.0.iter().chain(ahead).map(|&(_, view)| view)
    }

    pub(super) fn newest(&self) -> LogIndex {
        self.views().map(|it| it.index).max().unwrap_or_default()
    }

    /// The index of the oldest view that is not empty. With none, it is after all others.
    pub(super) fn oldest(&self) -> LogIndex {
        let held = self.views().filter(|it| !it.is_empty());
        held.map(|it| it.index).min().unwrap_or(LogIndex(u64::MAX))
    }

    pub(super) fn at(&self, position: Position) -> View {
        self.0.at(position)
    }

    /// The parts of ranges that lie in `span`, in order.
    pub(super) fn within(&self, span: Span) -> impl Iterator<Item = (Span, View)> {
        self.0.within(span)
    }

    /// Those of them that have this view.
    pub(super) fn having(&self, view: View, span: Span) -> impl Iterator<Item = Span> {
        (self.within(span)).filter_map(move |(part, its)| (its == view).then_some(part))
    }

    /// Gives all of `span` one view.
    pub(super) fn set(&mut self, span: Span, view: View) {
        self.0.set(span, view);
    }

    /// Changes each view, which may make neighbours equal.
    pub(super) fn update(&mut self, change: impl Fn(View) -> View) {
        self.0.update(&change);
        if let Some(ahead) = &mut self.1 {
            ahead.views.update(change);
        }
    }
}

/// Which message tells the peer that its table is whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Owed {
    EndOfRib,
    EndOfRefresh,
    Nothing,
}

/// The routes that shards had postponed when a table began, which that message must not pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Postponed {
    None,
    /// The Loc-RIB lacks inputs since a restart of ours, so nothing can be said yet.
    UntilRestarted,
    /// They are those of this index.
    Undecided(LogIndex),
    /// The log has them all by this one.
    Decided(LogIndex),
}

/// What the `withdrawal_order` must know of a first table, whose ranges are each sent as of another index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum FirstTable {
    None,
    /// Some ranges have been sent nothing. The peer is due the replacements that have arrived after this index.
    Begun(LogIndex),
    /// All had been sent by this index. A route that moved meanwhile may have been missed in all its places.
    Sent(LogIndex),
}

/// What a peer holds of one family.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct TableAdjRibOut {
    pub(super) family: Family,
    pub(super) ranges: Ranges,
    /// The rows that moves have retired up to here are withdrawn. Zero once a view is as new.
    pub(super) moved_up_to: LogIndex,
    /// [`TableAdjRibOut::skips_in`] the table that last served it.
    pub(super) skips: u64,
    pub(super) owed: Owed,
    pub(super) postponed: Postponed,
    pub(super) first_table: FirstTable,
    pub(super) wants_refresh: bool,
}

impl TableAdjRibOut {
    pub(super) fn new(family: Family) -> TableAdjRibOut {
        TableAdjRibOut {
            family,
            ranges: Ranges::default(),
            moved_up_to: LogIndex(0),
            skips: 0,
            owed: Owed::EndOfRib,
            postponed: Postponed::None,
            first_table: FirstTable::None,
            wants_refresh: false,
        }
    }

    /// Whether it has this view of everything, and waits for nothing else.
    #[inline]
    pub(super) fn rests_at(&self, view: View) -> bool {
        self.ranges.only() == Some(view) && self.owed == Owed::Nothing && !self.wants_refresh
    }

    /// Whether End-of-RIB waits for the end of our restart, or for the peer's memberships.
    #[inline]
    pub(super) fn defers_end_of_rib(&self, filters: &Filters) -> bool {
        self.postponed == Postponed::UntilRestarted && !self.wants_refresh
            || self.owed == Owed::EndOfRib && filters.delay_end_of_rib(self.family)
    }

    /// The newest state of the table that the peer has heard of.
    pub(super) fn newest(&self) -> LogIndex {
        self.ranges.newest().max(self.moved_up_to)
    }

    /// Tables that differ in this may disagree on which moved routes the peer still holds.
    pub(super) fn skips_in(&self, loc_rib: &LocRib) -> u64 {
        let newest = self.newest();
        let older = self.pins().filter(|pin| pin.index < newest);
        older.fold(0, |all, pin| {
            all ^ source::of(loc_rib, self.family).skips(pin.span, pin.index, newest)
        })
    }

    /// Whether a table agrees with the one that last served it, and with itself, on the rows by which it holds moved routes.
    /// A view that defers withdrawals reads each row at two indexes, so it would otherwise hold one route by two rows.
    pub(super) fn has_its_past_in(&self, loc_rib: &LocRib) -> bool {
        let (source, newest) = (source::of(loc_rib, self.family), self.newest());
        let mut deferring =
            (self.ranges.within(Span::ALL)).filter(|(_, view)| view.defers_withdrawals());
        self.skips == self.skips_in(loc_rib)
            && deferring.all(|(span, view)| {
                source.has_one_past(span, [view.deferred_from, view.index], newest)
            })
    }

    /// Gives some spans the view that a step has brought them to.
    pub(super) fn advance(&mut self, spans: impl IntoIterator<Item = Span>, to: View) {
        (spans.into_iter()).for_each(|span| self.ranges.set(span, to));
        if to.index >= self.moved_up_to {
            self.moved_up_to = LogIndex(0);
        }
    }

    /// Gives the routes that are ahead in a span a later view. Those that are `left` keep theirs, each as a range.
    pub(super) fn advance_ahead(&mut self, span: Span, to: View, left: &[Position]) {
        let (newest, ahead) = (self.newest(), self.ranges.ahead().cloned());
        let mut ahead = ahead.expect("some routes are ahead");
        for &position in left {
            (self.ranges).set(Span::new(position, position + 1), ahead.views.at(position));
        }
        if !left.is_empty() {
            let sent =
                (ahead.positions.iter()).filter(|position| left.binary_search(position).is_err());
            ahead.positions = sent.copied().collect();
        }
        ahead.views.set(span, to);
        self.ranges.set_ahead(Some(ahead));
        self.keep_newest(newest);
    }

    /// Adds routes that have been brought to the view of those that are ahead already.
    pub(super) fn add_ahead(&mut self, mut sent: Vec<Position>, view: View, examined: LogIndex) {
        let (newest, ahead) = (self.newest(), self.ranges.ahead());
        assert!(ahead.is_none_or(|ahead| ahead.views.only() == Some(view)));
        let positions = match ahead {
            None if sent.is_empty() => return,
            Some(ahead) if sent.is_empty() => Arc::clone(&ahead.positions),
            _ => {
                sent.extend(self.ranges.positions_ahead());
                // This sort merges the two ordered runs in linear time.
                sent.sort();
                sent.into()
            }
        };
        self.ranges.set_ahead(Some(Ahead {
            views: Views::of_all(view),
            positions,
            examined,
        }));
        self.keep_newest(newest);
    }

    /// The moves up to the peer's former [`TableAdjRibOut::newest`] stay withdrawn, also if no view is as new.
    fn keep_newest(&mut self, newest: LogIndex) {
        self.moved_up_to = match self.ranges.newest() < newest {
            true => newest,
            false => LogIndex(0),
        };
    }

    /// Each view of the routes that are ahead pins the whole table, as peers with the same view then have one pin.
    /// A range also pins the index from which it defers withdrawals, and the later ones at which other ranges wait for it.
    pub(super) fn pins(&self) -> impl Iterator<Item = Pin> {
        let mut targets = SmallVec::<[LogIndex; 2]>::new();
        for view in self.ranges.views().filter(|it| it.defers_withdrawals()) {
            if !targets.contains(&view.index) {
                targets.push(view.index);
            }
        }
        let mut ahead = SmallVec::<[View; 1]>::from_iter(self.ranges.parts_ahead().map(|it| it.1));
        ahead.sort_unstable();
        ahead.dedup_by_key(|view| view.index);
        let (family, ranges) = (self.family, self.ranges.within(Span::ALL));
        let ranges = ranges.chain(ahead.into_iter().map(|view| (Span::ALL, view)));
        (ranges.filter(|(_, view)| !view.is_empty())).flat_map(move |(span, view)| {
            let mut indexes = targets.clone();
            indexes.retain(|target| *target > view.index);
            indexes.push(view.index);
            indexes.extend(view.defers_withdrawals().then_some(view.deferred_from));
            indexes.into_iter().map(move |index| Pin {
                family,
                index,
                span,
            })
        })
    }
}

/// What a peer holds of all its families. The default is that of a new session.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AdjRibOut {
    /// In order of family.
    pub(super) tables: SmallVec<[TableAdjRibOut; 2]>,
    /// None unless the session has RT-constrain.
    pub(super) filters: Option<Arc<Filters>>,
}

impl AdjRibOut {
    /// Asks for all routes of one of the session's families again (RFC 2918).
    pub fn request_refresh(&mut self, family: Family) {
        self.of_mut(family).wants_refresh = true;
    }

    /// Sends no End-of-RIB in these families until [`AdjRibOut::allow_end_of_rib`]. Routes go out as usual.
    pub fn withhold_end_of_rib(&mut self, families: impl Iterator<Item = Family>) {
        for family in families {
            let table = self.of_mut(family);
            if table.owed == Owed::EndOfRib {
                table.postponed = Postponed::UntilRestarted;
            }
        }
    }

    /// Whether some family's End-of-RIB is withheld.
    pub fn withholds_end_of_rib(&self) -> bool {
        (self.tables.iter()).any(|it| it.postponed == Postponed::UntilRestarted)
    }

    /// Lets a withheld End-of-RIB follow all decisions up to `index`, and the routes that were postponed by then.
    pub fn allow_end_of_rib(&mut self, index: LogIndex) {
        for table in &mut self.tables {
            if table.postponed == Postponed::UntilRestarted {
                table.postponed = Postponed::Undecided(index);
            }
        }
    }

    /// The states of the Loc-RIB that a node must know to serve this peer.
    pub fn pins(&self) -> impl Iterator<Item = Pin> {
        self.tables.iter().flat_map(TableAdjRibOut::pins)
    }

    /// The configurations that a node must know to serve this peer. Some come more than once.
    pub fn versions(&self) -> impl Iterator<Item = PolicyVersion> {
        let held = self.views().filter(|view| !view.is_empty());
        held.flat_map(|view| (view.rules.oldest..=view.rules.newest).map(PolicyVersion))
    }

    /// The index up to which the peer has been sent every decision. Zero inside a first table.
    pub fn reached(&self) -> LogIndex {
        let served = self
            .tables
            .iter()
            .filter(|it| !it.rests_at(View::default()));
        let indexes = served
            .flat_map(|it| it.ranges.views())
            .map(View::complete_at);
        indexes.min().unwrap_or_default()
    }

    /// No Loc-RIB that is older may serve it (I5).
    pub fn newest(&self) -> LogIndex {
        let each = self.tables.iter().map(TableAdjRibOut::newest);
        each.max().unwrap_or_default()
    }

    /// Whether the peer has been sent End-of-RIB in each of its families.
    pub fn has_first_table(&self) -> bool {
        !self.tables.is_empty() && self.tables.iter().all(|it| it.owed != Owed::EndOfRib)
    }

    /// Whether it has had its first table, and waits for no refresh.
    pub fn is_sent_only_changes(&self) -> bool {
        let is_whole = |it: &TableAdjRibOut| it.owed == Owed::Nothing && !it.wants_refresh;
        !self.tables.is_empty() && self.tables.iter().all(is_whole)
    }

    /// Whether it is sent only changes, and holds each table as of one index.
    pub fn is_level(&self) -> bool {
        let is_complete = |view: View| !view.defers_withdrawals();
        self.is_sent_only_changes()
            && (self.tables.iter()).all(|it| it.ranges.only().is_some_and(is_complete))
    }

    /// In how many tables the peer has a backlog, or is owed the rest of a first table or refresh.
    pub fn tables_behind(&self) -> usize {
        let is_behind =
            |table: &&TableAdjRibOut| table.ranges.len() > 1 || table.owed != Owed::Nothing;
        self.tables.iter().filter(is_behind).count()
    }

    /// How many ranges the peer has in all tables.
    pub fn range_count(&self) -> usize {
        self.tables.iter().map(|table| table.ranges.len()).sum()
    }

    /// Whether it pins nothing.
    pub fn holds_nothing(&self) -> bool {
        self.views().all(View::is_empty)
    }

    pub(super) fn views(&self) -> impl Iterator<Item = View> {
        self.tables.iter().flat_map(|it| it.ranges.views())
    }

    #[inline]
    pub(super) fn of(&self, family: Family) -> Option<&TableAdjRibOut> {
        self.tables.iter().find(|it| it.family == family)
    }

    pub(super) fn of_mut(&mut self, family: Family) -> &mut TableAdjRibOut {
        let at = self.tables.partition_point(|it| it.family < family);
        if self.tables.get(at).is_none_or(|it| it.family != family) {
            self.tables.insert(at, TableAdjRibOut::new(family));
        }
        &mut self.tables[at]
    }
}
