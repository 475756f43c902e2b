//! Which terms of a long policy a route can match, found by looking up what the route has.
//!
//! A generated policy has a term for each community, AS, prefix, route distinguisher or peer. Each
//! such term is listed under a few [`Mark`]s, one of which any route that it matches must have. The index
//! only rules terms out: the conditions of the rest still decide, and so no verdict depends on it (I6).

use std::net::IpAddr;
use std::ops::{Add, RangeInclusive};
use std::sync::Arc;

use bgp::{Attributes, Family, Prefix};
use smallvec::SmallVec;

use super::community::Community;
use super::marks::Mark;
use super::prefix_set::PrefixSet;
use super::term::{Condition, Destination, Edit, Scope, Term};
use super::term_set::TermSet;
use crate::Verdict;

/// Fewer terms than this are quicker to try in turn.
const LEAST_LISTED_TERMS: usize = 16;
/// A term that needs more is tried for every route.
const MOST_MARKS: usize = 64;
/// An AS number or a community takes at least so many bytes of a route's attributes.
const MARK_BYTES: usize = 4;

/// Something of a route that a term asks for.
#[derive(Clone, Copy)]
enum Wanted {
    Mark(Mark),
    /// An address in the block that has these leading bits.
    Block(Family, u128, u8),
}

/// What trying some terms costs, by [`Term::weight`] and [`Term::readings`].
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Effort {
    pub(super) terms: usize,
    pub(super) weight: usize,
    pub(super) readings: usize,
}

#[derive(Debug)]
pub(super) struct TermIndex {
    by_destination: Lists,
    by_path: Lists,
    /// The terms that tell destinations apart.
    selective: TermSet,
    /// Those that accept, or that reject whatever a route's attributes are.
    decisive: TermSet,
    /// How many marks a route can be given by terms that let it go on.
    added_marks: usize,
    selective_effort: Effort,
}

/// Terms by their marks.
#[derive(Debug)]
struct Lists {
    listed: hashbrown::HashMap<Mark, SmallVec<[u32; 4]>, foldhash::fast::FixedState>,
    unlisted: TermSet,
    /// For IPv4 and IPv6, a bit for each length that some block has.
    block_lengths: [u128; 2],
    unlisted_effort: Effort,
    listed_effort: Effort,
    /// The most that the terms under one mark take.
    list_effort: Effort,
}

impl TermIndex {
    /// None if it would rule out too few terms.
    pub(super) fn new(terms: &[Arc<Term>]) -> Option<TermIndex> {
        if terms.len() < LEAST_LISTED_TERMS {
            return None;
        }
        let mut index = TermIndex {
            by_destination: Lists::new(terms, |term| term.scopes.iter().filter_map(of_scope)),
            by_path: Lists::new(terms, |term| {
                term.conditions.iter().filter_map(of_condition)
            }),
            selective: TermSet::new(terms.len()),
            decisive: TermSet::new(terms.len()),
            added_marks: 0,
            selective_effort: Effort::default(),
        };
        for (number, term) in terms.iter().enumerate() {
            if term.is_selective() {
                index.selective.insert(number);
                index.selective_effort = index.selective_effort + Effort::of(term);
            }
            match term.verdict {
                None => each_added(&term.edits, 0, |_| index.added_marks += 1),
                Some(Verdict::Reject) if !term.conditions.is_empty() => {}
                Some(_) => index.decisive.insert(number),
            }
        }
        let listed = |lists: &Lists| lists.listed_effort.terms;
        (listed(&index.by_destination) + listed(&index.by_path) >= LEAST_LISTED_TERMS)
            .then_some(index)
    }

    fn for_destination(&self, to: Destination) -> TermSet {
        let lists = &self.by_destination;
        let mut found = lists.unlisted.clone();
        if let Some(prefix) = to.prefix {
            lists.add_blocks(prefix, &mut found);
        }
        if let Some(target) = to.rd().and_then(Community::of_rd) {
            lists.add(target.mark(), &mut found);
        }
        found
    }

    /// No other term matches this route as it is.
    pub(super) fn candidates(&self, to: Destination, peer: IpAddr, attrs: &Attributes) -> TermSet {
        let mut found = self.by_path.unlisted.clone();
        if !self.by_path.listed.is_empty() {
            self.by_path.add_blocks(peer.into(), &mut found);
            Mark::each_of(attrs, |mark| self.by_path.add(mark, &mut found));
        }
        if !self.by_destination.listed.is_empty() {
            found.intersect(&self.for_destination(to));
        }
        found
    }

