//! Import and export policy: ordered terms, compiled for speed.
//!
//! A policy runs for every path and every update group, so the cheapest run is the one that is not
//! made. Many prefixes share an attribute set, and a policy can tell them apart only by its prefix
//! conditions. [`Policy::class`] sums those up, so that a caller parses, edits and encodes
//! an attribute set once for each class instead of once for each prefix.

mod as_path;
mod as_ranges;
mod automaton;
mod community;
mod compile;
mod filter;
mod misses;
mod names;
mod path_index;
mod prefix_set;
mod search;

use std::net::IpAddr;
use std::sync::Arc;

use bgp::{AsPath, Attributes, Families, Family, Format, Origin, Prefix};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use as_path::{Expression, Text};
pub(crate) use as_ranges::most_growth as growth_by_ranges;
use community::Pattern;
pub(crate) use compile::{Age, Compiler};
pub use filter::Filtered;
pub(crate) use filter::{Filter, check_matchable, check_roles, protect_roles, withheld};
pub use misses::Misses;
use misses::{LEAST_MISSES, Streak};
use path_index::{Candidates, PathIndex};
use prefix_set::PrefixSet;
pub use search::Search;

/// What becomes of a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    /// It passes, with the changes made so far.
    Accept,
    /// It is treated as withdrawn.
    Reject,
}

/// The attributes that some term has set, even if only to what they were.
#[derive(Clone, Copy, Debug, Default)]
pub struct HasSet {
    /// The next hop.
    pub next_hop: bool,
    /// MULTI_EXIT_DISC.
    pub med: bool,
}

/// What a policy can see of a route's key.
#[derive(Clone, Copy, Debug)]
pub struct Destination {
    family: Family,
    /// A key without one matches no prefix condition.
    prefix: Option<Prefix>,
}

impl Destination {
    /// That of a key.
    #[inline]
    pub fn of<F: Format>(key: &F::Key) -> Destination {
        Destination {
            family: F::family(key),
            prefix: F::prefix(key),
        }
    }

    /// Its family.
    pub fn family(self) -> Family {
        self.family
    }
}

impl From<Prefix> for Destination {
    fn from(prefix: Prefix) -> Destination {
        Destination {
            family: prefix.family(),
            prefix: Some(prefix),
        }
    }
}

/// A compiled policy.
#[derive(Debug)]
pub struct Policy {
    /// Its name in the file. That of a group which names no policy has none.
    name: Option<Arc<str>>,
    /// Only a group's import policy has one.
    filter: Filter,
    terms: Arc<[Term]>,
    index: Option<Arc<PathIndex>>,
    default: Verdict,
    constant: Option<Verdict>,
    is_selective: bool,
    has_many_expressions: bool,
    /// How often its conditions go through a route's attributes, at worst.
    readings: usize,
    fingerprint: u64,
}

#[derive(Debug, Serialize)]
struct Term {
    #[serde(skip)]
    name: Option<Box<str>>,
    families: Families,
    /// The prefix must be in all of these.
    prefixes: Vec<Arc<PrefixSet>>,
    /// The cheapest come first.
    conditions: Vec<Condition>,
    edits: Vec<Edit>,
    verdict: Option<Verdict>,
}

#[derive(Debug, Serialize)]
enum Condition {
    Origin(Origin),
    Peer(PrefixSet),
    NextHop(PrefixSet),
    Community(Vec<Pattern>),
    AsPath(Expression),
    /// With no codes, any attribute counts.
    Attribute {
        codes: Vec<u8>,
        least_bytes: usize,
    },
}

#[derive(Clone, Debug, Serialize)]
enum Edit {
    LocalPref(u32),
    Med(u32),
    NextHop(IpAddr),
    Prepend(u8),
    RemoveCommunity(Pattern),
    AddCommunity(Pattern),
    RemoveAttributes(Vec<u8>),
}

impl Policy {
    fn new(terms: Vec<Term>, default: Verdict) -> Policy {
        let uniform = terms.iter().all(|term| match term.verdict {
            Some(verdict) if verdict != default => false,
            _ => default == Verdict::Reject || term.edits.is_empty(),
        });
        let expressions = Vec::from_iter(terms.iter().map(Term::expression));
        Policy {
            name: None,
            index: PathIndex::new(&expressions).map(Arc::new),
            constant: uniform.then_some(default),
            is_selective: terms.iter().any(Term::is_selective),
            has_many_expressions: expressions.iter().flatten().count() >= LEAST_MISSES,
            readings: terms
                .iter()
                .flat_map(|it| &it.conditions)
                .map(Condition::readings)
                .sum(),
            fingerprint: crate::fingerprint(&(&terms, default)),
            filter: Filter::default(),
            terms: terms.into(),
            default,
        }
    }

