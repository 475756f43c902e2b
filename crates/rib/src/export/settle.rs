//! Settling all of a peer's deferred withdrawals by the decisions of the moment (I8).
//!
//! `overdue` judges by what the peer's cursor has reached, and a slow peer may find a route that flaps
//! unproven at every look. So a cursor that has been hastened stays where it is after a complete pass,
//! and watches those routes alone. Each is announced as soon as it has a path that the peer may see,
//! or withdrawn as soon as a decision without one has passed the barrier. So are the routes that its marker
//! awaits after a `review`, unless a pass has dealt with them since.
//!
//! Lists that outgrow their budget are lost, and in a flood those of every pass might. So a closing pass that
//! has deferred much stops, and settles the routes that are behind it.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    ops::Range,
};

use bgp::Route;
use guard::Suspects;
use ids::LogIndex;

use super::{
    chunk::Slice,
    deferred::{Deferred, NO_PATH, WITHHELD},
    pass::Pass,
    position::Position,
    review::Awaited,
    rows::{Cost, ROW_BYTES},
    sent_early::{self, Mark, SentEarly},
    table_cursor::TableCursor,
    table_exporter::{Pulled, TableNotes, Turn, push_markers},
    update_group::{UpdateGroup, len_with_id},
};
use crate::{
    family::TableFormat,
    limits::CHUNK_BYTES,
    loc_rib::{Entry, Table},
};

/// The most that an UPDATE holds besides its routes and the attributes that they are stored with.
const UPDATE_OVERHEAD: usize = 64;

/// Added to the path id of a line that is only awaited.
const AWAITED: u32 = NO_PATH + 1;

impl<F: TableFormat> Turn<'_, F> {
    /// Settles what can be settled now, and after the last of it sends the marker that is owed.
    /// None if only a pass can get any further.
    pub(super) fn settle(
        &mut self,
        group: &UpdateGroup,
        peer: IpAddr,
        (cursor, notes): (&mut TableCursor<F>, &mut TableNotes<F>),
        out: &mut Vec<Slice>,
    ) -> Option<Pulled> {
        let has_lost_lists = cursor.outstanding.is_some() && notes.deferred.is_empty();
        if (cursor.group()).is_some_and(|it| it != group.fingerprint()) || has_lost_lists {
            return None;
        }
        // Without a group, the peer is not known to hold any route as it would be sent now.
        if cursor.group().is_none() {
            notes.sent_early.clear();
        }
        if !self.resources.spent.has_room() {
            self.resources.spent.is_awaited = true;
            return Some(Pulled::Later);
        }
        let underway = cursor.underway();
        let view = View {
            table: self.table,
            group,
            suspects: &self.resources.suspects,
            peer,
            from: match (underway, cursor.group()) {
                (Some((pass, _)), _) => pass.to,
                (None, Some(_)) => cursor.reached(),
                (None, None) => LogIndex(0),
            },
            passed: underway.map(|(_, next)| cursor.closing.start()..next.start_of_route()),
            sent_early: &notes.sent_early,
        };
        // If a path triggers a bug, a pass knows how to find it.
        let go_through = || view.go_through(&notes.deferred, &notes.awaited);
        let (round, bytes) = guard::run(go_through).ok()??;
        self.resources.spent.add(round.cost);
        let is_over = !round.left.iter().any(|it| view.covers(&it.key));
        let is_in_a_pass = view.passed.is_some();
        if !round.has_moved && !is_over {
            notes.deferred.next_line = round.stopped_at.unwrap_or(0);
            self.resources.spent.is_awaited |= round.stopped_at.is_some();
            return Some(Pulled::Later);
        }
        if !bytes.is_empty() {
            out.push(self.resources.meter.chunk(bytes.into()).into());
        }
        // Marks are in the order of their pass, so in the middle of one there are none.
        if !is_in_a_pass
            && let Some(marks) = self.resources.lend_marks(&sent_early::list(round.marks))
        {
            notes.sent_early.follow(&Pass {
                is_closing: true,
                ..Pass::plain(LogIndex(0), cursor.reached(), group.fingerprint())
            });
            notes.sent_early.add(Position::END, marks);
        }
        cursor.run_ahead(round.newest, self.table);
        let (awaited, left): (Vec<_>, _) =
            (round.left.into_iter()).partition(|it| it.path_id >= AWAITED);
        let awaited = awaited.into_iter().map(|it| (it.key, it.path_id - AWAITED));
        notes.set_awaited(awaited.collect(), self.resources);
        cursor.closing.awaits = !notes.awaited.is_empty();
        notes.deferred.replace(left, peer, cursor);
        if is_over && is_in_a_pass {
            cursor.make_room(false);
        } else if is_over {
            push_markers(cursor.conclude(group), out);
        }
        Some(Pulled::Slices)
    }
}

/// What has come of one look at the lines.
struct Round<F: TableFormat> {
    /// Those that it has not looked at, and then those that must wait.
    left: Vec<Route<F>>,
    /// The number of the first line that there was no room for.
    stopped_at: Option<usize>,
    has_moved: bool,
    /// The newest change that the peer is sent.
    newest: LogIndex,
    marks: Vec<Mark>,
    cost: Cost,
}

/// The table as one peer sees it.
struct View<'a, F: TableFormat> {
    table: &'a Table<F>,
    group: &'a UpdateGroup,
    suspects: &'a Suspects,
    peer: IpAddr,
    /// Passes have dealt with every entry that is no newer, and with those that were `sent_early`.
    from: LogIndex,
    sent_early: &'a SentEarly<F>,
    /// Inside a pass, what that has gone by. A cached chunk may have an older decision of any other route (I5).
    passed: Option<Range<Position<F>>>,
}

