//! Which terms of a long policy an AS path can match, found in one pass over the path.
//!
//! A generated filter has thousands of expressions, and each names a few ASes. So each is listed
//! under some *words*, one of which any path that it matches must contain. The index only ever
//! rules terms out: the expressions of the rest still decide, and so no verdict depends on it (I6).
//!
//! An expression may also match without its own ASes, as `_64500$|^$` and `^64499(_64500)?$` do.
//! What is left of it without them is its *rest*. A filter's terms share that, so it is tried once.
//!
//! Words are looked for in a path's text with every edge of a number as one space, and with its
//! ends marked: `^ 64500 64501 64502 $`.

use aho_corasick::AhoCorasick;
use regex_syntax::hir::{Class, Hir, HirKind, Look, Repetition};

use super::as_path::{Expression, Text};
use super::automaton::Automaton;
use super::term_set::TermSet;

/// Fewer expressions than this are simply tried in turn.
const LEAST_EXPRESSIONS: usize = 16;
/// Words are made no longer once that would multiply them to more than this, or they have these bytes.
const MOST_WORDS: usize = 16;
const LONG_WORD_BYTES: usize = 64;
/// Every path is held against all rests in one go (I10).
const MOST_RESTS: usize = 16;
/// Parts are left out only this deep in an expression, as each level reads all those below it again.
const MOST_LEVELS: usize = 6;

type Words = Vec<Vec<u8>>;
type Lists = hashbrown::HashMap<Vec<u8>, Vec<usize>, foldhash::fast::FixedState>;

#[derive(Debug)]
pub(super) struct PathIndex {
    words: AhoCorasick,
    /// The terms that are listed under each word, and those that are under none.
    listed: Vec<Vec<usize>>,
    unlisted: TermSet,
    rests: Vec<Rest>,
}

#[derive(Debug)]
struct Rest {
    syntax: Hir,
    automaton: Automaton,
    terms: Vec<usize>,
}

/// Collects the rests that many terms share.
#[derive(Default)]
struct Rests {
    shared: Vec<Rest>,
    /// How often each has been met, by a hash.
    counts: hashbrown::HashMap<u64, usize, foldhash::fast::FixedState>,
}

impl PathIndex {
    /// Takes each term's expression, if it has one.
    pub(super) fn new(terms: &[Option<&Expression>]) -> Option<PathIndex> {
        if terms.iter().flatten().count() < LEAST_EXPRESSIONS {
            return None;
        }
        let mut lists = Lists::default();
        let mut unlisted = TermSet::new(terms.len());
        let mut rests = Rests::default();
        for (number, expression) in terms.iter().enumerate() {
            let words = expression.and_then(Expression::syntax).and_then(|syntax| {
                let mut words = Words::new();
                let rest = rest(&syntax, MOST_LEVELS, &lists, &mut words);
                match rest.is_none_or(|it| rests.take(it, number)) {
                    true => Some(distinct(words)),
                    false => needed(&syntax, &lists),
                }
            });
            match words {
                Some(words) => {
                    (words.into_iter()).for_each(|it| lists.entry(it).or_default().push(number));
                }
                None => unlisted.insert(number),
            }
        }
        let (words, listed): (Words, _) = lists.into_iter().unzip();
        Some(PathIndex {
            words: AhoCorasick::new(words).ok()?,
            listed,
            unlisted,
            rests: rests.shared,
        })
    }

    /// The memory that it points to.
    pub(super) fn bytes(&self) -> usize {
        let list = |terms: &Vec<usize>| size_of_val(terms) + terms.capacity() * size_of::<usize>();
        let rest = |it: &Rest| it.automaton.bytes() + list(&it.terms);
        self.words.memory_usage()
            + self.listed.iter().map(list).sum::<usize>()
            + self.rests.iter().map(rest).sum::<usize>()
    }