    /// This policy as the import policy of a group that has `filter`.
    pub(crate) fn behind(self: Arc<Self>, filter: Filter) -> Arc<Policy> {
        if filter == Filter::default() {
            return self;
        }
        Arc::new(Policy {
            constant: self.constant.filter(|&verdict| verdict == Verdict::Reject),
            fingerprint: crate::fingerprint(&(self.fingerprint, &filter)),
            filter,
            name: self.name.clone(),
            terms: self.terms.clone(),
            index: self.index.clone(),
            ..*self
        })
    }

    /// Runs the group's checks of attributes on a route from a peer in `peer_asn`. On import this
    /// comes before [`Policy::run`].
    pub fn filter(&self, peer_asn: u32, attrs: &mut Attributes) -> Result<(), Filtered> {
        self.filter.run(peer_asn, attrs)
    }

    /// The most by which it can lengthen a route's attributes.
    pub fn most_added_bytes(&self) -> usize {
        let bytes = |edit: &Edit| match edit {
            Edit::AddCommunity(_) => 12,
            Edit::Prepend(times) => 4 * usize::from(*times),
            _ => 0,
        };
        let added = |term: &Term| term.edits.iter().map(bytes).sum::<usize>();
        // A route meets only one of the terms that have a verdict.
        let terms = |is_last| {
            self.terms
                .iter()
                .filter(move |it| it.verdict.is_some() == is_last)
        };
        terms(false).map(added).sum::<usize>() + terms(true).map(added).max().unwrap_or(0)
    }

    /// The policy that gives every route this verdict.
    pub fn always(verdict: Verdict) -> Policy {
        Policy::new(Vec::new(), verdict)
    }

    /// Judges and edits a route that came from `peer`. A term sees the edits of those before it.
    pub fn run(
        &self,
        to: Destination,
        peer: IpAddr,
        attrs: &mut Attributes,
        own_asn: u32,
    ) -> Verdict {
        self.run_noting_edits(to, peer, attrs, own_asn).0
    }

    /// Like [`Policy::run`], and also tells what the terms have set.
    #[inline]
    pub fn run_noting_edits(
        &self,
        to: Destination,
        peer: IpAddr,
        attrs: &mut Attributes,
        own_asn: u32,
    ) -> (Verdict, HasSet) {
        self.run_knowing(&[], &mut Misses::default(), to, peer, attrs, own_asn)
    }

    /// Holds `path` against the expressions of further terms, until it has read `most_bytes`, and
    /// notes the result for each term. Returns whether `found` then has them all.
    pub fn match_ahead(
        &self,
        path: &AsPath,
        misses: Misses,
        found: &mut Vec<bool>,
        most_bytes: usize,
    ) -> bool {
        let (mut text, mut read_bytes) = (Text::new(), 0);
        let candidates = self.candidates(path, &mut text);
        while let Some((number, term)) = self.next_term(found.len(), candidates.as_ref()) {
            if let Some(end) = misses.skip(number) {
                found.resize(end, false);
                continue;
            }
            if read_bytes >= most_bytes {
                return false;
            }
            let matches = (term.expression()).is_some_and(|it| it.matches(path, &mut text));
            let cost = (term.expression()).map_or(1, |it| it.automaton().cost_of_character());
            found.resize(number, false);
            found.push(matches);
            read_bytes += text.len() * cost;
        }
        found.resize(self.terms.len(), false);
        true
    }

    /// The terms that `path` does not rule out. Without an index, that is all of them.
    #[inline]
    fn candidates(&self, path: &AsPath, text: &mut Text) -> Option<Candidates> {
        let index = self.index.as_ref()?;
        guard::progress();
        Some(index.candidates(Expression::spelt(path, text)))
    }

    #[inline]
    fn next_term(&self, from: usize, among: Option<&Candidates>) -> Option<(usize, &Term)> {
        let number = among.map_or(Some(from), |it| it.next(from))?;
        Some((number, self.terms.get(number)?))
    }

    /// Like [`Policy::run_noting_edits`], with what [`Policy::match_ahead`] has found for this route's path.
    /// It skips the `misses` of earlier runs with that path, and leaves longer ones there if it finds them.
    #[inline]
    pub fn run_knowing(
        &self,
        found: &[bool],
        misses: &mut Misses,
        to: Destination,
        peer: IpAddr,
        attrs: &mut Attributes,
        own_asn: u32,
    ) -> (Verdict, HasSet) {
        self.trace((found, misses), to, peer, attrs, own_asn, |_| {})
    }

