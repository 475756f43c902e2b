//! Export from one family's table: which pass a cursor takes next, and its next parcel of that.
//!
//! Passes are cached, and a chunk is encoded when the first session of an update group asks for it.
//! The passes of a group form one chain, each beginning where the last ended. Sessions that keep up
//! sit at its head, and those a little behind follow it. Any other pass is made to end on it.

use std::{collections::BTreeMap, net::IpAddr, sync::Arc};

use guard::{Cost, Incident, Stage};
use ids::LogIndex;

use super::{
    cache::Cache,
    chunk::{Charge, Chunk, Slice},
    closing,
    deferred::Deferred,
    overdue::Overdue,
    parcel::Parcel,
    pass::Pass,
    plan::Span,
    position::Position,
    resources::Resources,
    review::{self, Awaited, Reviews},
    sent_early::SentEarly,
    table_cursor::TableCursor,
    update_group::UpdateGroup,
};
use crate::{family::TableFormat, loc_rib::Table};

/// What came of a pull. Only [`Pulled::Slices`] changes the cursor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pulled {
    /// The cursor moved, perhaps with no bytes to send.
    Slices,
    /// The peer has been sent all that there is.
    UpToDate,
    /// A pass is being prepared or may not begin yet, or the Loc-RIB is behind the cursor or the group.
    Later,
    /// Withdrawals that the peer needs have been forgotten, so its session must end.
    BehindHorizon,
    /// A bug keeps its update group from being sent any route, so its session must end.
    Unencodable,
}

/// What a session remembers of one table beside its cursor.
#[derive(Default)]
pub(super) struct TableNotes<F: TableFormat> {
    pub(super) deferred: Deferred<F>,
    pub(super) sent_early: SentEarly<F>,
    /// The newer update group of the review that it is waiting for, and how often that has changed.
    pub(super) reviewed_for: Option<(u64, u8)>,
    /// The routes that a marker waits for, as reviews have found.
    pub(super) awaited: Awaited<F>,
    awaited_charge: Option<Charge>,
    /// This table has served the cursor, and would have refused it in a gap.
    pub(super) has_served: bool,
}

impl<F: TableFormat> TableNotes<F> {
    pub(super) fn set_awaited(&mut self, awaited: Awaited<F>, resources: &Resources) {
        let bytes = review::bytes_of::<F>(awaited.len());
        self.awaited_charge = Some(resources.awaited.charge(bytes));
        self.awaited = awaited;
    }

    fn await_nothing(&mut self) {
        if self.awaited_charge.take().is_some() {
            self.awaited.clear();
        }
    }

    /// Remembers what a parcel has deferred for `peer`, and what it has sent early.
    fn take(
        &mut self,
        (start, parcel): (&Position<F>, &Parcel<F>),
        (pass, peer): (&Pass, IpAddr),
        cursor: &mut TableCursor<F>,
        resources: &Resources,
    ) {
        if let Some((withheld, list)) = &parcel.withheld {
            cursor.withheld = Some(withheld.with(cursor.withheld));
            if cursor.owes_marker() && self.deferred.can_spare_room_for(list) {
                self.deferred.add(list, (pass, peer), cursor);
            }
        }
        if let Some(up_to) = parcel.current_to.filter(|&it| it > pass.to) {
            (self.sent_early).add_all(start.clone()..parcel.end.clone(), up_to);
        }
        for part in &parcel.parts {
            if let Some(list) = &part.deferred {
                self.deferred.add(list, (pass, peer), cursor);
            }
            if pass.is_closing
                && let Some(marks) = resources.lend_marks(&part.sent_early)
            {
                self.sent_early.add(parcel.end.clone(), marks);
            }
        }
    }

    /// Takes a cursor out of its closing pass. The next pass spares what that has sent, if it can.
    fn leave_closing_pass(&mut self, cursor: &mut TableCursor<F>, table: &Table<F>) {
        if let Some((pass, next)) = cursor.underway().filter(|_| cursor.can_close_in_parts()) {
            (self.sent_early).leave(&pass, cursor.closing.start()..next.clone());
        }
        cursor.give_up_pass(table);
    }
}