    /// No other term has an expression that matches this text of a path.
    pub(super) fn candidates(&self, text: &[u8]) -> TermSet {
        let mut marked = Text::from_slice(b"^ ");
        marked.extend(text.iter().chain(b" $").map(plain));
        marked.dedup_by(|a, b| (*a, *b) == (b' ', b' '));
        let found = self.words.find_overlapping_iter(&marked[..]);
        let mut found = Vec::from_iter(found.map(|it| it.pattern().as_usize()));
        found.sort_unstable();
        found.dedup();
        let mut candidates = self.unlisted.clone();
        let numbers = found.into_iter().flat_map(|word| &self.listed[word]);
        let rests = self.rests.iter().filter(|it| it.automaton.matches(text));
        let numbers = numbers.chain(rests.flat_map(|rest| &rest.terms));
        numbers.for_each(|&number| candidates.insert(number));
        candidates
    }
}

impl Rests {
    /// Returns whether the term is now listed under its rest.
    fn take(&mut self, syntax: Hir, number: usize) -> bool {
        if let Some(known) = self.shared.iter_mut().find(|it| it.syntax == syntax) {
            known.terms.push(number);
            return true;
        }
        let written = syntax.to_string();
        let name = xxhash_rust::xxh3::xxh3_64(written.as_bytes());
        let count = self.counts.entry(name).or_default();
        *count += 1;
        if *count != LEAST_EXPRESSIONS || self.shared.len() == MOST_RESTS {
            return false;
        }
        let automaton = Automaton::new(&syntax, written.len(), &mut 0).ok();
        let Some(automaton) = automaton.filter(Automaton::is_bounded) else {
            return false;
        };
        self.shared.push(Rest {
            syntax,
            automaton,
            terms: vec![number],
        });
        true
    }
}

fn plain(byte: &u8) -> u8 {
    if b",{}".contains(byte) { b' ' } else { *byte }
}

/// Leaves out each part that needs words which few terms have so far, and adds those to `words`. A
/// path that `syntax` matches then contains one of them, or matches what is left, if anything is.
fn rest(syntax: &Hir, levels: usize, lists: &Lists, words: &mut Words) -> Option<Hir> {
    if let HirKind::Capture(group) = syntax.kind() {
        return rest(&group.sub, levels, lists, words);
    }
    if levels == 0 {
        return Some(syntax.clone());
    }
    let is_rare = |word: &Vec<u8>| lists.get(word).map_or(0, Vec::len) < LEAST_EXPRESSIONS;
    if let Some(rare) = needed(syntax, lists).filter(|it| it.iter().all(is_rare)) {
        words.extend(rare);
        return None;
    }
    let mut rest_of = |part: &Hir| rest(part, levels - 1, lists, words);
    match syntax.kind() {
        HirKind::Concat(parts) => Option::from_iter(parts.iter().map(rest_of)).map(Hir::concat),
        HirKind::Alternation(branches) => {
            let left = Vec::from_iter(branches.iter().filter_map(rest_of));
            (!left.is_empty()).then(|| Hir::alternation(left))
        }
        HirKind::Repetition(repeated) => match rest_of(&repeated.sub).map(Box::new) {
            Some(sub) => Some(Hir::repetition(Repetition { sub, ..*repeated })),
            None => (repeated.min == 0).then(Hir::empty),
        },
        _ => Some(syntax.clone()),
    }
}

/// Words of which every match contains one. Where there is a choice, it takes those with the fewest
/// terms so far, since all the terms of a filter may name the customer's own AS.
fn needed(syntax: &Hir, lists: &Lists) -> Option<Words> {
    let choices = match syntax.kind() {
        HirKind::Capture(group) => return needed(&group.sub, lists),
        HirKind::Repetition(repeated) if repeated.min > 0 => return needed(&repeated.sub, lists),
        HirKind::Alternation(branches) => return union(branches, |it| needed(it, lists)),
        HirKind::Concat(parts) => stretches(parts, lists),
        _ => vec![spellings(syntax)?],
    };
    let has_digit = |word: &Vec<u8>| word.iter().any(u8::is_ascii_digit);
    let useful = choices.into_iter().filter(|it| it.iter().all(has_digit));
    useful.min_by_key(|words| {
        let terms = words.iter().filter_map(|it| lists.get(it)).map(Vec::len);
        let shortest = words.iter().map(Vec::len).min();
        (terms.max(), std::cmp::Reverse(shortest))
    })
}