    /// Adds the terms that a route may match because of these edits.
    pub(super) fn follow_edits(&self, edits: &[Edit], own_asn: u32, candidates: &mut TermSet) {
        each_added(edits, own_asn, |mark| self.by_path.add(mark, candidates));
    }

    /// The terms that tell destinations apart and may cover this one.
    pub(super) fn selective_for(&self, to: Destination) -> TermSet {
        let mut found = self.for_destination(to);
        found.intersect(&self.selective);
        found
    }

    /// The terms that may cover this destination, and then accept some route or reject all.
    pub(super) fn decisive_for(&self, to: Destination) -> TermSet {
        let mut found = self.for_destination(to);
        found.intersect(&self.decisive);
        found
    }

    /// The most that the terms of [`TermIndex::selective_for`] take.
    pub(super) fn effort_of_class(&self) -> Effort {
        let lists = &self.by_destination;
        (lists.most_effort(1).least(self.selective_effort)) + lists.effort_of_search(1)
    }

    /// The most that the terms take which a route with so many bytes of attributes is held against.
    pub(super) fn effort_of_run(&self, bytes: usize) -> Effort {
        let marks = bytes / MARK_BYTES + self.added_marks;
        let by_path = self.by_path.most_effort(marks);
        let tried = match self.added_marks {
            0 => by_path.least(self.by_destination.most_effort(1)),
            _ => by_path,
        };
        let reading = Effort {
            readings: 1,
            ..Effort::default()
        };
        tried + reading + self.by_destination.effort_of_search(1)
    }

    pub(super) fn bytes(&self) -> usize {
        size_of::<TermIndex>()
            + self.by_destination.bytes()
            + self.by_path.bytes()
            + 2 * self.selective.bytes()
    }
}

impl Lists {
    /// `choices` gives, for each condition of a term, the things of which a route must have one.
    fn new<'t, C: Iterator<Item = Vec<Wanted>>>(
        terms: &'t [Arc<Term>],
        choices: impl Fn(&'t Term) -> C,
    ) -> Lists {
        let mut lists = Lists {
            listed: Default::default(),
            unlisted: TermSet::new(terms.len()),
            block_lengths: [0; 2],
            unlisted_effort: Effort::default(),
            listed_effort: Effort::default(),
            list_effort: Effort::default(),
        };
        for (number, term) in terms.iter().enumerate() {
            let rivals =
                |wanted: &Wanted| lists.listed.get(&wanted.mark()).map_or(0, |it| it.len());
            let Some(rarest) = choices(term).min_by_key(|all| all.iter().map(rivals).max()) else {
                lists.unlisted.insert(number);
                lists.unlisted_effort = lists.unlisted_effort + Effort::of(term);
                continue;
            };
            lists.listed_effort = lists.listed_effort + Effort::of(term);
            for wanted in rarest {
                if let Wanted::Block(family, _, length) = wanted {
                    lists.block_lengths[usize::from(family != Family::Ipv4)] |= 1 << length;
                }
                let list = lists.listed.entry(wanted.mark()).or_default();
                if list.last() != Some(&(number as u32)) {
                    list.push(number as u32);
                }
            }
        }
        let efforts = Vec::from_iter(terms.iter().map(|term| Effort::of(term)));
        for list in lists.listed.values() {
            let each = list.iter().map(|&number| efforts[number as usize]);
            lists.list_effort = lists
                .list_effort
                .most(each.fold(Effort::default(), Add::add));
        }
        lists
    }

    #[inline]
    fn add(&self, mark: Mark, found: &mut TermSet) {
        if let Some(list) = self.listed.get(&mark) {
            guard::progress();
            (list.iter()).for_each(|&number| found.insert(number as usize));
        }
    }

    /// Adds the terms of each block in which `prefix` begins.
    fn add_blocks(&self, prefix: Prefix, found: &mut TermSet) {
        let mut lengths = self.block_lengths[usize::from(prefix.family() != Family::Ipv4)];
        while lengths != 0 {
            let block = Wanted::Block(
                prefix.family(),
                prefix.bits(),
                lengths.trailing_zeros() as u8,
            );
            self.add(block.mark(), found);
            lengths &= lengths - 1;
        }
    }

    fn lookups(&self, marks: usize) -> usize {
        let [ipv4, ipv6] = self.block_lengths.map(u128::count_ones);
        marks + ipv4.max(ipv6) as usize
    }

    /// That of the terms which one address and so many other marks can find.
    fn most_effort(&self, marks: usize) -> Effort {
        let found = self
            .list_effort
            .map(|it| it.saturating_mul(self.lookups(marks)));
        self.unlisted_effort + found.least(self.listed_effort)
    }