    /// Like [`Policy::run_knowing`], and tells `matched` the number of each term that the route matches.
    /// The default counts as the term after the last.
    #[inline]
    pub fn trace(
        &self,
        (mut found, misses): (&[bool], &mut Misses),
        to: Destination,
        peer: IpAddr,
        attrs: &mut Attributes,
        own_asn: u32,
        mut matched: impl FnMut(usize),
    ) -> (Verdict, HasSet) {
        let (family, mut has_set) = (to.family, HasSet::default());
        let mut path = Text::new();
        let (mut next, mut candidates) = (0, self.candidates(&attrs.as_path, &mut path));
        let (mut misses, mut streak) = (Some(misses), Streak::default());
        while let Some((number, term)) = self.next_term(next, candidates.as_ref()) {
            if let Some(end) = misses.as_ref().and_then(|it| it.skip(number)) {
                next = end;
                continue;
            }
            next = number + 1;
            let fails = |it: &&Condition| match (it, found.get(number)) {
                (Condition::AsPath(_), Some(&matches)) => !matches,
                _ => !it.holds(peer, attrs, &mut path),
            };
            let is_covered = term.covers(to);
            let failed = is_covered
                .then(|| term.conditions.iter().find(fails))
                .flatten();
            if let Some(misses) = &mut misses {
                streak.note(number, matches!(failed, Some(Condition::AsPath(_))), misses);
            }
            if !is_covered || failed.is_some() {
                continue;
            }
            matched(number);
            for edits in (term.edits).chunk_by(|a, b| a.added().and(b.added()).is_some()) {
                if edits.len() > FEW_COMMUNITIES {
                    Pattern::add_all_to(edits.iter().filter_map(Edit::added), attrs);
                    continue;
                }
                for edit in edits {
                    edit.apply(family, attrs, own_asn);
                    has_set.med |= matches!(edit, Edit::Med(_));
                    has_set.next_hop |=
                        matches!(*edit, Edit::NextHop(address) if Family::of(address) == family);
                }
            }
            if let Some(verdict) = term.verdict {
                return (verdict, has_set);
            }
            if term.edits.iter().any(|it| matches!(it, Edit::Prepend(_))) {
                (path, found, misses) = Default::default();
                candidates = self.candidates(&attrs.as_path, &mut path);
            }
        }
        matched(self.terms.len());
        (self.default, has_set)
    }

    /// For each way in which a route of `family` can be accepted, a policy that accepts any route
    /// with the edits which no such route escapes.
    pub fn ways_to_accept(&self, family: Family) -> impl Iterator<Item = Policy> {
        let accept = move |edits: Vec<Edit>| {
            let term = Term {
                name: None,
                families: Families::ALL,
                prefixes: Vec::new(),
                conditions: Vec::new(),
                edits,
                verdict: None,
            };
            Policy::new(vec![term], Verdict::Accept)
        };
        let terms = self
            .terms
            .iter()
            .filter(move |it| it.families.contains(family));
        // The default is a last term.
        let terms = terms.map(|it| {
            (
                it.prefixes.is_empty() && it.conditions.is_empty(),
                &it.edits[..],
                it.verdict,
            )
        });
        let (mut certain, mut is_over) = (Vec::new(), false);
        (terms.chain([(true, &[][..], Some(self.default))])).filter_map(
            move |(is_sure, edits, verdict)| {
                let way = (!is_over && verdict == Some(Verdict::Accept))
                    .then(|| [&certain, edits].concat());
                if is_sure {
                    certain.extend_from_slice(edits);
                    is_over |= verdict.is_some();
                }
                way.map(accept)
            },
        )
    }

    /// False if no run finds any [`Misses`].
    #[inline]
    pub fn has_many_expressions(&self) -> bool {
        self.has_many_expressions
    }

    /// How often its conditions go through a route's attributes, at worst.
    #[inline]
    pub fn readings(&self) -> usize {
        self.readings
    }

    /// How many terms a route may have to be held against.
    pub fn term_count(&self) -> usize {
        self.terms.len()
    }

    /// What finding a destination's class costs, as so many bytes read.
    #[inline]
    pub fn cost_of_class(&self) -> usize {
        4 * self.terms.len()
    }

    /// What a run over attributes of this length costs at worst, as so many bytes read.
    #[inline]
    pub fn cost_of_run(&self, bytes: usize) -> usize {
        self.cost_of_class() + bytes * (1 + self.readings)
    }

    /// The same for each byte of a peer's UPDATEs, in which a destination takes about four.
    pub fn cost_of_byte(&self) -> usize {
        self.cost_of_run(4) / 4
    }

    /// About the most bytes that it can add to a route's attributes.
    pub fn most_growth(&self) -> usize {
        let growth = |edit: &Edit| match *edit {
            Edit::Prepend(times) => 4 + 4 * usize::from(times),
            _ => 16,
        };
        let edits = self.terms.iter().flat_map(|term| &term.edits);
        edits.map(growth).sum()
    }