type Visible<'a, F> = (Cow<'a, [u8]>, Route<F>);

impl<'a, F: TableFormat> View<'a, F> {
    fn covers(&self, key: &F::Key) -> bool {
        let shard = F::shard(key);
        (self.passed.as_ref())
            .is_none_or(|it| it.contains(&Position::new(shard.index(), shard, key)))
    }

    /// Also returns the messages. None if a route waits for its quarantined path to be replaced.
    fn go_through(
        &self,
        deferred: &Deferred<F>,
        awaited: &Awaited<F>,
    ) -> Option<(Round<F>, Vec<u8>)> {
        let mut round = Round {
            left: Vec::new(),
            stopped_at: None,
            has_moved: false,
            newest: LogIndex(0),
            marks: Vec::new(),
            cost: Cost::default(),
        };
        let (mut announced, mut withdrawn) = (BTreeMap::new(), Vec::new());
        let (mut waiting, mut met) = (Vec::new(), BTreeSet::new());
        let lines = deferred.lists().flat_map(|list| list.routes_of(self.peer));
        let named = |(key, id): &(F::Key, u32)| Route::named(key.clone(), id + AWAITED);
        let awaited = Vec::from_iter(awaited.iter().map(named));
        for (number, line) in lines.chain(&awaited).enumerate() {
            guard::progress();
            if !met.insert((&line.key, line.path_id)) {
                continue;
            }
            if number < deferred.next_line || !self.covers(&line.key) {
                waiting.push(line.clone());
                continue;
            }
            if round.cost.bytes() >= CHUNK_BYTES {
                round.left.push(line.clone());
                round.stopped_at.get_or_insert(number);
                continue;
            }
            round.cost.read += ROW_BYTES;
            let path_id = line.path_id % AWAITED;
            let (mut is_replaced, mut withdraws) = (false, line.path_id < WITHHELD);
            if let Some(id) = self.table.find(&line.key) {
                let entry = self.table.entry(id);
                let visible = self.visible(entry, path_id, &mut round.cost);
                if visible.is_none() && line.path_id == WITHHELD {
                    round.has_moved = true;
                    continue;
                }
                let visible = visible?;
                let has_passed = self.table.has_passed(id.shard(), &entry.key, entry.index);
                if visible.is_none() && entry.decision.is_some() && !has_passed {
                    waiting.push(line.clone());
                    continue;
                }
                let changed = self.group.changed(entry, self.table.since(id));
                let is_new = changed > self.from && !self.sent_early.contains(&line.key, changed);
                is_replaced = (visible.as_ref()).is_some_and(|it| it.1.path_id == path_id);
                withdraws |= is_new && line.path_id >= AWAITED;
                if is_new && (visible.is_some() || withdraws) {
                    round.newest = round.newest.max(changed);
                    // With path ids, the next pass has the other paths to send.
                    let mark = || sent_early::mark::<F>(&line.key, changed);
                    round.marks.extend((!self.group.has_path_ids()).then(mark));
                }
                if let Some((attrs, route)) = visible.filter(|_| is_new) {
                    round.cost.written += UPDATE_OVERHEAD + attrs.len() + len_with_id(&route);
                    announced.insert((route.key.clone(), route.path_id), (attrs, route));
                }
            }
            round.has_moved = true;
            if !is_replaced && withdraws {
                let route = Route::named(line.key.clone(), path_id);
                round.cost.written += len_with_id(&route);
                withdrawn.push(route);
            }
        }
        round.left.append(&mut waiting);
        Some((round, self.write(announced.into_values(), &withdrawn)))
    }

    /// The path that the peer is sent under `wanted`, or else the best that it is sent, if there is any.
    fn visible(
        &self,
        entry: &Entry<F>,
        wanted: u32,
        cost: &mut Cost,
    ) -> Option<Option<Visible<'a, F>>> {
        let Some(held) = entry.decision else {
            return Some(None);
        };
        let (group, mut found) = (
            self.group.for_decision(&entry.key, held.id, self.table),
            None,
        );
        for (path_id, path, payload) in group.select(self.table.choice(held)) {
            guard::progress();
            if self.suspects.holds_route(path.source, path.attrs) {
                return None;
            }
            if path.source != self.peer && (found.is_none() || path_id == wanted) {
                cost.read += group.cost_of_key() + group.cost_of_attributes(path.attrs.len());
                let route = Route {
                    key: entry.key.clone(),
                    payload,
                    path_id,
                };
                let attrs = group.sent_attributes(&route, &path);
                found = attrs.map(|attrs| (attrs, route)).or(found);
            }
        }
        Some(found)
    }

    /// Announcements come first, so that no peer is left without a path in between.
    fn write(
        &self,
        announced: impl Iterator<Item = Visible<'a, F>>,
        withdrawn: &[Route<F>],
    ) -> Vec<u8> {
        let (mut packed, mut bytes) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        announced.for_each(|(attrs, route)| packed.entry(attrs).or_default().push(route));
        for (attrs, routes) in packed {
            guard::progress();
            let written = Route::announce(&mut bytes, &attrs, &routes, self.group.dialect());
            debug_assert!(written.is_ok(), "only routes that fit are visible");
        }
        Route::withdraw(&mut bytes, withdrawn, self.group.dialect());
        bytes
    }
}
