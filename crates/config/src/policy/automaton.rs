//! Matching the text of an AS path at a cost that is known beforehand (I10).
//!
//! Such a text has only fourteen different characters. So an expression is turned into a table when
//! the configuration is read, and a search is then one lookup for each character, however long the
//! expression is. It allocates nothing, and keeps no cache that a peer could thrash.
//!
//! A table may take time and memory only in proportion to its expression's length. If it would take
//! more, each alternative gets a table of its own. Failing that too, a search follows the expression's
//! states, and each character is reckoned at all of them, as a peer can keep most of them busy.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use regex_automata::nfa::thompson::{self, NFA, State, WhichCaptures};
use regex_automata::util::primitives::StateID;
use regex_syntax::hir::{Class, Hir, HirKind, Look, Repetition};

/// The digits come first.
const ALPHABET: &[u8; 14] = b"0123456789 ,{}";
const DIGITS: usize = 10;
const COLUMNS: [u8; 256] = {
    let (mut columns, mut at) = ([0; 256], 0);
    while at < ALPHABET.len() {
        columns[ALPHABET[at] as usize] = at as u8;
        at += 1;
    }
    columns
};

/// A table may have so many rows, and a few more for each character of the expression.
const FREE_ROWS: usize = 64;
const ROWS_PER_BYTE: usize = 2;
/// To make it may take so many steps for each row that it may have.
const STEPS_PER_ROW: usize = 256;
const MOST_NFA_BYTES: usize = 64 << 20;
/// A few expressions of each configuration may have so many rows, however short they are.
const SPARE_ROWS: usize = 4096;
/// No search takes more lookups than these for a character, or follows more states.
const MOST_TABLES: usize = 64;
const MOST_GENERAL_STATES: usize = 2048;
/// Branches share their beginnings down to so many forks, which bounds the stack.
const MOST_FORKS: usize = 48;

/// These stand for rows at which a search ends.
const MATCHED: u32 = u32::MAX;
const FAILED: u32 = u32::MAX - 1;

/// A search begins in the first row.
type Table = Box<[Row]>;

#[derive(Debug)]
pub(super) enum Automaton {
    /// A text matches if it does so in any of them.
    Tables(Box<[Table]>),
    General(NFA),
}

#[derive(Debug)]
pub(super) struct Row {
    next: [u32; ALPHABET.len()],
    matches_at_end: bool,
}

/// Where a search may be, after a character that `last` stands for. None is the text's start.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Position {
    states: Vec<StateID>,
    last: Option<u8>,
}

struct Stepper<'a> {
    nfa: &'a NFA,
    /// The closure in which each state was last met.
    met_in: Vec<usize>,
    closures: usize,
    steps: usize,
    stack: Vec<StateID>,
    /// The states of the last closure that read a character.
    reading: Vec<StateID>,
}

impl Automaton {
    /// `written_bytes` is the length of the expression, by which its tables are limited. To try a larger
    /// one takes one of the `spares`.
    pub(super) fn new(
        syntax: &Hir,
        written_bytes: usize,
        spares: &mut usize,
    ) -> Result<Automaton, String> {
        let (syntax, most_rows) = (trimmed(syntax), FREE_ROWS + ROWS_PER_BYTE * written_bytes);
        let nfa = nfa_of(&syntax)?;
        let whole = |most_rows| Some(vec![Stepper::new(&nfa).table(most_rows)?]);
        let tables = whole(most_rows)
            .or_else(|| tables_of(&syntax, most_rows))
            .or_else(|| {
                *spares = spares.checked_sub(1)?;
                whole(SPARE_ROWS)
            });
        Ok(tables.map_or(Automaton::General(nfa), |it| Automaton::Tables(it.into())))
    }

    /// Whether a new configuration may have it.
    pub(super) fn is_bounded(&self) -> bool {
        self.cost_of_character() <= MOST_GENERAL_STATES
    }