/// Cuts a sequence into stretches that have few spellings. A match contains one word of each.
fn stretches(parts: &[Hir], lists: &Lists) -> Vec<Words> {
    let word = |text: &str| vec![Vec::from(text)];
    let (mut all, mut open) = (Vec::new(), word(""));
    for part in parts {
        let next = match (part.kind(), spellings(part)) {
            (HirKind::Look(Look::Start), _) => word("^ "),
            (HirKind::Look(Look::End), _) => {
                open = product(&open, &word(" $")).unwrap_or(open);
                word("")
            }
            (_, Some(words)) => {
                if let Some(longer) = product(&open, &words) {
                    open = longer;
                    continue;
                }
                words
            }
            (_, None) => {
                all.extend(needed(part, lists));
                word("")
            }
        };
        all.push(std::mem::replace(&mut open, next));
    }
    all.push(open);
    all
}

/// All that it can match, if that is little.
fn spellings(syntax: &Hir) -> Option<Words> {
    let nothing = vec![Vec::new()];
    match syntax.kind() {
        HirKind::Look(Look::Start | Look::End) => Some(vec![vec![b' ']]),
        HirKind::Look(_) | HirKind::Empty => Some(nothing),
        HirKind::Literal(literal) => product(&nothing, &vec![literal.0.to_vec()]),
        HirKind::Class(Class::Bytes(class)) => {
            let bytes = class.iter().flat_map(|it| it.start()..=it.end());
            let words = Vec::from_iter(bytes.map(|byte| vec![plain(&byte)]));
            (words.len() <= MOST_WORDS).then(|| distinct(words))
        }
        HirKind::Class(Class::Unicode(_)) | HirKind::Repetition(_) => None,
        HirKind::Capture(group) => spellings(&group.sub),
        HirKind::Concat(parts) => {
            (parts.iter()).try_fold(nothing, |words, part| product(&words, &spellings(part)?))
        }
        HirKind::Alternation(branches) => union(branches, spellings),
    }
}

fn union(branches: &[Hir], words_of: impl Fn(&Hir) -> Option<Words>) -> Option<Words> {
    let each: Option<Vec<Words>> = branches.iter().map(words_of).collect();
    Some(distinct(each?.concat()))
}

/// Each of `heads` followed by each of `tails`.
fn product(heads: &Words, tails: &Words) -> Option<Words> {
    let is_few = heads.len() * tails.len() <= MOST_WORDS.max(heads.len()).max(tails.len());
    let join = |head: &[u8], tail: &[u8]| {
        let mut word = Vec::from_iter(head.iter().chain(tail).map(plain));
        word.dedup_by(|a, b| (*a, *b) == (b' ', b' '));
        word
    };
    let words = (heads.iter()).flat_map(|head| tails.iter().map(|tail| join(head, tail)));
    (is_few && heads.iter().all(|it| it.len() < LONG_WORD_BYTES)).then(|| distinct(words.collect()))
}

fn distinct(mut words: Words) -> Words {
    words.sort_unstable();
    words.dedup();
    words
}

#[cfg(test)]
mod tests {
    use bgp::AsPath;
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::super::automaton::tests::{expression, path};
    use super::*;

    fn candidates(expressions: &[Expression], path: &AsPath) -> Vec<usize> {
        let index = PathIndex::new(&Vec::from_iter(expressions.iter().map(Some))).unwrap();
        let found = index.candidates(Expression::spelt(path, &mut Text::new()));
        std::iter::successors(found.next(0), |number| found.next(number + 1)).collect()
    }