    /// That of finding them. A lookup, or a pass over 512 bits, takes about as long as a plain term.
    fn effort_of_search(&self, marks: usize) -> Effort {
        let steps = self.lookups(marks) + self.unlisted.bytes() / 64;
        Effort {
            terms: steps,
            weight: steps,
            readings: 0,
        }
    }

    fn bytes(&self) -> usize {
        let spilled = self.listed.values().filter(|list| list.spilled());
        let spilled = spilled.map(|list| list.capacity() * size_of::<u32>());
        self.listed.allocation_size() + spilled.sum::<usize>() + self.unlisted.bytes()
    }
}

impl Wanted {
    /// The smallest block that has all of these.
    fn block((family, addresses): (Family, RangeInclusive<u128>)) -> Wanted {
        let length = (addresses.start() ^ addresses.end()).leading_zeros();
        Wanted::Block(family, *addresses.start(), length.min(u128::BITS - 1) as u8)
    }

    #[inline]
    fn mark(self) -> Mark {
        match self {
            Wanted::Mark(mark) => mark,
            Wanted::Block(family, bits, length) => Mark::of_block(family, bits, length),
        }
    }
}

impl Effort {
    pub(super) fn of(term: &Term) -> Effort {
        Effort {
            terms: 1,
            weight: term.weight(),
            readings: term.readings(),
        }
    }

    fn zip(self, other: Effort, join: impl Fn(usize, usize) -> usize) -> Effort {
        Effort {
            terms: join(self.terms, other.terms),
            weight: join(self.weight, other.weight),
            readings: join(self.readings, other.readings),
        }
    }

    fn map(self, change: impl Fn(usize) -> usize) -> Effort {
        self.zip(self, |it, _| change(it))
    }

    fn least(self, other: Effort) -> Effort {
        self.zip(other, usize::min)
    }

    fn most(self, other: Effort) -> Effort {
        self.zip(other, usize::max)
    }
}

impl Add for Effort {
    type Output = Effort;

    fn add(self, other: Effort) -> Effort {
        self.zip(other, usize::add)
    }
}

/// Shows `see` each mark that these edits can give a route.
fn each_added(edits: &[Edit], own_asn: u32, mut see: impl FnMut(Mark)) {
    for edit in edits {
        match edit {
            Edit::AddCommunities(all) => all.iter().for_each(|it| see(it.mark())),
            Edit::Prepend(_) => see(Mark::of_as(own_asn)),
            Edit::LocalPref(_) | Edit::Med(_) | Edit::Origin(_) | Edit::NextHop(_) => {}
            Edit::RemoveCommunities(_) | Edit::RemoveAttributes(_) => {}
        }
    }
}

fn of_scope(scope: &Scope) -> Option<Vec<Wanted>> {
    match scope {
        Scope::Prefixes(sets) => of_prefixes(sets.iter().map(|set| &**set)),
        Scope::Rd(it) => few(it.set.marks().map(Wanted::Mark)),
        Scope::Any(choices) => of_any(choices, of_scope),
        _ => None,
    }
}

fn of_condition(condition: &Condition) -> Option<Vec<Wanted>> {
    match condition {
        Condition::Community(sets) => {
            few((sets.iter()).flat_map(|it| it.set.marks().map(Wanted::Mark)))
        }
        Condition::As(_, sets) => {
            let members = sets.iter().flat_map(|it| it.set.members());
            few(members.map(|asn| Wanted::Mark(Mark::of_as(asn))))
        }
        Condition::Peer(set) => of_prefixes([set].into_iter()),
        Condition::Any(choices) => of_any(choices, of_condition),
        _ => None,
    }
}

fn of_prefixes<'a>(sets: impl Iterator<Item = &'a PrefixSet>) -> Option<Vec<Wanted>> {
    few(sets.flat_map(PrefixSet::stretches).map(Wanted::block))
}

/// All conditions of one choice must hold, so what any one of them wants will do.
fn of_any<T>(choices: &[Vec<T>], of: fn(&T) -> Option<Vec<Wanted>>) -> Option<Vec<Wanted>> {
    let each = choices.iter().map(|all| all.iter().find_map(of));
    few(each.collect::<Option<Vec<_>>>()?.into_iter().flatten())
}

fn few(wanted: impl Iterator<Item = Wanted>) -> Option<Vec<Wanted>> {
    Some(Vec::from_iter(wanted.take(MOST_MARKS + 1))).filter(|it| it.len() <= MOST_MARKS)
}
