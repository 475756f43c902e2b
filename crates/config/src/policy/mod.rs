//! Import and export policy: ordered terms, compiled for speed.
//!
//! A policy runs for every path and every update group, so the cheapest run is the one that is not
//! made. Many prefixes share an attribute set, and a policy can tell them apart only by its prefix
//! conditions. [`Policy::class`] sums those up, so that a caller parses, edits and encodes
//! an attribute set once for each class instead of once for each prefix.

mod as_path;
mod as_ranges;
mod automaton;
mod chains;
mod community;
mod compile;
mod cost;
mod expressions;
mod filter;
mod marks;
mod misses;
mod names;
mod numbers;
mod path_index;
mod prefix_set;
mod search;
mod sets;
mod term;
mod variables;

use std::net::{IpAddr, Ipv4Addr};
use std::sync::{Arc, OnceLock};

use bgp::{AsPath, Attributes, Family};

use crate::Verdict;
use crate::file::policy as written;
use as_path::{Expression, Text};
pub use as_ranges::has_as_range;
pub(crate) use as_ranges::most_growth as growth_by_ranges;
pub(crate) use chains::Policies;
pub use filter::Filtered;
pub(crate) use filter::{Age, Filter, Strictness, withheld};
pub use marks::Mark;
pub use misses::Misses;
use misses::{LEAST_MISSES, Streak};
pub use names::Chain;
use path_index::{Candidates, PathIndex};
pub use search::Search;
use term::{Condition, Edit, Scope, Term};
pub use term::{DEFAULT_LOCAL_PREF, Destination};
pub(crate) use variables::Vars;

/// The attributes that some term has set, even if only to what they were.
#[derive(Clone, Debug, Default)]
pub struct HasSet {
    /// The next hop.
    pub next_hop: bool,
    /// MULTI_EXIT_DISC.
    pub med: bool,
    /// The non-transitive extended communities, in no order.
    pub non_transitive: Vec<u64>,
}

/// A compiled policy, or a chain of them as one list of terms.
#[derive(Debug)]
pub struct Policy {
    chain: Chain,
    /// Only a group's import policy has one.
    filter: Filter,
    terms: Arc<[Arc<Term>]>,
    index: Option<Arc<PathIndex>>,
    marks: OnceLock<Option<Vec<Mark>>>,
    default: Verdict,
    constant: Option<Verdict>,
    is_selective: bool,
    validates: bool,
    has_many_expressions: bool,
    /// How often its conditions go through a route's attributes, at worst.
    readings: usize,
    /// For how many plain terms its terms count.
    weight: usize,
    fingerprint: u64,
}