/// One session's pull from one table.
pub(super) struct Request<'a> {
    pub(super) group: &'a Arc<UpdateGroup>,
    pub(super) peer: IpAddr,
    /// No first pass may end before this index of the log, unless the table has not changed since.
    pub(super) floor: LogIndex,
    /// The peer holds no route of any family.
    pub(super) holds_nothing: bool,
    /// If not, only passes that some session has already begun are served.
    pub(super) may_begin: bool,
    /// What is left of the pull, if another family has used some. What may not fit waits for the next.
    pub(super) room_bytes: Option<usize>,
}

pub(super) struct GroupState {
    pub(super) group: Arc<UpdateGroup>,
    /// Where its newest pass ends.
    pub(super) head: LogIndex,
    pub(super) health: Health,
}

/// Whether encoding for a group has failed whatever the route.
pub(super) enum Health {
    Sound,
    /// It has, in an encoder that it shared with other groups.
    Suspect,
    Failing(guard::Bug),
}

impl GroupState {
    #[inline]
    pub(super) fn of<'a>(
        all: &'a mut BTreeMap<u64, GroupState>,
        group: &Arc<UpdateGroup>,
    ) -> &'a GroupState {
        all.entry(group.fingerprint())
            .or_insert_with(|| GroupState {
                group: Arc::clone(group),
                head: LogIndex(0),
                health: Health::Sound,
            })
    }

    /// Whether a pass could be the next link of its chain.
    pub(super) fn is_extended_by(&self, pass: &Pass) -> bool {
        !pass.is_first() && *pass == Pass::plain(self.head, pass.to, self.group.fingerprint())
    }
}

#[derive(Default)]
pub(super) struct TableExporter<F: TableFormat> {
    /// By fingerprint.
    pub(super) groups: BTreeMap<u64, GroupState>,
    pub(super) cache: Cache<F>,
    pub(super) overdue: Overdue<F>,
    pub(super) reviews: Reviews<F>,
}

impl<F: TableFormat> TableExporter<F> {
    #[inline]
    pub(super) fn turn<'a>(
        &'a mut self,
        table: &'a Table<F>,
        resources: &'a mut Resources,
    ) -> Turn<'a, F> {
        let TableExporter {
            groups,
            cache,
            overdue,
            reviews,
        } = self;
        Turn {
            table,
            groups,
            cache,
            overdue,
            reviews,
            resources,
        }
    }

    /// Drops what none of these cursors will ask for.
    pub(super) fn trim(&mut self, cursors: &[&TableCursor<F>]) {
        self.cache.trim(cursors);
        let is_in_parts = |it: &TableCursor<F>| it.reviewed_from().is_some();
        self.reviews.retain(|&[former, _], _| {
            (cursors.iter()).any(|it| is_in_parts(it) && it.closing.rules == Some(former))
        });
        self.groups.retain(|&fingerprint, state| {
            let mut needed = cursors.iter().flat_map(|cursor| cursor.needed_groups());
            let is_used = needed.any(|it| it == fingerprint);
            if !is_used {
                // Or a shared encoder would go on making its chain for nobody.
                state.head = LogIndex(0);
            }
            is_used || Arc::strong_count(&state.group) > 1
        });
    }
}

/// A table's exporter, with all that it needs to serve a pull.
pub(super) struct Turn<'a, F: TableFormat> {
    pub(super) table: &'a Table<F>,
    pub(super) groups: &'a mut BTreeMap<u64, GroupState>,
    pub(super) cache: &'a mut Cache<F>,
    overdue: &'a mut Overdue<F>,
    pub(super) reviews: &'a mut Reviews<F>,
    pub(super) resources: &'a mut Resources,
}

