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
mod defects;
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
mod shutdown;
mod term;
mod term_index;
#[cfg(test)]
mod term_index_tests;
mod term_set;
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
pub(crate) use community::one_community;
pub(crate) use defects::Defects;
pub use filter::Filtered;
pub(crate) use filter::{Age, Filter, Strictness, withheld};
pub use marks::Mark;
pub use misses::Misses;
use misses::{LEAST_MISSES, Streak};
pub use names::Chain;
use path_index::PathIndex;
pub use search::Search;
pub(crate) use shutdown::Shutdown;
use term::{Condition, Edit, Scope, Term};
pub use term::{DEFAULT_LOCAL_PREF, Destination};
use term_index::{Effort, TermIndex};
use term_set::TermSet;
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
    term_index: Option<Arc<TermIndex>>,
    marks: OnceLock<Option<Vec<Mark>>>,
    default: Verdict,
    shutdown: Option<Shutdown>,
    /// Only a group's export policy has these. A route that its terms accept is rejected if it is among them.
    defects: Option<Defects>,
    constant: Option<Verdict>,
    is_selective: bool,
    validates: bool,
    has_many_expressions: bool,
    /// That of all its terms.
    effort: Effort,
    /// That of finding a destination's class, at worst.
    class_effort: Effort,
    fingerprint: u64,
    fingerprint_of_terms: u64,
}

impl Policy {
    fn new(chain: Chain, terms: Vec<Arc<Term>>, default: Verdict) -> Policy {
        let uniform = terms.iter().all(|term| match term.verdict {
            Some(verdict) if verdict != default => false,
            _ => default == Verdict::Reject || term.edits.is_empty(),
        });
        let expressions = Vec::from_iter(terms.iter().map(|it| it.expression()));
        let effort = (terms.iter()).fold(Effort::default(), |sum, it| sum + Effort::of(it));
        let each = Vec::from_iter(terms.iter().map(|it| it.fingerprint));
        let fingerprint = crate::fingerprint(&(each, default));
        Policy {
            chain,
            shutdown: None,
            defects: None,
            index: PathIndex::new(&expressions).map(Arc::new),
            constant: uniform.then_some(default),
            is_selective: terms.iter().any(|it| it.is_selective()),
            validates: terms.iter().any(|it| it.validates()),
            has_many_expressions: expressions.iter().flatten().count() >= LEAST_MISSES,
            term_index: None,
            effort,
            class_effort: effort,
            fingerprint,
            fingerprint_of_terms: fingerprint,
            filter: Filter::default(),
            marks: OnceLock::new(),
            terms: terms.into(),
            default,
        }
    }