    /// The verdict, if this accepts every route unchanged or rejects every route.
    pub fn constant(&self) -> Option<Verdict> {
        self.constant
    }

    /// Whether it may change a route, besides accepting or rejecting it.
    pub fn edits(&self) -> bool {
        self.terms.iter().any(|term| !term.edits.is_empty())
    }

    /// False if all destinations are of class zero.
    #[inline]
    pub fn is_selective(&self) -> bool {
        self.is_selective
    }

    /// Destinations of one family and class get the same result, given the same attributes and peer.
    pub fn class(&self, to: Destination) -> u64 {
        let mut class = 0_u64;
        let selective = self.terms.iter().filter(|term| term.is_selective());
        for (position, term) in (1u64..).zip(selective) {
            if !term.covers(to) {
                continue;
            }
            // One bit for each term while there are bits left, and a hash after that.
            class = match position {
                ..64 => class | 1 << position,
                // As a seed, the position would cancel out against some of those bits.
                _ => xxhash_rust::xxh3::xxh3_64(
                    [class, position].map(u64::to_le_bytes).as_flattened(),
                ),
            };
            if term.conditions.is_empty() && term.verdict.is_some() {
                break;
            }
        }
        class
    }

    /// False if the destination is rejected whatever its attributes and its peer.
    pub fn may_accept(&self, to: Destination) -> bool {
        let decisive = |term: &Term| match term.verdict? {
            Verdict::Reject if !term.conditions.is_empty() => None,
            verdict => term.covers(to).then_some(verdict),
        };
        self.terms.iter().find_map(decisive).unwrap_or(self.default) == Verdict::Accept
    }

    /// Equal for policies that are written alike, whatever their names, and on every node.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint
    }
}

impl Term {
    /// Whether it tells destinations apart.
    fn is_selective(&self) -> bool {
        !self.prefixes.is_empty() || self.families != Families::ALL
    }

    fn expression(&self) -> Option<&Expression> {
        self.conditions.iter().find_map(|it| match it {
            Condition::AsPath(expression) => Some(expression),
            _ => None,
        })
    }

    fn covers(&self, to: Destination) -> bool {
        let is_in = |set: &Arc<PrefixSet>| to.prefix.is_some_and(|prefix| set.contains(prefix));
        self.families.contains(to.family) && self.prefixes.iter().all(is_in)
    }
}

impl Condition {
    fn readings(&self) -> usize {
        match self {
            Condition::Origin(_) | Condition::Peer(_) | Condition::NextHop(_) => 0,
            Condition::Community(patterns) => patterns.len().div_ceil(4),
            // The path's text is three times as long.
            Condition::AsPath(expression) => 4 * expression.automaton().cost_of_character(),
            Condition::Attribute { .. } => 1,
        }
    }

    fn holds(&self, peer: IpAddr, attrs: &Attributes, path: &mut Text) -> bool {
        match self {
            Condition::Origin(origin) => attrs.origin == *origin,
            Condition::Peer(ranges) => ranges.contains(peer.into()),
            Condition::NextHop(ranges) => ranges.contains(attrs.next_hop.to_canonical().into()),
            Condition::Community(patterns) => patterns.iter().any(|pattern| {
                guard::progress();
                pattern.is_in(attrs)
            }),
            Condition::AsPath(expression) => expression.matches(&attrs.as_path, path),
            Condition::Attribute { codes, least_bytes } => (attrs.lengths().chain(attrs.dropped()))
                .any(|(code, len)| {
                    len >= *least_bytes && (codes.is_empty() || codes.contains(&code))
                }),
        }
    }
}

/// Up to so many, searching a route's lists for each community to add is quicker than hashing them.
const FEW_COMMUNITIES: usize = 32;

impl Edit {
    fn added(&self) -> Option<Pattern> {
        match *self {
            Edit::AddCommunity(pattern) => Some(pattern),
            _ => None,
        }
    }

    fn apply(&self, family: Family, attrs: &mut Attributes, own_asn: u32) {
        match *self {
            Edit::LocalPref(preference) => attrs.local_pref = Some(preference),
            Edit::Med(metric) => attrs.med = Some(metric),
            Edit::NextHop(address) if Family::of(address) == family => attrs.next_hop = address,
            // A label is valid only at the next hop that gave it out, so VPN routes keep theirs.
            Edit::NextHop(_) => {}
            Edit::Prepend(times) => (0..times).for_each(|_| attrs.as_path.prepend(own_asn)),
            Edit::RemoveCommunity(pattern) => pattern.remove_from(attrs),
            Edit::AddCommunity(pattern) => pattern.add_to(attrs),
            Edit::RemoveAttributes(ref codes) => attrs.remove(codes),
        }
    }
}