impl Policy {
    fn new(chain: Chain, terms: Vec<Arc<Term>>, default: Verdict) -> Policy {
        let uniform = terms.iter().all(|term| match term.verdict {
            Some(verdict) if verdict != default => false,
            _ => default == Verdict::Reject || term.edits.is_empty(),
        });
        let expressions = Vec::from_iter(terms.iter().map(|it| it.expression()));
        Policy {
            chain,
            index: PathIndex::new(&expressions).map(Arc::new),
            constant: uniform.then_some(default),
            is_selective: terms.iter().any(|it| it.is_selective()),
            validates: terms.iter().any(|it| it.validates()),
            has_many_expressions: expressions.iter().flatten().count() >= LEAST_MISSES,
            readings: terms.iter().map(|it| it.readings()).sum(),
            weight: terms.iter().map(|it| it.weight()).sum(),
            fingerprint: crate::fingerprint(&(
                Vec::from_iter(terms.iter().map(|it| it.fingerprint)),
                default,
            )),
            filter: Filter::default(),
            marks: OnceLock::new(),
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
            chain: self.chain.clone(),
            terms: self.terms.clone(),
            index: self.index.clone(),
            marks: OnceLock::new(),
            ..*self
        })
    }

    /// Runs the group's checks of attributes on a route from a peer in `peer_asn`. On import this
    /// comes before [`Policy::run`].
    pub fn filter(
        &self,
        family: Family,
        peer_asn: u32,
        attrs: &mut Attributes,
    ) -> Result<(), Filtered> {
        self.filter.run(family, peer_asn, attrs)
    }

    /// How often an AS path may have our own AS. Only a group's import policy allows any.
    #[inline]
    pub fn allowas_in(&self) -> usize {
        self.filter.allowas_in.into()
    }

    /// The cluster id for the routes that a group's import policy lets in, if not the router's.
    #[inline]
    pub fn cluster_id(&self) -> Option<Ipv4Addr> {
        self.filter.cluster_id
    }

    /// The most by which it can lengthen a route's attributes.
    pub fn most_added_bytes(&self) -> usize {
        let bytes = |edit: &Edit| match edit {
            Edit::AddCommunities(all) => 12 * all.len(),
            Edit::Prepend(times) => 4 * usize::from(*times),
            _ => 0,
        };
        let added = |term: &Arc<Term>| term.edits.iter().map(bytes).sum::<usize>();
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
        Policy::new(Chain::default(), Vec::new(), verdict)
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
        let mut has_set = HasSet::default();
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
                _ => !it.holds((to, peer), attrs, &mut path),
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
            for edit in &term.edits {
                edit.apply(to, attrs, own_asn, &mut has_set);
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
            let term = Term::new(None, Default::default(), edits, None);
            Policy::new(Chain::default(), vec![Arc::new(term)], Verdict::Accept)
        };
        let lacks_it =
            move |it: &Scope| matches!(it, Scope::Families(all) if !all.contains(family));
        let terms = self
            .terms
            .iter()
            .filter(move |it| !it.scopes.iter().any(lacks_it));
        // The default is a last term.
        let terms = terms.map(|it| {
            (
                it.scopes.iter().all(|it| matches!(it, Scope::Families(_)))
                    && it.conditions.is_empty(),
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
        4 * self.weight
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
            Edit::AddCommunities(ref all) => 16 * all.len(),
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

    /// The next hops that its terms set.
    pub fn next_hops(&self) -> impl Iterator<Item = std::net::IpAddr> {
        (self.terms.iter().flat_map(|it| &it.edits)).filter_map(|edit| match edit {
            Edit::NextHop(address) => Some(*address),
            _ => None,
        })
    }

    /// Whether some term asks for a route's [`Validity`](crate::Validity).
    #[inline]
    pub fn validates(&self) -> bool {
        self.validates
    }

    /// False if all destinations are of class zero.
    #[inline]
    pub fn is_selective(&self) -> bool {
        self.is_selective
    }

    /// Destinations of one family and class get the same result, given the same attributes and peer.
    pub fn class(&self, to: Destination) -> u64 {
        // One bit for each test while there are bits left, and a hash after that.
        let with = |class: u64, position: u64| match position {
            ..64 => class | 1 << position,
            // As a seed, the position would cancel out against some of those bits.
            _ => xxhash_rust::xxh3::xxh3_64([class, position].map(u64::to_le_bytes).as_flattened()),
        };
        let (mut class, mut next) = (0, 1);
        for term in self.terms.iter().filter(|term| term.is_selective()) {
            let position = next;
            next += 1 + term.inner_scopes.len() as u64;
            if !term.covers(to) {
                continue;
            }
            let inner = (position + 1..).zip(&term.inner_scopes);
            let held = inner.filter(|(_, scope)| scope.holds(to)).map(|it| it.0);
            class = held.fold(with(class, position), with);
            if term.conditions.is_empty() && term.verdict.is_some() {
                break;
            }
        }
        class
    }

    /// False if the destination is rejected whatever its attributes and its peer.
    pub fn may_accept(&self, to: Destination) -> bool {
        let decisive = |term: &Arc<Term>| match term.verdict? {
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