impl<F: TableFormat> Turn<'_, F> {
    /// Appends to `out` the slices of one parcel at most, with any markers that belong before or
    /// after it, and moves the cursor past them.
    pub(super) fn pull(
        &mut self,
        request: Request<'_>,
        cursor: &mut Option<Arc<TableCursor<F>>>,
        notes: &mut TableNotes<F>,
        out: &mut Vec<Slice>,
    ) -> Pulled {
        let (table, group, fresh) = (self.table, request.group, TableCursor::default());
        let before = cursor.as_deref().unwrap_or(&fresh);
        if table.changed() < before.seen() || !group.is_ranked_in(table) {
            return Pulled::Later;
        }
        let suspects = &self.resources.suspects;
        let released = Some(suspects.releases()).filter(|&it| before.has_missed_a_release(it));
        // Only the log's count of releases means the same on every node. Until then even a cached
        // parcel will not do, as it may take the peer to hold what was withheld.
        if released.is_some() && suspects.is_ahead_of_log() {
            return Pulled::Later;
        }
        // Another node may have taken it out of one of this table's gaps, and left out a route that flapped.
        if !notes.has_served && before.is_abandoned_by(table) {
            return Pulled::BehindHorizon;
        }
        notes.has_served = true;
        if released.is_none() && before.is_at_rest(table.changed(), group) {
            notes.sent_early.clear();
            notes.await_nothing();
            return self.admit(group, request.peer).unwrap_or(Pulled::UpToDate);
        }
        (notes.deferred).restore(before.lists.clone(), &mut self.overdue.decoded);
        let mut moved = before.clone();
        if let Some(releases) = released {
            moved.follow_release(releases, table);
            // Or the peer is taken to hold a path that was withheld, and loses its only other one (I8).
            if group.has_path_ids() {
                moved.doubt_rest_of_pass();
            }
            notes.deferred = Deferred::default();
        }
        if moved.oldest_needed().is_none() {
            // A new session must get neither the former rules nor a mixture of the two.
            if group.transition().is_some() && (request.holds_nothing || !moved.has_first_table()) {
                return Pulled::Later;
            }
            moved.start_no_earlier_than(request.floor.min(table.changed()), group);
        }
        if (moved.oldest_needed()).is_some_and(|index| index < table.forgotten()) {
            return Pulled::BehindHorizon;
        }
        moved.enter_transition(group);
        // The next review needs it, though the cursor may be sent nothing under it before then.
        if moved.closing.rules.is_some() {
            GroupState::of(self.groups, group);
        }
        self.recall_common(&moved, group);
        let unfinished = self.unfinished(&moved, group);
        let group = unfinished.as_ref().unwrap_or(group);
        if (moved.underway())
            .is_some_and(|(it, _)| it.is_closing && it.group != group.fingerprint())
        {
            notes.leave_closing_pass(&mut moved, table);
            *cursor = Some(Arc::new(moved));
            return Pulled::Slices;
        }
        if !moved.closing.awaits {
            notes.await_nothing();
        } else if notes.awaited.is_empty() {
            moved.closing.call_off_marker();
        }
        if moved.needs_review(request.group) {
            let pulled = self.review(request.group, &mut moved, notes);
            if pulled == Pulled::Slices {
                *cursor = Some(Arc::new(moved));
            }
            return pulled;
        }
        notes.reviewed_for = None;
        let goes_on_in_common = self.leave_rules(&mut moved, group);
        if moved.held().any(|span| table.has_gap_in(&span)) {
            return Pulled::BehindHorizon;
        }
        if goes_on_in_common {
            *cursor = Some(Arc::new(moved));
            return Pulled::Slices;
        }
        match self
            .admit(group, request.peer)
            .unwrap_or_else(|| self.advance(request, group, &mut moved, notes, out))
        {
            Pulled::UpToDate if moved == *before => {
                let is_overdue = notes
                    .deferred
                    .first_due(table.passed().min(moved.reached()))
                    .is_some();
                if is_overdue {
                    Pulled::Later
                } else {
                    Pulled::UpToDate
                }
            }
            // A trim keeps a plan only for a cursor that has the name of the plan's group.
            Pulled::Later if moved.group().is_some() && moved.group() != before.group() => {
                *cursor = Some(Arc::new(moved));
                Pulled::Slices
            }
            Pulled::UpToDate | Pulled::Slices => {
                *cursor = Some(Arc::new(moved));
                Pulled::Slices
            }
            other => other,
        }
    }

    /// Makes a group known. Returns what its sessions are told if nothing can be encoded for it.
    #[inline]
    fn admit(&mut self, group: &Arc<UpdateGroup>, peer: IpAddr) -> Option<Pulled> {
        let state = GroupState::of(self.groups, group);
        let Health::Failing(bug) = &state.health else {
            return None;
        };
        self.resources.suspects.note(Incident {
            peer,
            prefix: None,
            stage: Stage::Encode,
            bug: bug.clone(),
            cost: Cost::Session,
        });
        Some(Pulled::Unencodable)
    }

    /// Sends the deferred withdrawals that are due, or else takes one step of a pass. After a step it
    /// says [`Pulled::UpToDate`], and the caller sees whether the cursor has moved.
    fn advance(
        &mut self,
        Request {
            group: newest,
            peer,
            may_begin,
            room_bytes,
            ..
        }: Request<'_>,
        group: &Arc<UpdateGroup>,
        cursor: &mut TableCursor<F>,
        notes: &mut TableNotes<F>,
        out: &mut Vec<Slice>,
    ) -> Pulled {
        if cursor.stands_still() {
            let session = (&mut *cursor, &mut *notes);
            match room_bytes.map_or_else(
                || self.settle(group, peer, session, out),
                |_| Some(Pulled::Later),
            ) {
                Some(pulled) => return pulled,
                None => cursor.stop_settling(),
            }
        }
        if cursor.outstanding.is_some() && cursor.underway().is_none() {
            let (table, session) = (self.table, (&mut *cursor, &mut notes.deferred));
            if session.0.group() == Some(group.fingerprint())
                && room_bytes.is_none()
                && self
                    .overdue
                    .send(self.resources, table, group, peer, session, out)
            {
                return Pulled::Slices;
            }
            if notes.deferred.is_empty() {
                cursor.recheck(table.passed());
            }
        }
        let Some((pass, start)) = self.choose(group, cursor, may_begin) else {
            return Pulled::Later;
        };
        notes.sent_early.follow(&pass);
        let pass = Pass {
            spares: notes.sent_early.spares(&pass),
            may_hold_newborn: cursor.may_hold_newborn(self.table),
            ..pass
        };
        // Sessions that differ only in those are to take the same span, and so share its plan.
        if pass != pass.as_recorded() && cursor.underway().is_none() {
            self.cache.reserve(&pass.as_recorded(), self.table);
        }
        let mut parcel = None;
        if !pass.is_empty() && start != Position::END {
            let is_in_a_gap = |it: &Parcel<F>| {
                it.ahead_at
                    .is_some_and(|at| self.table.has_gap_in(&(at..=at)))
            };
            if pass.is_closing && self.cache.parcel(&pass, &start).is_some_and(is_in_a_gap) {
                self.cache.drop_parcels_of(&pass);
            }
            parcel = self.cache.parcel(&pass, &start);
            if parcel.is_none() {
                self.prepare(
                    group,
                    &pass,
                    &start,
                    &notes.sent_early,
                    room_bytes.is_none(),
                );
                parcel = self.cache.parcel(&pass, &start);
            }
            if parcel.is_none_or(|it| room_bytes.is_some_and(|room| it.wire_bytes() > room)) {
                return Pulled::Later;
            }
        }
        if parcel.is_some_and(|it| it.has_outlived_its_rules(newest)) {
            self.leave_rules(cursor, newest);
        } else {
            if cursor.underway().is_none() {
                push_markers(cursor.begin(&pass, group, self.table), out);
            }
            if let Some(parcel) = parcel {
                parcel.cut_for(peer, &self.resources.meter, out);
                notes.take((&start, parcel), (&pass, peer), cursor, self.resources);
                cursor.step(&pass, parcel.end.clone(), parcel.left_out);
                if let Some(index) = parcel.ahead_at {
                    cursor.note_sent_ahead(index, self.table);
                }
            } else if start == Position::END {
                cursor.step(&pass, Position::END, LogIndex(0));
            }
            let end = &parcel.map_or(Position::END, |it| it.end.clone());
            if *end == Position::END && pass.is_closing && cursor.closing.done.is_some() {
                notes.leave_closing_pass(cursor, self.table);
                push_markers(cursor.finish_parts(group), out);
                // It had been settling already, and gets on with that before the next change can come between.
                if start == Position::END && cursor.is_settling() && room_bytes.is_none() {
                    self.settle(group, peer, (cursor, notes), out);
                }
            } else if *end == Position::END {
                push_markers(cursor.finish(&pass, [group, newest], self.table), out);
            } else if pass.is_closing
                && closing::ends_a_stretch(&start, end)
                && cursor.can_close_in_parts()
                && cursor.closing.is_lull(self.table)
            {
                notes.leave_closing_pass(cursor, self.table);
            } else if pass.is_closing {
                cursor.make_room(notes.deferred.needs_room());
            }
        }
        Pulled::UpToDate
    }

    /// The update group of the pass that a cursor is in, if that leads to the same rules as `newest`.
    /// Giving such a pass up would leave nothing known about what the peer holds. A closing pass
    /// cannot go on, as it may meet decisions that are too new for its update group. A transition is left
    /// only at a parcel that has outlived its rules.
    fn unfinished(
        &self,
        cursor: &TableCursor<F>,
        newest: &UpdateGroup,
    ) -> Option<Arc<UpdateGroup>> {
        let (pass, _) = cursor.underway().filter(|(pass, _)| !pass.is_closing)?;
        let begun = &self.groups.get(&pass.group)?.group;
        let leads_there = match begun.pair() {
            Some([_, newer]) => newer.fingerprint() == newest.fingerprint(),
            None => begun.transition()?.leads_to(newest),
        };
        leads_there.then(|| Arc::clone(begun))
    }

    /// The pass that a cursor takes next, and where in it.
    fn choose(
        &mut self,
        group: &Arc<UpdateGroup>,
        cursor: &TableCursor<F>,
        may_begin: bool,
    ) -> Option<(Pass, Position<F>)> {
        if let Some((pass, next)) = cursor.underway() {
            return Some((pass, next.clone()));
        }
        let mut pass = cursor.next_pass(self.table, group);
        // A peer that is sent nothing goes on holding nothing: its cursor rests, and pins nothing.
        if pass.is_first() && group.sends_nothing() {
            pass.to = pass.from;
        }
        if pass.is_empty() {
            return Some((pass, Position::START));
        }
        if let Some(begun) = self.cache.find(&pass, cursor.seen(), self.table) {
            return Some((begun, cursor.start_of(&begun)));
        }
        may_begin.then(|| {
            if let Some(to) = self.end_in_same_class(group, &pass, cursor.seen()) {
                pass.to = to;
            }
            self.extend_chain(group, &pass);
            (pass, cursor.start_of(&pass))
        })
    }

    /// The other groups that could share chunks with this one in a pass.
    pub(super) fn same_class<'a>(
        &'a self,
        group: &'a UpdateGroup,
        pass: &'a Pass,
    ) -> impl Iterator<Item = (Pass, &'a GroupState)> {
        let groups = self.groups.iter().filter(move |&(&fingerprint, state)| {
            state.group.sharing_class() == group.sharing_class()
                && fingerprint != pass.group
                && !pass.changes_group()
        });
        groups.map(|(&fingerprint, group)| (pass.under(fingerprint), group))
    }

    /// Where a big pass ends that another group of its sharing class has begun, and that can stand in for `wanted`.
    fn end_in_same_class(
        &self,
        group: &UpdateGroup,
        wanted: &Pass,
        least: LogIndex,
    ) -> Option<LogIndex> {
        let begun = (self.same_class(group, wanted))
            .filter_map(|(pass, _)| self.cache.find(&pass, least, self.table));
        begun
            .filter(|pass| self.cache.is_planned(pass))
            .map(|pass| pass.to)
            .max()
    }

    /// Brings the head of a group's chain to where a new pass ends. Otherwise sessions that pull
    /// at different moments would step over each other for ever, and never share a chunk.
    fn extend_chain(&mut self, group: &Arc<UpdateGroup>, pass: &Pass) {
        let Some(state) = self.groups.get_mut(&pass.group) else {
            return;
        };
        let head = state.head;
        state.head = head.max(pass.to);
        let link = Pass::plain(head, pass.to, pass.group);
        if link.is_first() || head >= pass.to || link == *pass || head < self.table.forgotten() {
            return;
        }
        if self.resources.spent.has_room()
            && let Some(share) = Span::of(&link).at_once(self.table)
        {
            self.encode(group, &link, share, &SentEarly::default());
        }
    }
}

pub(super) fn push_markers(markers: Vec<u8>, out: &mut Vec<Slice>) {
    if !markers.is_empty() {
        out.push(Chunk::new(markers.into()).into());
    }
}