    /// How many lookups or steps a character of the text takes at worst.
    pub(super) fn cost_of_character(&self) -> usize {
        match self {
            Automaton::Tables(tables) => tables.len(),
            Automaton::General(nfa) => nfa.states().len(),
        }
    }

    /// The memory that it points to.
    pub(super) fn bytes(&self) -> usize {
        match self {
            Automaton::Tables(tables) => (tables.iter())
                .map(|rows| size_of::<Table>() + size_of_val(&**rows))
                .sum(),
            // Its list of states has room to grow.
            Automaton::General(nfa) => 2 * nfa.memory_usage(),
        }
    }

    /// `text` has only the characters of a path.
    pub(super) fn matches(&self, text: &[u8]) -> bool {
        match self {
            Automaton::Tables(tables) => tables.iter().any(|rows| is_in_table(rows, text)),
            Automaton::General(nfa) => guard::roomy(|| Stepper::new(nfa).search(text)),
        }
    }
}

fn is_in_table(rows: &[Row], text: &[u8]) -> bool {
    // A policy may have thousands of these, which together must not pass for an endless loop.
    guard::progress();
    let mut row = &rows[0];
    for &character in text {
        let next = row.next[usize::from(COLUMNS[usize::from(character)])];
        match rows.get(next as usize) {
            Some(next) => row = next,
            None => return next == MATCHED,
        }
    }
    row.matches_at_end
}

fn nfa_of(syntax: &Hir) -> Result<NFA, String> {
    let options = (thompson::Config::new().utf8(false))
        .which_captures(WhichCaptures::None)
        .nfa_size_limit(Some(MOST_NFA_BYTES));
    (NFA::compiler().configure(options))
        .build_from_hir(&factored(syntax, MOST_FORKS))
        .map_err(|error| error.to_string())
}

/// A table for each alternative, with `most_rows` between them. One for all of `_1_.*_2_|_3_.*_4_|...` needs
/// rows for each subset of the first ASes that it may have passed.
fn tables_of(syntax: &Hir, most_rows: usize) -> Option<Vec<Table>> {
    let (mut rows, mut steps) = (0, 0);
    let table = |number| {
        let nfa = nfa_of(&alternative(syntax, number)).ok()?;
        let mut stepper = Stepper::new(&nfa);
        let table = stepper.table(most_rows.checked_sub(rows.max(steps / STEPS_PER_ROW))?)?;
        (rows, steps) = (rows + table.len(), steps + stepper.steps);
        Some(table)
    };
    let count = Some(alternatives(syntax)).filter(|&count| count > 1)?;
    (0..count).map(table).collect()
}

/// Into how many it can be split, of which one matches whatever it does.
fn alternatives(syntax: &Hir) -> usize {
    match syntax.kind() {
        HirKind::Capture(group) => alternatives(&group.sub),
        // The edge of a number has branches too, but may be empty.
        _ if syntax.properties().minimum_len() == Some(0) => 1,
        HirKind::Alternation(branches) if branches.len() <= MOST_TABLES => branches.len(),
        HirKind::Concat(parts) => parts.iter().map(alternatives).max().unwrap_or(1),
        _ => 1,
    }
}

/// One of those, if there are several.
fn alternative(syntax: &Hir, number: usize) -> Hir {
    match syntax.kind() {
        HirKind::Capture(group) => alternative(&group.sub, number),
        HirKind::Alternation(branches) => branches[number].clone(),
        HirKind::Concat(parts) => {
            let widest = (0..parts.len()).max_by_key(|&at| alternatives(&parts[at]));
            let part = |(at, part): (usize, &Hir)| match Some(at) == widest {
                true => alternative(part, number),
                false => part.clone(),
            };
            Hir::concat(parts.iter().enumerate().map(part).collect())
        }
        _ => syntax.clone(),
    }
}

