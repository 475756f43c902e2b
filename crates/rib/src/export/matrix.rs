//! What each of several update groups takes of each decision in a step, worked out once for all of them.
//!
//! A *column* stands for the groups that take the same paths: one ranking, to one depth. A decision has a *cell* in each
//! column, and equal selections have equal cells, in whichever decisions they are. So one comparison tells whether a route
//! has changed for a group, and for most it has not. Each path has a number, under which each policy's result is kept.
//!
//! A route that flaps has many fallbacks, and few peers are ever due one. So cells are found only when they are asked for.

mod changes;

use std::{hash::BuildHasher, ops::Range, sync::Arc};

use arrayvec::ArrayVec;
use bgp::{Attributes, Dialect, Payload, Route};
use config::{Destination, LocationId};
use foldhash::fast::FixedState;
use guard::Quarantine;
use hashbrown::{HashMap, HashTable};

pub(super) use self::changes::Change;
use self::changes::Listed;
use super::{
    draft::{Draft, FormNumber},
    encoder::AMPLE_ROOM,
    rows::{Level, ROW_BYTES, SKIMMED_PER_READ},
    update_group::{Admitted, UpdateGroup},
};
use crate::{Path, family::TableFormat, secret::SecretHash};

/// Bit `n` is for group `n`.
pub(super) type GroupSet = u64;

#[inline]
pub(super) fn set_of(some: &Range<usize>) -> GroupSet {
    GroupSet::MAX >> (GroupSet::BITS as usize - some.len()) << some.start
}

/// What finding one cell costs, as so many bytes read.
pub(super) const CELL_BYTES: usize = 8;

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
    const UNKNOWN: Cell = Cell { start: 1, end: 0 };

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

/// The attributes with which a path is sent.
#[derive(Clone, Copy)]
pub(super) enum Sent<'a> {
    AsStored(&'a [u8]),
    /// In [`Matrix::rewritten`].
    Rewritten {
        start: u32,
        end: u32,
    },
}

/// What a policy has made of a path, for some class of key.
#[derive(Clone, Copy)]
struct PolicyResult<'a> {
    class: u64,
    sent: Option<Sent<'a>>,
    /// It is sent, and leaves [`AMPLE_ROOM`].
    is_short: bool,
}

struct Numbered<'a> {
    path: Path<'a>,
    /// Where its results begin in [`Matrix::results`], once a policy has seen it.
    results: Option<u32>,
    /// In the part with this number, and for this class of key.
    form: (u32, u64, Option<FormNumber>),
}

pub(super) struct Matrix<'a, P> {
    groups: &'a [Arc<UpdateGroup>],
    columns: Vec<Column<'a>>,
    quarantine: &'a Quarantine,
    /// Both by group. Groups that make the same of any path have one policy here.
    column_of: Vec<u8>,
    policy_of: Vec<u8>,
    policies: usize,
    /// Where the cells of each decision begin, and the groups for which those are known.
    decisions: HashMap<(u32, P), (u32, GroupSet), FixedState>,
    cells: Vec<Cell>,
    picks: Vec<Pick<P>>,
    selections: HashTable<(u32, Cell)>,
    paths: Vec<Numbered<'a>>,
    numbers: HashTable<(u32, u32)>,
    /// The group of the part that is being encoded, and a count of the parts so far.
    pub(super) group: usize,
    parts: u32,
    /// By path and then by policy.
    results: Vec<Option<PolicyResult<'a>>>,
    /// By group, and in the order of the rows.
    listed: Vec<Vec<Listed<'a, P>>>,
    rewritten: Vec<u8>,
    scratch: Attributes,
    /// The path whose attributes `scratch` has, unedited.
    parsed: Option<u32>,
    /// Its work, as so many bytes read.
    pub(super) read: usize,
}

impl<'a, P: Payload> Matrix<'a, P> {
    /// One for about so many decisions.
    pub(super) fn new(
        groups: &'a [Arc<UpdateGroup>],
        quarantine: &'a Quarantine,
        decisions: usize,
    ) -> Self {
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
        let mut policies = Vec::new();
        let policy_of = Vec::from_iter(groups.iter().map(|group| {
            // Path ids take no room from attributes.
            let dialect = Dialect {
                add_path_out: Default::default(),
                ..*group.dialect()
            };
            let own = (group.form_class(), dialect);
            let known = policies.iter().position(|policy| *policy == own);
            policies.extend(known.is_none().then_some(own));
            known.unwrap_or(policies.len() - 1) as u8
        }));
        Matrix {
            groups,
            quarantine,
            policy_of,
            policies: policies.len(),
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
            results: Vec::new(),
            listed: vec![Vec::new(); groups.len()],
            rewritten: Vec::new(),
            scratch: Attributes::default(),
            parsed: None,
            read: 0,
        }
    }

    /// Where the cells of a decision begin. Those of these groups are then known.
    #[inline]
    pub(super) fn row(&mut self, level: &Level<'a, P>, groups: GroupSet) -> usize {
        let next = self.cells.len();
        let name = (level.id, level.choice.payload);
        let (row, known) = self.decisions.entry(name).or_insert((next as u32, 0));
        let (row, lacking) = (*row as usize, groups & !*known);
        *known |= groups;
        if row == next {
            self.read += ROW_BYTES;
            self.cells.resize(next + self.columns.len(), Cell::UNKNOWN);
        }
        if lacking != 0 {
            self.find_cells(row, level, lacking);
        }
        row
    }

