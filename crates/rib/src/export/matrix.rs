//! What each of several update groups takes of each decision in a step, worked out once for all of them.
//!
//! A *column* stands for the groups that take the same paths: one ranking, to one depth. A decision has a *cell* in each
//! column, and equal selections have equal cells, in whichever decisions they are. So one comparison tells whether a route
//! has changed for a group, and for most it has not. Each path has a number, under which a policy's result is kept.

use std::{hash::BuildHasher, ops::Range, sync::Arc};

use arrayvec::ArrayVec;
use bgp::{Attributes, Payload};
use config::{Destination, LocationId};
use foldhash::fast::FixedState;
use hashbrown::{HashMap, HashTable};
use smallvec::SmallVec;

use super::{
    draft::{Draft, FormNumber},
    rows::{Level, ROW_BYTES, SKIMMED_PER_READ},
    update_group::{Admitted, UpdateGroup},
};
use crate::{Path, family::TableFormat, secret::SecretHash};

/// Bit `n` is for group `n`.
pub(super) type GroupSet = u64;

/// What finding one cell costs, as so many bytes read.
const CELL_BYTES: usize = 8;

/// So many lists and paths of the decision in hand are found again without a hash.
const REMEMBERED: usize = 16;

/// A path that a group takes, with the id that goes on the wire.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Pick<P> {
    pub(super) path: u32,
    pub(super) path_id: u8,
    pub(super) payload: P,
}

/// A stretch of [`Matrix::picks`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Cell {
    start: u32,
    end: u32,
}

impl Cell {
    #[inline]
    pub(super) fn picks(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }
}

struct Column<'a> {
    /// The first of its groups.
    group: &'a UpdateGroup,
    groups: GroupSet,
}

/// What the last policy has made of a path.
#[derive(Clone)]
enum Sent {
    Not,
    AsStored,
    /// In [`Matrix::rewritten`].
    Rewritten(Range<u32>),
}

struct Numbered<'a> {
    path: Path<'a>,
    /// For this class of key, and this count of policies.
    sent: (u64, u32, Sent),
    /// In the part with this number.
    form: (u32, Option<FormNumber>),
}

pub(super) struct Matrix<'a, P> {
    groups: &'a [Arc<UpdateGroup>],
    columns: Vec<Column<'a>>,
    /// By group.
    column_of: Vec<u8>,
    /// Where the cells of each decision begin.
    decisions: HashMap<(u32, P), u32, FixedState>,
    cells: Vec<Cell>,
    picks: Vec<Pick<P>>,
    selections: HashTable<(u32, Cell)>,
    paths: Vec<Numbered<'a>>,
    numbers: HashTable<(u32, u32)>,
    /// The group of the part that is being encoded, and counts of the parts and their policies so far.
    group: usize,
    parts: u32,
    policies: u32,
    rewritten: Vec<u8>,
    scratch: Attributes,
    /// Its work, as so many bytes read.
    pub(super) read: usize,
}

impl<'a, P: Payload> Matrix<'a, P> {
    /// One for about so many decisions.
    pub(super) fn new(groups: &'a [Arc<UpdateGroup>], decisions: usize) -> Self {
        let (mut columns, mut column_of) = (Vec::<Column>::new(), vec![0; groups.len()]);
        let mut numbers = Vec::from_iter(0..groups.len());
        numbers.sort_by_key(|&number| groups[number].selection());
        for alike in numbers.chunk_by(|&a, &b| groups[a].selection() == groups[b].selection()) {
            (alike.iter()).for_each(|&number| column_of[number] = columns.len() as u8);
            columns.push(Column {
                group: &groups[alike[0]],
                groups: alike.iter().map(|number| 1 << number).sum(),
            });
        }
        Matrix {
            groups,
            decisions: HashMap::with_capacity_and_hasher(decisions, FixedState::default()),
            cells: Vec::with_capacity(decisions * columns.len()),
            picks: Vec::with_capacity(2 * decisions),
            selections: HashTable::with_capacity(2 * decisions),
            paths: Vec::with_capacity(decisions),
            numbers: HashTable::with_capacity(decisions),
            columns,
            column_of,
            group: 0,
            parts: 0,
            policies: 0,
            rewritten: Vec::new(),
            scratch: Attributes::default(),
            read: 0,
        }
    }

