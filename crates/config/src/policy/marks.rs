//! What a route must have for a policy to accept it, so that many policies can be indexed.
//!
//! A *mark* is a community, an AS in the path, or the block of addresses in which the prefix begins. A policy
//! has marks if it rejects by default, and each term that accepts asks for one of a few. It then rejects
//! every route that has none of them, and need not be run for those.

use std::ops::RangeInclusive;

use bgp::{Attributes, Family};

use super::community::Community;
use super::term::{Condition, Edit, Scope, Term};
use super::{Destination, Policy, Verdict};

/// A policy that needs more has none.
const MOST_MARKS: usize = 2048;

/// Different things may have the same mark, which only costs a needless run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Mark(u64);

type Marks = Option<Vec<Mark>>;

impl Mark {
    pub(super) fn of_community([first, second, third]: [u32; 3]) -> Mark {
        Mark(u64::from(first).rotate_left(48) ^ u64::from(second) << 24 ^ u64::from(third))
    }

    pub(super) fn of_as(asn: u32) -> Mark {
        Mark(1 << 62 | u64::from(asn))
    }

    /// Those of the /16s, or in IPv6 the /32s, that have some of these addresses.
    pub(super) fn of_blocks(
        family: Family,
        addresses: RangeInclusive<u128>,
    ) -> impl Iterator<Item = Mark> {
        let (kind, length) = if family == Family::Ipv4 {
            (2, 16)
        } else {
            (3, 32)
        };
        let block = |address: &u128| (address >> (128 - length)) as u64;
        (block(addresses.start())..=block(addresses.end())).map(move |it| Mark(kind << 62 | it))
    }

    /// That of the block whose addresses have the first `length` of these bits.
    #[inline]
    pub(super) fn of_block(family: Family, bits: u128, length: u8) -> Mark {
        let block = (bits.unbounded_shr(u128::BITS - u32::from(length))).to_le_bytes();
        let seed = u64::from(length) << 1 | u64::from(family == Family::Ipv4);
        Mark(xxhash_rust::xxh3::xxh3_64_with_seed(&block, seed))
    }

    /// That of a route's prefix.
    #[inline]
    pub fn of_destination(to: Destination) -> Option<Mark> {
        let prefix = to.prefix?;
        Mark::of_blocks(prefix.family(), prefix.bits()..=prefix.bits()).next()
    }

    /// Whether it is a prefix's.
    pub fn is_of_destination(self) -> bool {
        self.0 >> 63 == 1
    }

    /// Shows `see` those of a path.
    #[inline]
    pub fn each_of(attrs: &Attributes, mut see: impl FnMut(Mark)) {
        attrs.as_path.asns().map(Mark::of_as).for_each(&mut see);
        Community::each_of(attrs, |it| see(it.mark()));
    }
}

impl Policy {
    /// Marks of which every route that it accepts has one, if there are such.
    pub fn marks(&self) -> Option<&[Mark]> {
        let _whole = guard::whole();
        self.marks.get_or_init(|| self.find_marks()).as_deref()
    }

    fn find_marks(&self) -> Marks {
        (self.default == Verdict::Reject).then_some(())?;
        let mut edited = Edited::default();
        let each = self.terms.iter().filter_map(|term| {
            if term.verdict.is_none() {
                edited.note(&term.edits);
            }
            (term.verdict? == Verdict::Accept).then(|| edited.marks_of(term))
        });
        union(each)
    }
}

/// What the terms so far may have added to a route. A later one could match by that.
#[derive(Default)]
struct Edited {
    communities: std::collections::BTreeSet<Mark>,
    has_prepended: bool,
}

impl Edited {
    fn note(&mut self, edits: &[Edit]) {
        for edit in edits {
            match edit {
                Edit::AddCommunities(all) => {
                    self.communities.extend(all.iter().map(|it| it.mark()))
                }
                Edit::Prepend(_) => self.has_prepended = true,
                Edit::LocalPref(_) | Edit::Med(_) | Edit::Origin(_) | Edit::NextHop(_) => {}
                Edit::RemoveCommunities(_) | Edit::RemoveAttributes(_) => {}
            }
        }
    }

    fn marks_of(&self, term: &Term) -> Marks {
        (self.of_conditions(&term.conditions)).or_else(|| term.scopes.iter().find_map(of_scope))
    }

    /// All must hold, so the marks of any one will do.
    fn of_conditions(&self, all: &[Condition]) -> Marks {
        all.iter().find_map(|condition| match condition {
            Condition::Community(sets) => union(sets.iter().map(|it| few(it.set.marks())))
                .filter(|marks| marks.iter().all(|it| !self.communities.contains(it))),
            Condition::As(_, sets) if !self.has_prepended => {
                union(sets.iter().map(|it| few(it.set.members().map(Mark::of_as))))
            }
            Condition::Scope(scope) => of_scope(scope),
            Condition::Any(choices) => union(choices.iter().map(|it| self.of_conditions(it))),
            _ => None,
        })
    }
}

fn of_scope(scope: &Scope) -> Marks {
    match scope {
        Scope::Prefixes(sets) => union(sets.iter().map(|it| few(it.marks()))),
        Scope::Any(choices) => union(choices.iter().map(|it| it.iter().find_map(of_scope))),
        _ => None,
    }
}

fn few(marks: impl Iterator<Item = Mark>) -> Marks {
    Some(Vec::from_iter(marks.take(MOST_MARKS + 1))).filter(|it| it.len() <= MOST_MARKS)
}

fn union(each: impl Iterator<Item = Marks>) -> Marks {
    let mut all = Vec::new();
    for marks in each {
        all.extend(marks?);
        (all.len() <= MOST_MARKS).then_some(())?;
    }
    all.sort_unstable();
    all.dedup();
    Some(all)
}
