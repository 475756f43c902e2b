//! For which groups a route has changed, and how. All groups are asked in turn, while the route's paths are in the cache.
//!
//! Nearly always every peer is sent some path of the newest decision, so that no fallback counts. The paths that differ are then
//! *listed* for each group, and its encoder need read nothing else. It works out any other case from the levels.

use std::net::IpAddr;

use bgp::Payload;
use smallvec::SmallVec;

use super::{Cell, GroupSet, Matrix, Sent};
use crate::{export::rows::Level, family::TableFormat};

/// What is known of a row.
#[derive(Clone, Copy)]
pub(in crate::export) struct Change {
    /// The groups whose peers may be due something.
    pub(in crate::export) groups: GroupSet,
    /// Those of them for which that is not listed.
    pub(in crate::export) unlisted: GroupSet,
}

impl Change {
    pub(in crate::export) const UNKNOWN: Change = Change {
        groups: GroupSet::MAX,
        unlisted: GroupSet::MAX,
    };
}

/// A path that a group is sent on only one side of a row. It fits a message with any ordinary key.
#[derive(Clone, Copy)]
pub(in crate::export) struct Listed<'a, P> {
    row: u32,
    pub(in crate::export) is_new: bool,
    pub(in crate::export) path_id: u8,
    pub(in crate::export) payload: P,
    /// None for an old path whose attributes differ from the new one's.
    pub(in crate::export) sent: Option<Sent<'a>>,
    /// The number of the path, if its source may be in the group.
    left_out: Option<u32>,
}

fn members(mut groups: GroupSet) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let first = (groups != 0).then(|| groups.trailing_zeros() as usize);
        groups &= groups.wrapping_sub(1);
        first
    })
}