    #[test]
    fn a_path_is_held_only_against_the_terms_that_name_its_ases() {
        // The long path has every AS that the filter names, but in the wrong place.
        let short = AsPath::sequence([64066, 174, 7150]);
        let long = AsPath::sequence([64066].into_iter().chain(7000..7200).chain([7150]));
        for (form, path) in [
            ("^64066(_[0-9]+)*_(N|1N|2N|3N)$", &long),
            ("^64066(_64066)*_174_N$|_1N$", &long),
            ("^64066(_[0-9]+)*_N(_N)*$", &short),
            ("^64066_.*(_N)+$", &short),
            ("_(N|1N[0-9][0-9])_", &short),
            ("N", &short),
        ] {
            let expression = |n: u32| Expression::new(&form.replace('N', &n.to_string())).unwrap();
            let found = candidates(&Vec::from_iter((7000..7200).map(expression)), path);
            assert!(found.len() <= 3, "{form}: {found:?}");
        }
    }

    #[test]
    fn so_it_is_if_they_can_match_without_those() {
        let path = AsPath::sequence([64066, 174, 3356, 7150]);
        for (form, bare) in [
            ("^64066(_[0-9]+)*_(N|1N)$|^$", vec![]),
            ("_N$|^[0-9]+$", vec![1]),
            ("^64066(_64066)*(_174_3356_(N|1N))?$", vec![64066, 64066]),
            ("^(64066_)+([0-9]+_)*(64066|N)$", vec![64066, 174, 64066]),
        ] {
            let expression = |n: u32| Expression::new(&form.replace('N', &n.to_string())).unwrap();
            let all = Vec::from_iter((7000..7600).map(expression));
            // The first terms are listed before it shows what they all share.
            let late = Vec::from_iter(candidates(&all, &path).into_iter().filter(|&it| it >= 150));
            assert_eq!(late, [150], "{form}");
            assert_eq!(candidates(&all, &AsPath::sequence(bare)).len(), all.len());
        }
    }

    #[test]
    fn what_is_nested_deeply_stays_in_the_rest() {
        let is_left_out = |depth: usize| {
            let text = format!("{}7000{}", "(".repeat(depth), "_)?".repeat(depth));
            let syntax = Expression::new(&text).unwrap().syntax().unwrap();
            let left = rest(&syntax, MOST_LEVELS, &Lists::default(), &mut Words::new());
            !left.unwrap().to_string().contains("7000")
        };
        assert!(is_left_out(3));
        assert!(!is_left_out(50));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(47), ..Default::default() })]

        #[test]
        fn nor_is_one_whose_rest_is_shared(
            form in expression(),
            paths in prop::collection::vec(path(), 16),
        ) {
            let own = |n: usize| Expression::new(&form.replace("21", &format!("(21|9{n})"))).unwrap();
            let all = Vec::from_iter((0..5 * LEAST_EXPRESSIONS).map(own));
            let index = PathIndex::new(&Vec::from_iter(all.iter().map(Some))).unwrap();
            for mut path in paths {
                let asns = path.segments.iter_mut().flat_map(|it| &mut it.asns);
                asns.filter(|it| **it == 121).for_each(|it| *it = 979);
                let mut text = Text::new();
                let found = index.candidates(Expression::spelt(&path, &mut text));
                for number in (0..all.len()).filter(|&it| found.next(it) != Some(it)) {
                    prop_assert!(!all[number].matches(&path, &mut text), "{form} and {path}");
                }
            }
        }
    }

    proptest! {
        #[test]
        fn no_expression_that_matches_is_ruled_out(
            texts in prop::collection::vec(expression(), LEAST_EXPRESSIONS),
            paths in prop::collection::vec(path(), 8),
        ) {
            let all = Vec::from_iter(texts.iter().map(|it| Expression::new(it).unwrap()));
            for path in paths {
                let found = candidates(&all, &path);
                for number in (0..all.len()).filter(|it| !found.contains(it)) {
                    let matches = all[number].matches(&path, &mut Text::new());
                    prop_assert!(!matches, "{} and {path}", texts[number]);
                }
            }
        }
    }
}