    /// The groups whose peers may be due something else after the levels `new` than after `old`.
    /// A fallback adds nothing for a group that takes the same of the level before it.
    pub(super) fn changed(&mut self, [old, new]: [&[Level<'a, P>]; 2]) -> GroupSet {
        let mut rows = SmallVec::<[usize; 16]>::new();
        for level in old.iter().chain(new) {
            rows.push(self.row(level));
        }
        self.read += rows.len() * self.columns.len();
        let (old, new) = rows.split_at(old.len());
        let mut changed = 0;
        for (at, column) in self.columns.iter().enumerate() {
            if !are_alike(old, new, &self.cells[at..]) {
                changed |= column.groups;
            }
        }
        changed
    }

    /// Where the cells of a decision begin.
    #[inline]
    pub(super) fn row(&mut self, level: &Level<'a, P>) -> usize {
        let next = self.cells.len();
        let name = (level.id, level.choice.payload);
        let row = *self.decisions.entry(name).or_insert(next as u32) as usize;
        if row == next {
            self.add_row(level);
        }
        row
    }

    fn add_row(&mut self, Level { choice, .. }: &Level<'a, P>) {
        guard::progress();
        self.read += ROW_BYTES + CELL_BYTES * self.columns.len();
        // Most locations share a list with others, and most lists a path.
        let mut lists = ArrayVec::<([usize; 2], Cell), REMEMBERED>::new();
        let mut numbers = ArrayVec::<(*const u8, u32), REMEMBERED>::new();
        let mut last: Option<(LocationId, usize)> = None;
        for at in 0..self.columns.len() {
            let group = self.columns[at].group;
            let (ranking, depth, has_ids) = group.selection();
            let list = match last {
                _ if !choice.varies(has_ids) => 0,
                Some((location, list)) if location == ranking => list,
                _ => last.insert((ranking, choice.decision.list_of(ranking))).1,
            };
            let name = [list, 2 * depth + usize::from(has_ids)];
            if let Some(&(_, cell)) =
                (lists.iter()).find(|it| it.0[0] == name[0] && it.0[1] == name[1])
            {
                self.cells.push(cell);
                continue;
            }
            let start = self.picks.len();
            for (path_id, path, payload) in group.select(*choice) {
                let place = path.attrs.as_ptr();
                let known = numbers.iter().find(|it| it.0 == place).map(|it| it.1);
                let path = known.unwrap_or_else(|| {
                    let number = self.number(path);
                    _ = numbers.try_push((place, number));
                    number
                });
                self.picks.push(Pick {
                    path,
                    path_id: path_id as u8,
                    payload,
                });
            }
            let cell = self.end_cell(start);
            _ = lists.try_push((name, cell));
            self.cells.push(cell);
        }
    }

    #[inline]
    fn number(&mut self, path: Path<'a>) -> u32 {
        self.read += path.attrs.len() / SKIMMED_PER_READ;
        let hash = SecretHash.hash_one(path) as u32;
        let is_it = |it: &(u32, u32)| it.0 == hash && self.paths[it.1 as usize].path == path;
        let entry = self.numbers.entry(widen(hash), is_it, |it| widen(it.0));
        let (_, number) = *entry.or_insert((hash, self.paths.len() as u32)).get();
        if number as usize == self.paths.len() {
            self.paths.push(Numbered {
                path,
                sent: (0, 0, Sent::Not),
                form: (0, None),
            });
        }
        number
    }

    /// The cell with the picks from `start` on, which are dropped if an earlier one has the same.
    #[inline]
    fn end_cell(&mut self, start: usize) -> Cell {
        let own = Cell {
            start: start as u32,
            end: self.picks.len() as u32,
        };
        let picks = &self.picks[start..];
        self.read += CELL_BYTES * picks.len();
        let hash = SecretHash.hash_one(picks) as u32;
        let is_it = |it: &(u32, Cell)| it.0 == hash && self.picks[it.1.picks()] == *picks;
        let entry = self.selections.entry(widen(hash), is_it, |it| widen(it.0));
        let (_, cell) = *entry.or_insert((hash, own)).get();
        if cell != own {
            self.picks.truncate(start);
        }
        cell
    }

    #[inline]
    pub(super) fn cell(&self, row: usize, group: usize) -> Cell {
        self.cells[row + usize::from(self.column_of[group])]
    }

    #[inline]
    pub(super) fn pick(&self, at: usize) -> (Pick<P>, Path<'a>) {
        let pick = self.picks[at];
        (pick, self.paths[pick.path as usize].path)
    }

    /// Says that the next part is encoded under the rules of this group. The last policy's results are kept if it is the same.
    pub(super) fn begin_part(&mut self, group: usize) {
        let [last, next] = [self.group, group].map(|it| self.groups[it].form_class());
        if self.parts == 0 || last != next {
            self.policies += 1;
            self.rewritten.clear();
        }
        (self.group, self.parts) = (group, self.parts + 1);
    }

    /// What the present part's group takes of a decision.
    #[inline]
    pub(super) fn selection(&mut self, level: &Level<'a, P>) -> Cell {
        let row = self.row(level);
        self.cell(row, self.group)
    }

    /// The form in the present part's draft of a path to a key of some class, unless the path is hidden.
    #[inline]
    pub(super) fn form<F: TableFormat>(
        &mut self,
        path: u32,
        (key, class): (&F::Key, u64),
        draft: &mut Draft<'a, F>,
    ) -> Option<FormNumber> {
        let Numbered { path, sent, form } = &mut self.paths[path as usize];
        if (sent.0, sent.1) != (class, self.policies) {
            let (group, start) = (&self.groups[self.group], self.rewritten.len());
            let made = match group.admit(Destination::of::<F>(key), path, &mut self.scratch) {
                None => Sent::Not,
                Some(Admitted::AsStored) => Sent::AsStored,
                Some(Admitted::Rewritten) => {
                    self.scratch.write(&mut self.rewritten);
                    Sent::Rewritten(start as u32..self.rewritten.len() as u32)
                }
            };
            let longer = path.attrs.len().max(self.rewritten.len() - start);
            self.read += group.cost_of_attributes(longer);
            (*sent, form.0) = ((class, self.policies, made), 0);
        }
        if form.0 != self.parts {
            let number = match &sent.2 {
                Sent::Not => None,
                Sent::AsStored => Some(draft.stored_form(path.attrs)),
                Sent::Rewritten(Range { start, end }) => {
                    let bytes = &self.rewritten[*start as usize..*end as usize];
                    self.read += bytes.len() / SKIMMED_PER_READ;
                    Some(draft.own_form(|out| out.extend_from_slice(bytes)))
                }
            };
            *form = (self.parts, number);
        }
        form.1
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

#[inline]
fn widen(hash: u32) -> u64 {
    crate::family::spread(hash.into())
}