impl<'a, P: Payload> Matrix<'a, P> {
    /// Compares the old levels of a row with its new ones, for some groups. Rows must come in rising order.
    pub(in crate::export) fn compare<F: TableFormat<Payload = P>>(
        &mut self,
        (number, key): (usize, &F::Key),
        sides: [&[Level<'a, P>]; 2],
        groups: GroupSet,
    ) -> Change {
        let rows = sides.map(|side| Some(self.row(side.first()?, groups)));
        self.read += 2 * self.columns.len();
        let (mut differing, mut alike) = (0, 0);
        for (at, column) in self.columns.iter().enumerate() {
            match rows {
                [Some(old), Some(new)] if self.cells[old + at] == self.cells[new + at] => {
                    alike |= column.groups & groups
                }
                _ => differing |= column.groups & groups,
            }
        }
        let unlisted = rows[1].map_or(0, |row| self.changed_below::<F>(key, sides, row, alike));
        let mut change = Change {
            groups: unlisted,
            unlisted,
        };
        for group in members(differing) {
            let had = self.listed[group].len();
            let cells = rows.map(|row| row.map_or(Cell::default(), |row| self.cell(row, group)));
            let needs_no_fallback = (sides.iter().zip(cells))
                .all(|(side, cell)| side.len() < 2 || self.reaches_all::<F>(key, cell, group));
            if !needs_no_fallback || self.list::<F>((number, key), cells, group).is_none() {
                self.listed[group].truncate(had);
                change.unlisted |= 1 << group;
            }
            change.groups |= GroupSet::from(self.listed[group].len() > had) << group;
        }
        change.groups |= change.unlisted;
        change
    }

    /// Of some groups that take the same of both newest decisions, those for which a fallback may have changed.
    fn changed_below<F: TableFormat<Payload = P>>(
        &mut self,
        key: &F::Key,
        sides: [&[Level<'a, P>]; 2],
        newest: usize,
        groups: GroupSet,
    ) -> GroupSet {
        // Comparing cells that are known takes less time than any policy does.
        let is_known = |level: &Level<'a, P>| {
            (sides.iter()).any(|side| side.first().is_some_and(|first| first.id == level.id))
        };
        if sides.iter().copied().flatten().all(is_known) {
            let changed = self.changed_in_any_level(sides, groups);
            return self.due_fallbacks::<F>(key, newest, changed);
        }
        let due = self.due_fallbacks::<F>(key, newest, groups);
        self.changed_in_any_level(sides, due)
    }

    /// Those of some groups whose cells differ. A fallback adds nothing for a group that takes the same of the level before it.
    fn changed_in_any_level(
        &mut self,
        [old, new]: [&[Level<'a, P>]; 2],
        groups: GroupSet,
    ) -> GroupSet {
        if groups == 0 {
            return 0;
        }
        let mut rows = SmallVec::<[usize; 16]>::new();
        for level in old.iter().chain(new) {
            rows.push(self.row(level, groups));
        }
        self.read += rows.len() * self.columns.len();
        let (old, new) = rows.split_at(old.len());
        let mut changed = 0;
        for (at, column) in self.columns.iter().enumerate() {
            if column.groups & groups != 0 && !are_alike(old, new, &self.cells[at..]) {
                changed |= column.groups;
            }
        }
        changed & groups
    }

    /// Those of some groups in which a peer may be sent no path of a route's decision, and so be due a fallback.
    /// For the others the same goes for all ordinary keys that they treat alike.
    pub(in crate::export) fn due_fallbacks<F: TableFormat<Payload = P>>(
        &mut self,
        key: &F::Key,
        row: usize,
        groups: GroupSet,
    ) -> GroupSet {
        let is_due = |&group: &usize| !self.reaches_all::<F>(key, self.cell(row, group), group);
        members(groups).filter(is_due).map(|group| 1 << group).sum()
    }

    /// Whether every peer of a group is sent some path of a cell.
    #[inline]
    fn reaches_all<F: TableFormat<Payload = P>>(
        &mut self,
        key: &F::Key,
        cell: Cell,
        number: usize,
    ) -> bool {
        let (group, mut left_out) = (&*self.groups[number], None);
        self.read += 1 + group.cost_of_key();
        let class = group.class::<F>(key);
        for at in cell.picks().filter(|_| F::heap_bytes(key) == 0) {
            let (pick, path) = self.pick(at);
            let leaves_out_source = group.may_include_source(&path);
            if leaves_out_source && cell.picks().len() == 1
                || self.quarantine.holds_route(path.source, path.attrs)
            {
                return false;
            }
            let fits = self.result::<F>(pick.path, number, (key, class)).is_short
                && F::suits(key, pick.payload, group.dialect());
            if fits && (!leaves_out_source || *left_out.get_or_insert(path.source) != path.source) {
                return true;
            }
        }
        false
    }

    /// Lists what a group is sent of only one of two cells. None if its encoder must take a closer look.
    #[inline]
    fn list<F: TableFormat<Payload = P>>(
        &mut self,
        (row, key): (usize, &F::Key),
        [old, new]: [Cell; 2],
        number: usize,
    ) -> Option<()> {
        let (group, first) = (&*self.groups[number], self.listed[number].len());
        let is_special = F::heap_bytes(key) > 0
            || F::is_default_route(key)
            || group.accepts_own()
            || group.has_block_in_key();
        (!is_special).then_some(())?;
        self.read += group.cost_of_key() + (1 + old.picks().len()) * (1 + new.picks().len());
        let class = group.class::<F>(key);
        for (is_new, cell, other) in [(true, new, old), (false, old, new)] {
            for at in cell.picks() {
                let (pick, path) = self.pick(at);
                (!self.quarantine.holds_route(path.source, path.attrs)).then_some(())?;
                if self.picks[other.picks()].contains(&pick) {
                    continue;
                }
                let result = self.result::<F>(pick.path, number, (key, class));
                let Some(sent) = result.sent else {
                    continue;
                };
                (result.is_short && F::suits(key, pick.payload, group.dialect())).then_some(())?;
                let mut listed = Listed {
                    row: row as u32,
                    is_new,
                    path_id: pick.path_id,
                    payload: pick.payload,
                    sent: Some(sent),
                    left_out: group.may_include_source(&path).then_some(pick.path),
                };
                let is_like_it = |new: &Listed<'a, P>| {
                    new.path_id == listed.path_id && self.have_equal_bytes(new.sent, listed.sent)
                };
                if !is_new && !self.listed[number][first..].iter().any(is_like_it) {
                    listed.sent = None;
                }
                self.listed[number].push(listed);
            }
        }
        Some(())
    }

    /// What is listed for a group of a row. The `cursor` begins at zero, and must be used for rising rows.
    #[inline]
    pub(in crate::export) fn listed(
        &self,
        (group, row): (usize, usize),
        cursor: &mut usize,
    ) -> &[Listed<'a, P>] {
        let (all, row) = (&self.listed[group], row as u32);
        let earlier = all[*cursor..].iter().take_while(|each| each.row < row);
        *cursor += earlier.count();
        let own = all[*cursor..].iter().take_while(|each| each.row == row);
        &all[*cursor..][..own.count()]
    }

    /// The peer of the group that is not sent a listed path.
    #[inline]
    pub(in crate::export) fn left_out(&self, listed: &Listed<'a, P>) -> Option<IpAddr> {
        Some(self.paths[listed.left_out? as usize].path.source)
    }

    /// Whether two groups of a sharing class with these lists are sent the same.
    #[inline]
    pub(in crate::export) fn agree(&self, one: &[Listed<'a, P>], other: &[Listed<'a, P>]) -> bool {
        let name = |each: &Listed<'a, P>| (each.is_new, each.path_id, each.payload, each.left_out);
        one.len() == other.len()
            && (one.iter().zip(other))
                .all(|(a, b)| name(a) == name(b) && self.have_equal_bytes(a.sent, b.sent))
    }

    #[inline]
    fn have_equal_bytes(&self, one: Option<Sent<'a>>, other: Option<Sent<'a>>) -> bool {
        one.map(|sent| self.bytes(sent)) == other.map(|sent| self.bytes(sent))
    }
}

/// Whether two lists of offsets lead to the same cells, if repeats count once.
#[inline]
fn are_alike(mut old: &[usize], mut new: &[usize], cells: &[Cell]) -> bool {
    while let Some(&first) = old.first() {
        let repeats = |side: &[usize]| {
            side.iter()
                .take_while(|&&at| cells[at] == cells[first])
                .count()
        };
        let in_new = repeats(new);
        if in_new == 0 {
            return false;
        }
        (old, new) = (&old[repeats(old)..], &new[in_new..]);
    }
    new.is_empty()
}