    /// Gives it an index of its terms, if that is of use and fits into `room_bytes`. Returns what that takes.
    fn index_terms(&mut self, room_bytes: usize) -> usize {
        let index = (room_bytes > 0).then(|| TermIndex::new(&self.terms));
        let Some(index) = index.flatten().filter(|it| it.bytes() <= room_bytes) else {
            return 0;
        };
        self.class_effort = index.effort_of_class();
        self.term_index.insert(Arc::new(index)).bytes()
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
            ..self.copy()
        })
    }

    /// This policy as the export policy of a group whose peers have these `defects`.
    pub(crate) fn sparing(self: Arc<Self>, defects: Option<Defects>) -> Arc<Policy> {
        let Some(it) = defects.filter(|_| self.constant != Some(Verdict::Reject)) else {
            return self;
        };
        Arc::new(Policy {
            defects,
            constant: None,
            is_selective: self.is_selective || it.is_selective,
            fingerprint: crate::fingerprint(&(self.fingerprint, it)),
            fingerprint_of_terms: crate::fingerprint(&(self.fingerprint_of_terms, it)),
            ..self.copy()
        })
    }

    /// What the group's software fails on in a route, if that is why a run which ended at the term
    /// of this `number`, and left these `attrs`, has rejected it.
    pub fn defect(
        &self,
        number: usize,
        to: Destination,
        attrs: &Attributes,
    ) -> Option<&'static str> {
        let verdict = self.terms.get(number).and_then(|it| it.verdict);
        (verdict.unwrap_or(self.default) == Verdict::Accept).then_some(())?;
        self.defects?.in_route(to, attrs)
    }

    fn copy(&self) -> Policy {
        Policy {
            filter: self.filter.clone(),
            chain: self.chain.clone(),
            terms: self.terms.clone(),
            index: self.index.clone(),
            term_index: self.term_index.clone(),
            marks: OnceLock::new(),
            ..*self
        }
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

    /// The other AS that counts as our own in the paths from a group's eBGP peers.
    #[inline]
    pub fn local_as(&self) -> Option<u32> {
        Some(self.filter.local_as?.asn)
    }

    /// Makes a path as it came into the one that a group's import policy sees (RFC 7705 section 3.3).
    #[inline]
    pub fn prepend_local_as(&self, path: &mut bgp::AsPath) {
        if let Some(local) = self.filter.local_as.filter(|it| it.prepends) {
            path.prepend(local.asn);
        }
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
        let local_as = 4 * usize::from(self.filter.local_as.is_some());
        terms(false).map(added).sum::<usize>()
            + terms(true).map(added).max().unwrap_or(0)
            + local_as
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
    fn candidates(&self, path: &AsPath, text: &mut Text) -> Option<TermSet> {
        let index = self.index.as_ref()?;
        guard::progress();
        Some(index.candidates(Expression::spelt(path, text)))
    }

    #[inline]
    fn next_term(&self, from: usize, among: Option<&TermSet>) -> Option<(usize, &Term)> {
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
        known: (&[bool], &mut Misses),
        to: Destination,
        peer: IpAddr,
        attrs: &mut Attributes,
        own_asn: u32,
        matched: impl FnMut(usize),
    ) -> (Verdict, HasSet) {
        let is_shut_down = (self.shutdown).is_some_and(|it| it.covers(to.family(), attrs));
        let (verdict, has_set) = self.run_terms(known, to, peer, attrs, own_asn, matched);
        if is_shut_down {
            Shutdown::apply(attrs);
        }
        let is_harmful = (self.defects).is_some_and(|it| it.in_route(to, attrs).is_some());
        (if is_harmful { Verdict::Reject } else { verdict }, has_set)
    }

    #[inline]
    fn run_terms(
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
        let index = self.term_index.as_deref();
        let mut marked = index.map(|it| it.candidates(to, peer, attrs));
        while let Some((number, term)) = self.next_term(next, candidates.as_ref()) {
            if let Some(end) = misses.as_ref().and_then(|it| it.skip(number)) {
                next = end;
                continue;
            }
            if let Some(marked) = &marked {
                next = marked.next(number).unwrap_or(self.terms.len());
                if next > number {
                    // Another route with this path may match the terms in between.
                    streak.restart_at(next);
                    continue;
                }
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
            if let Some((index, marked)) = index.zip(marked.as_mut()) {
                index.follow_edits(&term.edits, own_asn, marked);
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
            Policy {
                shutdown: self.shutdown,
                ..Policy::new(Chain::default(), vec![Arc::new(term)], Verdict::Accept)
            }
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

    /// How many terms it has.
    pub fn term_count(&self) -> usize {
        self.terms.len()
    }

    /// What finding a destination's class costs, as so many bytes read.
    #[inline]
    pub fn cost_of_class(&self) -> usize {
        4 * self.class_effort.weight
    }

    /// What a run over attributes of this length costs at worst, as so many bytes read.
    #[inline]
    pub fn cost_of_run(&self, bytes: usize) -> usize {
        let effort = self.effort_of_run(bytes);
        4 * effort.weight + bytes * (1 + effort.readings)
    }

    #[inline]
    fn effort_of_run(&self, bytes: usize) -> Effort {
        (self.term_index.as_ref()).map_or(self.effort, |it| it.effort_of_run(bytes))
    }

    /// How many terms a destination may have to be held against.
    #[inline]
    pub fn terms_for_destination(&self) -> usize {
        self.class_effort.terms
    }

    /// How many terms attributes of this length may have to be held against, and how often those go through them.
    #[inline]
    pub fn terms_for_attributes(&self, bytes: usize) -> (usize, usize) {
        let effort = self.effort_of_run(bytes);
        (effort.terms, effort.readings)
    }

    /// The same for each byte of a peer's UPDATEs, in which a destination takes about four.
    pub fn cost_of_byte(&self) -> usize {
        let longest = self.effort_of_run(u16::MAX.into());
        longest.weight.max(self.class_effort.weight) + 1 + longest.readings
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
        self.shutdown.is_some() || self.terms.iter().any(|term| !term.edits.is_empty())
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
        let of_terms = match &self.term_index {
            Some(index) => self.class_among(index.selective_for(to).into_numbers(), to),
            None => {
                let is_selective = |&number: &usize| self.terms[number].is_selective();
                self.class_among((0..self.terms.len()).filter(is_selective), to)
            }
        };
        match self.defects.and_then(|it| it.in_key(to)) {
            Some(_) => xxhash_rust::xxh3::xxh3_64(&of_terms.to_le_bytes()),
            None => of_terms,
        }
    }

    #[inline]
    fn class_among(&self, numbers: impl Iterator<Item = usize>, to: Destination) -> u64 {
        // One bit for each test while there are bits left, and a hash from then on.
        let mut is_hashed = false;
        let mut with = |class: u64, position: u64| {
            is_hashed |= position >= 64;
            // As a seed, the position would cancel out against some of those bits.
            let both = [class, position].map(u64::to_le_bytes);
            match is_hashed {
                false => class | 1 << position,
                true => xxhash_rust::xxh3::xxh3_64(both.as_flattened()),
            }
        };
        // The scopes inside a term's conditions are numbered after all terms, in the order in which they come up.
        let (mut class, mut next_inner) = (0, self.terms.len() as u64);
        for number in numbers.filter(|&number| self.terms[number].covers(to)) {
            let term = &self.terms[number];
            let inner = (next_inner..).zip(&term.inner_scopes);
            next_inner += term.inner_scopes.len() as u64;
            let held = inner.filter(|(_, scope)| scope.holds(to)).map(|it| it.0);
            class = held.fold(with(class, number as u64), &mut with);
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
        let verdict = match &self.term_index {
            Some(index) => {
                (index.decisive_for(to).into_numbers()).find_map(|it| decisive(&self.terms[it]))
            }
            None => self.terms.iter().find_map(decisive),
        };
        verdict.unwrap_or(self.default) == Verdict::Accept
    }

    /// Equal for policies that are written alike, whatever their names, and on every node.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint
    }

    /// The same without a group's checks, and without a drain.
    pub(crate) fn fingerprint_of_terms(&self) -> u64 {
        self.fingerprint_of_terms
    }
}
