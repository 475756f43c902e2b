//! Which update groups of one sharing class can share the bytes of each row.
//!
//! Such groups are mostly sent the same. So they are sorted, and each row gets its *differences*: one bit for each two
//! neighbouring groups that would not be sent the same of it. The rows with no difference are encoded once for all.
//! Then the list of groups is halved, and the same is done in each half with the rows that are left. A group's parcel is the
//! parts on the way down to it, at most seven.

use std::{ops::Range, sync::Arc};

use bgp::{Attributes, Payload};
use config::Destination;
use foldhash::fast::FixedState;
use guard::Quarantine;
use hashbrown::HashMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    matrix::{CELL_BYTES, Cell, Change, GroupSet, Matrix, set_of},
    rows::{Level, Row, Rows},
    update_group::UpdateGroup,
};
use crate::{Path, family::TableFormat};

/// Bit `n` is set if group `n` and the next may differ.
type Differences = u64;

/// Some groups of the class, and the numbers of the rows that they share.
pub(super) type Share = (Range<usize>, Vec<usize>);

/// Where the answer for one group differs from that for the next.
fn differences<T: PartialEq>(
    groups: &[Arc<UpdateGroup>],
    mut ask: impl FnMut(&UpdateGroup) -> T,
) -> Differences {
    let mut answers = groups.iter().map(|group| {
        guard::progress();
        ask(group)
    });
    let mut last = answers.next();
    answers.enumerate().fold(0, |differences, (n, answer)| {
        let differs = last.as_ref() != Some(&answer);
        last = Some(answer);
        differences | Differences::from(differs) << n
    })
}

/// The bits between some neighbouring groups.
fn among(some: &Range<usize>) -> Differences {
    ((1 << (some.len() - 1)) - 1) << some.start
}

pub(super) struct Sorter<'a> {
    groups: &'a [Arc<UpdateGroup>],
    /// The number that the matrix has for the first of them.
    first: usize,
    quarantine: &'a Quarantine,
    /// Between neighbours that take different rankings, and that have different policies.
    rankings: Differences,
    policies: Differences,
    /// Whether the policies can differ over one route and agree over another.
    by_key: bool,
    ignore_keys: bool,
    /// By group, for [`Matrix::listed`].
    cursors: Vec<usize>,
    /// The number of the last row, and its differences.
    last: Option<(usize, Differences)>,
    of_classes: HashMap<u64, Differences, FixedState>,
    /// These two are also by the class of key.
    of_decisions: HashMap<(u32, u64), Differences, FixedState>,
    of_paths: HashMap<(u32, u64), Differences, FixedState>,
    scratch: Attributes,
    /// Those for the two halves of the groups at `n` are at `2n` and `2n + 1`.
    tree: Vec<Option<Share>>,
    /// For all groups together.
    cost_of_key: usize,
    pub(super) read: usize,
}

impl<'a> Sorter<'a> {
    pub(super) fn new(
        (groups, first): (&'a [Arc<UpdateGroup>], usize),
        quarantine: &'a Quarantine,
    ) -> Sorter<'a> {
        let policies = differences(groups, |group| group.policy().fingerprint());
        Sorter {
            groups,
            first,
            quarantine,
            rankings: differences(groups, UpdateGroup::ranking),
            policies,
            by_key: policies != 0 && groups.iter().any(|g| g.policy().is_selective()),
            ignore_keys: groups.iter().all(|group| group.ignores_keys()),
            cursors: vec![0; groups.len()],
            last: None,
            of_classes: HashMap::default(),
            of_decisions: HashMap::default(),
            of_paths: HashMap::default(),
            scratch: Attributes::default(),
            tree: vec![None; 2 * groups.len().next_power_of_two()],
            cost_of_key: groups.iter().map(|it| 1 + it.cost_of_key()).sum(),
            read: 0,
        }
    }