impl<'a> Stepper<'a> {
    fn new(nfa: &'a NFA) -> Stepper<'a> {
        Stepper {
            nfa,
            met_in: vec![0; nfa.states().len()],
            closures: 0,
            steps: 0,
            stack: Vec::new(),
            reading: Vec::new(),
        }
    }

    /// Matches without a table.
    fn search(&mut self, text: &[u8]) -> bool {
        let mut at = Position::default();
        for &character in text {
            guard::progress();
            if self.close(&at, Some(character)) {
                return true;
            }
            self.read(character, &mut at);
            if self.has_failed(&at) {
                return false;
            }
        }
        self.close(&at, None)
    }

    fn table(&mut self, most_rows: usize) -> Option<Table> {
        let mut numbers = HashMap::<Position, u32, FixedState>::default();
        let (mut positions, mut rows) = (vec![Position::default()], Vec::new());
        let mut to = Position::default();
        while rows.len() < positions.len() {
            if positions.len() > most_rows || self.steps > most_rows * STEPS_PER_ROW {
                return None;
            }
            let from = std::mem::take(&mut positions[rows.len()]);
            let mut next = [MATCHED; ALPHABET.len()];
            // An anchor can tell a digit from the other characters, and no more.
            for columns in [0..DIGITS, DIGITS..ALPHABET.len()] {
                if self.close(&from, Some(ALPHABET[columns.start])) {
                    continue;
                }
                for column in columns {
                    self.read(ALPHABET[column], &mut to);
                    to.states.sort_unstable();
                    to.states.dedup();
                    next[column] = match numbers.get(&to) {
                        Some(&known) => known,
                        None if self.has_failed(&to) => FAILED,
                        None => {
                            let number = positions.len() as u32;
                            numbers.insert(to.clone(), number);
                            positions.push(to.clone());
                            number
                        }
                    };
                }
            }
            let matches_at_end = self.close(&from, None);
            rows.push(Row {
                next,
                matches_at_end,
            });
        }
        Some(rows.into())
    }

    fn has_failed(&self, at: &Position) -> bool {
        at.states.is_empty() && self.nfa.is_always_start_anchored()
    }

    /// Follows all that reads nothing, with `next` ahead. Returns whether that makes a match.
    fn close(&mut self, at: &Position, next: Option<u8>) -> bool {
        let both = [at.last.unwrap_or(0), next.unwrap_or(0)];
        let before = usize::from(at.last.is_some());
        let around = &both[1 - before..1 + usize::from(next.is_some())];
        self.closures += 1;
        self.reading.clear();
        self.stack.clone_from(&at.states);
        // A match may begin anywhere.
        self.stack.push(self.nfa.start_anchored());
        while let Some(id) = self.stack.pop() {
            self.steps += 1;
            if std::mem::replace(&mut self.met_in[id], self.closures) == self.closures {
                continue;
            }
            match self.nfa.state(id) {
                State::Match { .. } => return true,
                State::Fail => {}
                State::Look { look, next } => {
                    let holds = self.nfa.look_matcher().matches(*look, around, before);
                    self.stack.extend(holds.then_some(next));
                }
                State::Union { alternates } => self.stack.extend(alternates),
                State::BinaryUnion { alt1, alt2 } => self.stack.extend([alt1, alt2]),
                State::Capture { next, .. } => self.stack.push(*next),
                State::ByteRange { .. } | State::Sparse(_) | State::Dense(_) => {
                    self.reading.push(id)
                }
            }
        }
        false
    }

    /// Where a character leads from the last closure.
    fn read(&mut self, character: u8, to: &mut Position) {
        let step = |&id: &StateID| match self.nfa.state(id) {
            State::ByteRange { trans } => trans.matches_byte(character).then_some(trans.next),
            State::Sparse(ranges) => ranges.matches_byte(character),
            State::Dense(ranges) => ranges.matches_byte(character),
            _ => None,
        };
        to.states.clear();
        to.states.extend(self.reading.iter().filter_map(step));
        to.last = Some(match character.is_ascii_digit() {
            true => b'0',
            false => b' ',
        });
        self.steps += self.reading.len();
    }
}

/// Without the `.*` or `.*$` that ends a branch. A match has been found by then, and to follow each such
/// branch to the text's end would double the table.
fn trimmed(syntax: &Hir) -> Hir {
    let is_anything = |part: &Hir| match part.kind() {
        HirKind::Repetition(Repetition {
            min: 0,
            max: None,
            sub,
            ..
        }) => match sub.kind() {
            HirKind::Class(Class::Bytes(class)) => (ALPHABET.iter()).all(|it| {
                class
                    .iter()
                    .any(|range| (range.start()..=range.end()).contains(it))
            }),
            _ => false,
        },
        _ => false,
    };
    match syntax.kind() {
        HirKind::Capture(group) => trimmed(&group.sub),
        HirKind::Alternation(branches) => Hir::alternation(branches.iter().map(trimmed).collect()),
        HirKind::Concat(parts) => Hir::concat(match &parts[..] {
            [head @ .., any, end] if is_anything(any) && *end == Hir::look(Look::End) => {
                head.to_vec()
            }
            [head @ .., any] if is_anything(any) => head.to_vec(),
            [head @ .., last] => [head, &[trimmed(last)]].concat(),
            [] => Vec::new(),
        }),
        _ => syntax.clone(),
    }
}

/// Matches the same texts, but branches that begin alike share that beginning. Otherwise every row
/// for `_1_|_2_|...` would take a step for each AS.
fn factored(syntax: &Hir, forks: usize) -> Hir {
    match syntax.kind() {
        HirKind::Capture(group) => factored(&group.sub, forks),
        HirKind::Concat(parts) => Hir::concat(parts.iter().map(|it| factored(it, forks)).collect()),
        HirKind::Repetition(repeated) => Hir::repetition(Repetition {
            sub: Box::new(factored(&repeated.sub, forks)),
            ..*repeated
        }),
        HirKind::Alternation(branches) if branches.len() < FEW_BRANCHES => {
            Hir::alternation(branches.iter().map(|it| factored(it, forks)).collect())
        }
        HirKind::Alternation(branches) => {
            let mut parts = Parts::default();
            let spelt = Vec::from_iter(branches.iter().map(|branch| {
                let mut numbers = Vec::new();
                parts.spell(&factored(branch, forks / 2), &mut numbers);
                numbers
            }));
            let mut sorted = Vec::from_iter(spelt.iter().map(Vec::as_slice));
            sorted.sort_unstable();
            sorted.dedup();
            parts.tree(&sorted, 0, forks)
        }
        _ => syntax.clone(),
    }
}

/// Fewer than these are not worth sorting.
const FEW_BRANCHES: usize = 8;

/// Numbers the parts of which branches consist. Those below 256 are characters.
#[derive(Default)]
struct Parts {
    numbers: HashMap<String, usize, FixedState>,
    others: Vec<Hir>,
}

impl Parts {
    fn spell(&mut self, syntax: &Hir, numbers: &mut Vec<usize>) {
        match syntax.kind() {
            HirKind::Literal(literal) => {
                numbers.extend(literal.0.iter().map(|&it| usize::from(it)))
            }
            HirKind::Concat(parts) => parts.iter().for_each(|it| self.spell(it, numbers)),
            // A branch that begins with `(_1)+` begins with `_1`. That is a copy, so it must hold no other.
            HirKind::Repetition(repeated)
                if numbers.is_empty()
                    && (repeated.min, repeated.max) == (1, None)
                    && repeated.sub.properties().maximum_len().is_some() =>
            {
                self.spell(&repeated.sub, numbers);
                self.spell(
                    &Hir::repetition(Repetition {
                        min: 0,
                        ..repeated.clone()
                    }),
                    numbers,
                );
            }
            _ => numbers.push(
                *self
                    .numbers
                    .entry(format!("{syntax:?}"))
                    .or_insert_with(|| {
                        self.others.push(syntax.clone());
                        255 + self.others.len()
                    }),
            ),
        }
    }