    fn find_cells(&mut self, row: usize, Level { choice, .. }: &Level<'a, P>, groups: GroupSet) {
        guard::progress();
        // Most locations share a list with others, and most lists a path.
        let mut lists = ArrayVec::<([usize; 2], Cell), REMEMBERED>::new();
        let mut numbers = ArrayVec::<(*const u8, u32), REMEMBERED>::new();
        let mut last: Option<(LocationId, usize)> = None;
        for at in 0..self.columns.len() {
            if self.columns[at].groups & groups == 0 || self.cells[row + at] != Cell::UNKNOWN {
                continue;
            }
            self.read += CELL_BYTES;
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
                self.cells[row + at] = cell;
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
            self.cells[row + at] = cell;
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
                results: None,
                form: (0, 0, None),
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
        let cell = self.cells[row + usize::from(self.column_of[group])];
        assert!(cell != Cell::UNKNOWN, "its row was asked for");
        cell
    }

    #[inline]
    pub(super) fn pick(&self, at: usize) -> (Pick<P>, Path<'a>) {
        let pick = self.picks[at];
        (pick, self.paths[pick.path as usize].path)
    }

    /// Says that the next part is encoded under the rules of this group.
    pub(super) fn begin_part(&mut self, group: usize) {
        (self.group, self.parts) = (group, self.parts + 1);
    }

    /// What the present part's group takes of a decision.
    #[inline]
    pub(super) fn selection(&mut self, level: &Level<'a, P>) -> Cell {
        let row = self.row(level, 1 << self.group);
        self.cell(row, self.group)
    }

    /// What a group makes of a path to a key of some class.
    #[inline]
    fn result<F: TableFormat>(
        &mut self,
        path: u32,
        group: usize,
        (key, class): (&F::Key, u64),
    ) -> PolicyResult<'a> {
        let first = *self.paths[path as usize].results.get_or_insert_with(|| {
            let first = self.results.len();
            self.read += self.policies * CELL_BYTES;
            self.results.resize(first + self.policies, None);
            first as u32
        });
        let at = first as usize + usize::from(self.policy_of[group]);
        let known = self.results[at].filter(|result| result.class == class);
        known.unwrap_or_else(|| {
            let group = &*self.groups[group];
            let sent = self.run_policy::<F>(path, group, key);
            let room = |sent| Route::<F>::room(group.family(), self.bytes(sent), group.dialect());
            let is_short = sent.is_some_and(|sent| room(sent) >= AMPLE_ROOM);
            *self.results[at].insert(PolicyResult {
                class,
                sent,
                is_short,
            })
        })
    }

    fn run_policy<F: TableFormat>(
        &mut self,
        number: u32,
        group: &UpdateGroup,
        key: &F::Key,
    ) -> Option<Sent<'a>> {
        guard::progress();
        group.may_send::<F>(key).then_some(())?;
        let (path, mut is_parsed) = (
            self.paths[number as usize].path,
            self.parsed == Some(number),
        );
        let scratch = (&mut self.scratch, &mut is_parsed);
        let admitted = group.admit_parsed(Destination::of::<F>(key), &path, scratch);
        self.parsed = is_parsed.then_some(number);
        let start = self.rewritten.len();
        let sent = admitted.map(|admitted| match admitted {
            Admitted::AsStored => Sent::AsStored(path.attrs),
            Admitted::Rewritten => {
                self.scratch.write(&mut self.rewritten);
                let (start, end) = (start as u32, self.rewritten.len() as u32);
                Sent::Rewritten { start, end }
            }
        });
        self.read += group.cost_of_attributes(path.attrs.len().max(self.rewritten.len() - start));
        sent
    }

    #[inline]
    fn bytes(&self, sent: Sent<'a>) -> &[u8] {
        match sent {
            Sent::AsStored(attrs) => attrs,
            Sent::Rewritten { start, end } => &self.rewritten[start as usize..end as usize],
        }
    }

    /// A new form in a draft, with the work that it is to take there.
    #[inline]
    pub(super) fn add_form<F: TableFormat>(
        &self,
        sent: Sent<'a>,
        draft: &mut Draft<'a, F>,
    ) -> (FormNumber, usize) {
        let bytes = self.bytes(sent);
        let form = match sent {
            Sent::AsStored(attrs) => draft.stored_form(attrs),
            Sent::Rewritten { .. } => draft.own_form(|out| out.extend_from_slice(bytes)),
        };
        (form, bytes.len() / SKIMMED_PER_READ)
    }

    /// The form in the present part's draft of a path to a key of some class, unless the path is hidden.
    #[inline]
    pub(super) fn form<F: TableFormat>(
        &mut self,
        number: u32,
        (key, class): (&F::Key, u64),
        draft: &mut Draft<'a, F>,
    ) -> Option<FormNumber> {
        let known = self.paths[number as usize].form;
        if (known.0, known.1) == (self.parts, class) {
            return known.2;
        }
        let sent = self.result::<F>(number, self.group, (key, class)).sent;
        let (form, read) = sent.map(|sent| self.add_form(sent, draft)).unzip();
        self.read += read.unwrap_or(0);
        self.paths[number as usize].form = (self.parts, class, form);
        form
    }
}

#[inline]
fn widen(hash: u32) -> u64 {
    crate::family::spread(hash.into())
}