    /// Adds the row of some number, which has changed for some of the matrix's groups.
    #[inline]
    pub(super) fn add<F: TableFormat>(
        &mut self,
        (rows, number): (&Rows<'a, F>, usize),
        change: Change,
        matrix: &mut Matrix<'a, F::Payload>,
    ) {
        let (all, changed) = (0..self.groups.len(), change.groups >> self.first);
        if changed & set_of(&all) == 0 {
            return;
        }
        let row = &rows.rows[number];
        let repeats = |last: &Row<F>| {
            (&last.old, &last.new) == (&row.old, &row.new)
                && self.ignore_keys
                && F::heap_bytes(&row.key) == 0
                && !F::is_default_route(&row.key)
        };
        let differences = match self.last {
            _ if self.rankings | self.policies == 0 => 0,
            Some((last, differences)) if repeats(&rows.rows[last]) => differences,
            _ if change.unlisted >> self.first & set_of(&all) == 0 => self.of_lists(number, matrix),
            _ => self.of_row(rows, row, matrix),
        };
        self.last = Some((number, differences));
        self.halve(1, all, (differences, changed), number);
    }

    pub(super) fn into_shares(self) -> impl Iterator<Item = Share> {
        self.tree.into_iter().flatten()
    }

    fn halve(
        &mut self,
        at: usize,
        some: Range<usize>,
        marks @ (differences, changed): (Differences, GroupSet),
        row: usize,
    ) {
        if changed & set_of(&some) == 0 {
            return;
        }
        if differences & among(&some) == 0 {
            return self.tree[at].get_or_insert((some, Vec::new())).1.push(row);
        }
        let middle = some.start.midpoint(some.end);
        self.halve(2 * at, some.start..middle, marks, row);
        self.halve(2 * at + 1, middle..some.end, marks, row);
    }

    /// Which neighbouring groups are sent something different of a row that is listed for all.
    fn of_lists<P: Payload>(&mut self, row: usize, matrix: &Matrix<'a, P>) -> Differences {
        self.read += CELL_BYTES * self.groups.len();
        let mut lists = (self.first..)
            .zip(&mut self.cursors)
            .map(|(group, cursor)| matrix.listed((group, row), cursor));
        let mut last = lists.next().expect("a class has a group");
        lists.enumerate().fold(0, |differences, (n, list)| {
            let agree = matrix.agree(std::mem::replace(&mut last, list), list);
            differences | Differences::from(!agree) << n
        })
    }

    /// Which neighbouring groups may be sent something different of any row.
    fn of_row<F: TableFormat>(
        &mut self,
        rows: &Rows<'a, F>,
        row: &Row<F>,
        matrix: &mut Matrix<'a, F::Payload>,
    ) -> Differences {
        guard::progress();
        let (groups, key) = (self.groups, &row.key);
        let class = self.class::<F>(key);
        self.read += self.cost_of_key;
        let may_send = || differences(groups, |group| group.may_send::<F>(key));
        let mut all = *self.of_classes.entry(class).or_insert_with(may_send);
        for side in [&row.new].into_iter().chain(&row.old) {
            for (number, level) in rows.levels(side).iter().enumerate() {
                if (self.rankings | self.policies) & !all == 0 {
                    return all;
                }
                let name = (level.id, class);
                let own = self.of_decisions.get(&name).copied().unwrap_or_else(|| {
                    let differences = self.of_decision::<F>(level, (key, class), matrix);
                    self.of_decisions.insert(name, differences);
                    differences
                });
                all |= own;
                if number == 0 && side.len() > 1 && self.reaches_all::<F>((level, own), key, matrix)
                {
                    break;
                }
            }
        }
        all
    }

    /// Whether every peer is sent a decision, so that none is due an older one. Neighbours that agree on it fare alike.
    fn reaches_all<F: TableFormat>(
        &self,
        (level, differences): (&Level<'a, F::Payload>, Differences),
        key: &F::Key,
        matrix: &mut Matrix<'a, F::Payload>,
    ) -> bool {
        let unlike = (differences << 1 | 1) << self.first;
        let row = matrix.row(level, unlike);
        matrix.due_fallbacks::<F>(key, row, unlike) == 0
    }

    /// No policy tells two routes of one class apart.
    fn class<F: TableFormat>(&self, key: &F::Key) -> u64 {
        if !self.by_key {
            return 0;
        }
        let mix = |all, class: u64| xxh3_64_with_seed(&class.to_le_bytes(), all);
        (self.groups.iter().map(|group| group.class::<F>(key))).fold(0, mix)
    }

    fn of_decision<F: TableFormat>(
        &mut self,
        level: &Level<'a, F::Payload>,
        (key, class): (&F::Key, u64),
        matrix: &mut Matrix<'a, F::Payload>,
    ) -> Differences {
        let row = matrix.row(level, set_of(&(self.first..self.first + self.groups.len())));
        let to = (Destination::of::<F>(key), class);
        // A policy's verdict on a path counts only between neighbours that both take the path.
        let (mut all, mut first, mut taken) = (0, 0, matrix.cell(row, self.first));
        for next in 1..self.groups.len() {
            let its = matrix.cell(row, self.first + next);
            if its != taken {
                all |= 1 << (next - 1) | self.of_taken::<F>(taken, first..next, to, matrix);
                (first, taken) = (next, its);
            }
        }
        all | self.of_taken::<F>(taken, first..self.groups.len(), to, matrix)
    }

    /// Where the policies of some groups differ over the paths that all of them take.
    fn of_taken<F: TableFormat>(
        &mut self,
        taken: Cell,
        some: Range<usize>,
        (to, class): (Destination, u64),
        matrix: &Matrix<'a, F::Payload>,
    ) -> Differences {
        let (among, mut all) = (among(&some) & self.policies, 0);
        for at in taken.picks().take_while(|_| among != 0) {
            let (pick, path) = matrix.pick(at);
            let known = self.of_paths.get(&(pick.path, class)).copied();
            all |= known.unwrap_or_else(|| {
                let differences = self.of_path(&path, to);
                self.of_paths.insert((pick.path, class), differences);
                differences
            });
        }
        all & among
    }

    /// Groups of a class whose policies differ make no edits, so one parsing serves them all.
    fn of_path(&mut self, path: &Path<'_>, to: Destination) -> Differences {
        if self.quarantine.holds_route(path.source, path.attrs) {
            return self.policies;
        }
        let costs = (self.groups.iter()).map(|group| group.cost_of_attributes(path.attrs.len()));
        self.read += costs.sum::<usize>();
        let attrs = &mut self.scratch;
        match attrs.read(path.attrs) {
            Ok(()) => differences(self.groups, |group| group.accepts(to, path, attrs)),
            Err(_) => self.policies,
        }
    }
}