    fn sequence(&self, numbers: &[usize]) -> Hir {
        let part = |&number: &usize| match u8::try_from(number) {
            Ok(character) => Hir::literal([character]),
            Err(_) => self.others[number - 256].clone(),
        };
        Hir::concat(numbers.iter().map(part).collect())
    }

    /// The branches from `from` on. They are in order, distinct, and alike up to there.
    fn tree(&self, branches: &[&[usize]], from: usize, forks: usize) -> Hir {
        if branches.len() == 1 || forks == 0 {
            return Hir::alternation(
                branches
                    .iter()
                    .map(|it| self.sequence(&it[from..]))
                    .collect(),
            );
        }
        let (first, last) = (branches[0], branches[branches.len() - 1]);
        let fork = first.iter().zip(last).take_while(|(a, b)| a == b).count();
        let groups = branches.chunk_by(|a, b| a.get(fork) == b.get(fork));
        let rest = Hir::alternation(groups.map(|it| self.tree(it, fork, forks - 1)).collect());
        Hir::concat(vec![self.sequence(&first[from..fork]), rest])
    }
}

#[cfg(test)]
pub(super) mod tests {
    use bgp::{AsPath, Segment, SegmentKind};
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::super::as_path::{Expression, Text};
    use super::*;

    pub(in super::super) fn expression() -> impl Strategy<Value = String> {
        const ATOMS: &str = r"1;2;12;21;_;_;_;^;$; ;,;\{;\};[12];[ 1];[^1];.;\b;\B;(?m:^);(?u:\d);";
        let atom = prop::sample::select(Vec::from_iter(ATOMS.split(';').map(String::from)));
        atom.prop_recursive(3, 12, 4, |inner| {
            let parts = prop::collection::vec(inner.clone(), 2..5);
            let times = prop::sample::select(vec!["*", "+", "?", "{2}"]);
            prop_oneof![
                4 => parts.clone().prop_map(|it| it.concat()),
                2 => parts.prop_map(|it| format!("({})", it.join("|"))),
                1 => (inner, times).prop_map(|(it, times)| format!("({it}){times}")),
            ]
        })
    }

    pub(in super::super) fn path() -> impl Strategy<Value = AsPath> {
        let asns = prop::collection::vec(prop::sample::select(vec![1, 2, 12, 21, 121]), 0..3);
        let kind = prop::sample::select(vec![SegmentKind::Sequence, SegmentKind::Set]);
        let segment = (kind, asns).prop_map(|(kind, asns)| Segment { kind, asns });
        prop::collection::vec(segment, 0..3).prop_map(|segments| AsPath { segments })
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: RngSeed::Fixed(246),
            ..ProptestConfig::with_cases(3000)
        })]

        /// Many short branches would match every path, so those are held between two anchors.
        #[test]
        fn a_table_agrees_with_a_general_engine(
            few in prop::collection::vec(expression(), 1..3),
            many in prop::collection::vec(expression(), FEW_BRANCHES..2 * FEW_BRANCHES),
            form in prop::sample::select(vec!["FEW", "^(MANY)$", "^(MANY)(FEW)$", "^(MANY)+$|2(FEW)1", "2(FEW).*$|(1(FEW).*)", "^((FEW)+2|MANY)$"]),
            paths in prop::collection::vec(path(), 16),
        ) {
            let written = form.replace("FEW", &few.join("|")).replace("MANY", &many.join("|"));
            let ours = Expression::new(&written).unwrap();
            // With room for any of these.
            let syntax = ours.syntax().unwrap();
            let table = Automaton::new(&syntax, 1 << 16, &mut 0).unwrap();
            prop_assert_eq!(table.cost_of_character(), 1);
            let stepped = Automaton::General(nfa_of(&trimmed(&syntax)).unwrap());
            let apart = tables_of(&trimmed(&syntax), 1 << 20);
            let apart = apart.map_or(Automaton::General(nfa_of(&syntax).unwrap()), |it| Automaton::Tables(it.into()));
            let general = regex::bytes::RegexBuilder::new(&ours.pattern()).unicode(false).build().unwrap();
            for path in paths {
                let mut text = Text::new();
                let found = ours.matches(&path, &mut text);
                let expected = general.is_match(&text);
                let others = [&table, &stepped, &apart].map(|it| it.matches(&text));
                prop_assert_eq!((found, others), (expected, [expected; 3]), "{} and {}", written, path);
            }
        }
    }

    #[test]
    fn a_long_list_of_ases_is_one_lookup_for_each_character_however_it_is_written() {
        let ases = || (0..4000).map(|n| 1000 + n * 7919 % 59_000);
        for (form, whole) in [
            ("_N_", "ALL"),
            ("N", "_(ALL)_"),
            ("(_N$)", "ALL"),
            ("^64066(_[0-9]+)*_(N|7N|8N|9N)$", "ALL"),
            ("^64066_.*_N(_N)*$", "ALL"),
            ("^N_|_N$", "ALL"),
            ("(_N)+$", "ALL"),
            ("^.*_N_.*$", "ALL"),
            ("(_N_.*$)", "ALL"),
        ] {
            let all = Vec::from_iter(ases().map(|it| form.replace('N', &it.to_string())));
            let expression = Expression::new(&whole.replace("ALL", &all.join("|"))).unwrap();
            assert_eq!(expression.automaton().cost_of_character(), 1, "{form}");
            for (last, is_listed) in [(1000 + 7919, true), (999, false)] {
                let path = AsPath::sequence([64066, 174, last]);
                assert_eq!(
                    expression.matches(&path, &mut Text::new()),
                    is_listed,
                    "{form}"
                );
            }
        }
    }

    #[test]
    fn a_short_expression_never_gets_a_large_table() {
        let short = Expression::new("_64500(_[0-9]+){0,8}$").unwrap();
        assert!(matches!(short.automaton(), Automaton::General { .. }));
        assert!(short.automaton().is_bounded());
        let usual = Expression::new("^64066(_[0-9]+)*_(4200000001|3356|201234|64999)$").unwrap();
        assert_eq!(usual.automaton().cost_of_character(), 1);
    }

    #[test]
    fn alternatives_that_skip_ases_get_a_table_each() {
        for (form, whole) in [("_N_.*_7N_", "ALL"), ("N_.*_7N", "_(ALL)_")] {
            let all = Vec::from_iter((1000..1050).map(|it| form.replace('N', &it.to_string())));
            let expression = Expression::new(&whole.replace("ALL", &all.join("|"))).unwrap();
            assert_eq!(expression.automaton().cost_of_character(), 50, "{form}");
        }
    }

    #[test]
    fn no_path_takes_more_steps_than_are_reckoned() {
        let pairs = Vec::from_iter((1000..1080).map(|n| format!("_{n}_.*_7{n}_"))).join("|");
        let path = AsPath::sequence((0..900).map(|n| 1000 + n * 37 % 80));
        let mut text = Text::new();
        for written in [&pairs, "1.{30}x", "_1[0-9]+(_[0-9]+){0,20}x"] {
            let expression = Expression::new(written).unwrap();
            let Automaton::General(nfa) = expression.automaton() else {
                panic!("{written} has a table");
            };
            let mut stepper = Stepper::new(nfa);
            assert!(!stepper.search(Expression::spelt(&path, &mut text)));
            // A state is entered, and then reads.
            let reckoned = 2 * text.len() * expression.automaton().cost_of_character();
            assert!(stepper.steps <= reckoned, "{written}");
        }
    }
}
