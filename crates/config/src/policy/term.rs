//! One compiled term: what it asks of a route, and what it changes.

use std::net::IpAddr;
use std::sync::Arc;

use bgp::{
    AsPath, Attributes, Families, Family, Format, Origin, Prefix, RouteDistinguisher, SegmentKind,
};
use serde::Serialize;

use super::HasSet;
use super::as_path::{Expression, Text};
use super::community::{Community, CommunitySet};
use super::numbers::{Adjustment, AsSet, Range};
use super::prefix_set::{PrefixSet, leading_bits};
use super::sets::Shared;
use crate::{Validity, Verdict};

/// What a route without LOCAL_PREF counts as having.
pub const DEFAULT_LOCAL_PREF: u32 = 100;

/// Up to so many, searching a route's lists for each community to add is quicker than hashing them.
const FEW_COMMUNITIES: usize = 32;

/// What a policy can see of a route's key, and what ROAs say of the route.
#[derive(Clone, Copy, Debug)]
pub struct Destination {
    family: Family,
    /// A key without one matches no prefix condition.
    pub(super) prefix: Option<Prefix>,
    rd: Option<RouteDistinguisher>,
    route_type: Option<u8>,
    has_ipv6_originator: bool,
    validity: Option<Validity>,
}

impl Destination {
    /// That of a key.
    #[inline]
    pub fn of<F: Format>(key: &F::Key) -> Destination {
        Destination {
            family: F::family(key),
            prefix: F::prefix(key),
            rd: F::rd(key),
            route_type: F::route_type(key),
            has_ipv6_originator: F::has_ipv6_originator(key),
            validity: None,
        }
    }

    /// The same for a route in this state.
    #[inline]
    pub fn with_validity(self, validity: Option<Validity>) -> Destination {
        Destination { validity, ..self }
    }

    /// Its prefix, if it is of IPv4 or IPv6 unicast.
    #[inline]
    pub fn unicast_prefix(self) -> Option<Prefix> {
        self.prefix.filter(|it| it.family() == self.family)
    }

    /// Its route distinguisher.
    pub fn rd(self) -> Option<RouteDistinguisher> {
        self.rd
    }

    pub(crate) fn has_ipv6_originator(self) -> bool {
        self.has_ipv6_originator
    }

    pub(crate) fn route_type_name(self) -> Option<&'static str> {
        self.family.route_type_name(self.route_type?)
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
            rd: None,
            route_type: None,
            has_ipv6_originator: false,
            validity: None,
        }
    }
}

#[derive(Debug)]
pub(super) struct Term {
    pub(super) name: Option<Box<str>>,
    /// The destination must be in all of these.
    pub(super) scopes: Vec<Scope>,
    /// The [`leading_bits`] of any prefix that is in all of them lie between these. Most terms of a long policy are so
    /// ruled out without a look at their sets, which are five pointers away.
    bounds: (u32, u32),
    /// The cheapest come first.
    pub(super) conditions: Vec<Condition>,
    /// The scopes that lie inside its conditions, under `not` or `any`.
    pub(super) inner_scopes: Vec<Scope>,
    pub(super) edits: Vec<Edit>,
    pub(super) verdict: Option<Verdict>,
    pub(super) fingerprint: u64,
}

/// A condition that needs only the destination.
#[derive(Clone, Debug, Serialize)]
pub(super) enum Scope {
    Families(Families),
    Length(Range),
    RouteTypes(Vec<(Family, u8)>),
    /// As the route targets that are spelt the same.
    Rd(Shared<CommunitySet>),
    Prefixes(Vec<Arc<PrefixSet>>),
    /// Not all of these hold.
    Not(Vec<Scope>),
    /// All of one of these hold.
    Any(Vec<Vec<Scope>>),
    /// Whether it holds in each state, in their order.
    Validity([bool; 3]),
}

#[derive(Debug, Serialize)]
pub(super) enum Condition {
    Scope(Scope),
    Origin(Origin),
    Number(Quantity, Range),
    Peer(PrefixSet),
    NextHop(PrefixSet),
    Community(Vec<Shared<CommunitySet>>),
    As(Place, Vec<Shared<AsSet>>),
    AsPath(Expression),
    /// With no codes, any attribute counts.
    Attribute {
        codes: Vec<u8>,
        least_bytes: usize,
    },
    Not(Vec<Condition>),
    Any(Vec<Vec<Condition>>),
}

#[derive(Clone, Copy, Debug, Serialize)]
pub(super) enum Quantity {
    Med,
    LocalPref,
    PathLength,
    Communities,
    LargeCommunities,
    ExtendedCommunities,
}

/// Where in a path an AS is looked for.
#[derive(Clone, Copy, Debug, Serialize)]
pub(super) enum Place {
    First,
    Last,
    Anywhere,
}

#[derive(Clone, Debug, Serialize)]
pub(super) enum Edit {
    LocalPref(Adjustment),
    Med(Adjustment),
    Origin(Origin),
    NextHop(IpAddr),
    Prepend(u8),
    RemoveCommunities(Shared<CommunitySet>),
    AddCommunities(Vec<Community>),
    RemoveAttributes(Vec<u8>),
}

impl Term {
    pub(super) fn new(
        name: Option<&str>,
        (mut scopes, mut conditions): (Vec<Scope>, Vec<Condition>),
        mut edits: Vec<Edit>,
        verdict: Option<Verdict>,
    ) -> Term {
        let mut inner_scopes = Vec::new();
        Condition::visit(&conditions, &mut |condition| {
            if let Condition::Scope(scope) = condition {
                inner_scopes.push(scope.clone());
            }
        });
        scopes.shrink_to_fit();
        conditions.shrink_to_fit();
        edits.shrink_to_fit();
        Term {
            name: name.map(Box::from),
            fingerprint: crate::fingerprint(&(&scopes, &conditions, &edits, verdict)),
            bounds: (scopes.iter().find_map(Scope::bounds)).unwrap_or((0, u32::MAX)),
            scopes,
            conditions,
            inner_scopes,
            edits,
            verdict,
        }
    }

    /// The AS-path expression without which it cannot match.
    pub(super) fn expression(&self) -> Option<&Expression> {
        self.conditions.iter().find_map(|it| match it {
            Condition::AsPath(expression) => Some(expression),
            _ => None,
        })
    }

    /// Whether it tells destinations apart.
    pub(super) fn is_selective(&self) -> bool {
        !self.scopes.is_empty() || !self.inner_scopes.is_empty()
    }

    pub(super) fn validates(&self) -> bool {
        let mut is_found = false;
        for scopes in [&self.scopes, &self.inner_scopes] {
            Scope::visit(scopes, &mut |it| {
                is_found |= matches!(it, Scope::Validity(_))
            });
        }
        is_found
    }

    pub(super) fn decides_everything(&self) -> bool {
        self.scopes.is_empty() && self.conditions.is_empty() && self.verdict.is_some()
    }

    #[inline(always)]
    pub(super) fn covers(&self, to: Destination) -> bool {
        self.may_cover(to) && self.scopes.iter().all(|scope| scope.holds(to))
    }

    #[inline(always)]
    fn may_cover(&self, to: Destination) -> bool {
        let (first, last) = self.bounds;
        (to.prefix).is_none_or(|it| (first..=last).contains(&leading_bits(it.bits())))
    }
}

impl Scope {
    fn bounds(&self) -> Option<(u32, u32)> {
        let Scope::Prefixes(sets) = self else {
            return None;
        };
        let edges = || sets.iter().flat_map(|it| it.edges()).map(leading_bits);
        edges().min().zip(edges().max())
    }

    /// Whether all of these hold. The recursion is here, so that a plain scope can be inlined.
    #[inline(never)]
    fn all_hold(scopes: &[Scope], to: Destination) -> bool {
        scopes.iter().all(|it| it.holds(to))
    }

    #[inline(always)]
    pub(super) fn holds(&self, to: Destination) -> bool {
        let all = |scopes: &Vec<Scope>| Scope::all_hold(scopes, to);
        match self {
            Scope::Families(families) => families.contains(to.family),
            Scope::Length(range) => to.prefix.is_some_and(|it| range.contains(it.len().into())),
            Scope::RouteTypes(types) => to
                .route_type
                .is_some_and(|it| types.contains(&(to.family, it))),
            Scope::Rd(it) => to.rd.is_some_and(|rd| it.set.has_rd(rd)),
            Scope::Prefixes(sets) => {
                (to.prefix).is_some_and(|prefix| sets.iter().any(|set| set.contains(prefix)))
            }
            Scope::Validity(states) => to.validity.is_some_and(|it| states[it as usize]),
            Scope::Not(scopes) => !all(scopes),
            Scope::Any(choices) => choices.iter().any(all),
        }
    }

    /// Shows `see` each of these, and all that are nested in them.
    pub(super) fn visit(scopes: &[Scope], see: &mut dyn FnMut(&Scope)) {
        for scope in scopes {
            see(scope);
            match scope {
                Scope::Not(inner) => Scope::visit(inner, see),
                Scope::Any(choices) => choices.iter().for_each(|it| Scope::visit(it, see)),
                _ => {}
            }
        }
    }
}

impl Condition {
    #[inline(never)]
    fn all_hold(
        these: &[Condition],
        route: (Destination, IpAddr),
        attrs: &Attributes,
        path: &mut Text,
    ) -> bool {
        guard::progress();
        these.iter().all(|it| it.holds(route, attrs, path))
    }

    /// `path` keeps the text of the AS path from one expression to the next.
    #[inline(always)]
    pub(super) fn holds(
        &self,
        (to, peer): (Destination, IpAddr),
        attrs: &Attributes,
        path: &mut Text,
    ) -> bool {
        let mut all = |these: &Vec<Condition>| Condition::all_hold(these, (to, peer), attrs, path);
        match self {
            Condition::Scope(scope) => scope.holds(to),
            Condition::Origin(origin) => attrs.origin == *origin,
            Condition::Number(quantity, range) => range.contains(quantity.of(attrs)),
            Condition::Peer(ranges) => ranges.contains(peer.into()),
            Condition::NextHop(ranges) => ranges.contains(attrs.next_hop.to_canonical().into()),
            Condition::Community(sets) => sets.iter().any(|it| {
                guard::progress();
                it.set.is_in(attrs)
            }),
            Condition::As(place, sets) => {
                let is_listed = |asn| sets.iter().any(|it| it.set.contains(asn));
                match place {
                    Place::First => first_as(&attrs.as_path).is_some_and(is_listed),
                    Place::Last => last_as(&attrs.as_path).is_some_and(is_listed),
                    Place::Anywhere => attrs.as_path.asns().any(is_listed),
                }
            }
            Condition::AsPath(expression) => expression.matches(&attrs.as_path, path),
            Condition::Attribute { codes, least_bytes } => {
                attrs.lengths().chain(attrs.dropped()).any(|(code, len)| {
                    len >= *least_bytes && (codes.is_empty() || codes.contains(&code))
                })
            }
            Condition::Not(conditions) => !all(conditions),
            Condition::Any(choices) => choices.iter().any(all),
        }
    }

    /// Shows `see` each of these, and all that are nested in them.
    pub(super) fn visit(conditions: &[Condition], see: &mut dyn FnMut(&Condition)) {
        for condition in conditions {
            see(condition);
            match condition {
                Condition::Not(inner) => Condition::visit(inner, see),
                Condition::Any(choices) => choices.iter().for_each(|it| Condition::visit(it, see)),
                _ => {}
            }
        }
    }
}

impl Quantity {
    fn of(self, attrs: &Attributes) -> u32 {
        let hops = |segment: &bgp::Segment| match segment.kind {
            SegmentKind::Set => 1,
            SegmentKind::Sequence => segment.asns.len() as u32,
        };
        match self {
            Quantity::Med => attrs.med.unwrap_or(0),
            Quantity::LocalPref => attrs.local_pref.unwrap_or(DEFAULT_LOCAL_PREF),
            Quantity::PathLength => attrs.as_path.segments.iter().map(hops).sum(),
            Quantity::Communities => attrs.communities.len() as u32,
            Quantity::LargeCommunities => attrs.large_communities.len() as u32,
            Quantity::ExtendedCommunities => attrs.extended_communities.len() as u32,
        }
    }
}

/// RFC 4271 section 6.3. An empty path has none, and nor has one that begins with a set.
pub(super) fn first_as(path: &AsPath) -> Option<u32> {
    let first = path.segments.first()?;
    (first.asns.first().copied()).filter(|_| first.kind == SegmentKind::Sequence)
}

/// RFC 6811 section 2: a path that ends with a set has no origin.
fn last_as(path: &AsPath) -> Option<u32> {
    let last = path.segments.last()?;
    (last.asns.last().copied()).filter(|_| last.kind == SegmentKind::Sequence)
}

impl Edit {
    pub(super) fn apply(
        &self,
        to: Destination,
        attrs: &mut Attributes,
        own_asn: u32,
        has_set: &mut HasSet,
    ) {
        match self {
            Edit::LocalPref(by) => attrs.local_pref = Some(by.of(Quantity::LocalPref.of(attrs))),
            Edit::Med(by) => {
                (attrs.med, has_set.med) = (Some(by.of(Quantity::Med.of(attrs))), true)
            }
            Edit::Origin(origin) => attrs.origin = *origin,
            Edit::NextHop(address) if Family::of(*address) == to.family => {
                (attrs.next_hop, has_set.next_hop) = (*address, true);
            }
            // A label is valid only at the next hop that gave it out, so VPN routes keep theirs.
            Edit::NextHop(_) => {}
            Edit::Prepend(times) => (0..*times).for_each(|_| attrs.as_path.prepend(own_asn)),
            Edit::RemoveCommunities(it) => it.set.remove_from(attrs),
            Edit::AddCommunities(all) => {
                match all.len() > FEW_COMMUNITIES {
                    true => Community::add_all_to(all, attrs),
                    false => all.iter().for_each(|it| it.add_to(attrs)),
                }
                (has_set.non_transitive).extend(all.iter().filter_map(|it| it.non_transitive()));
            }
            Edit::RemoveAttributes(codes) => attrs.remove(codes),
        }
    }
}

/// Bug 743.
#[test]
fn a_term_rules_out_far_prefixes_without_its_sets_and_none_of_their_members() {
    use super::prefix_set::Entry;

    let prefix = |text: &str| text.parse::<Prefix>().unwrap();
    for (listed, members, far) in [
        (
            "10.0.1.0/24",
            "10.0.1.0/24 10.0.1.255/32",
            "10.0.0.255/32 10.0.2.0/24 ::/0",
        ),
        (
            "10.0.0.0/8 2001:db8::/48",
            "10.0.0.0/8 2001:db8:0:ffff::/64",
            "9.0.0.0/8 2001:db9::/32",
        ),
        ("255.0.0.0/8", "255.255.255.255/32", "0.0.0.0/0"),
        ("0.0.0.0/0", "0.0.0.0/0 255.255.255.255/32", ""),
    ] {
        let set = |prefix: Prefix| {
            let (shortest, longest) = (prefix.len(), 128);
            Arc::new(PrefixSet::new(vec![Entry {
                prefix,
                shortest,
                longest,
            }]))
        };
        let scope = Scope::Prefixes(listed.split(' ').map(prefix).map(set).collect());
        let term = Term::new(None, (vec![scope], Vec::new()), Vec::new(), None);
        assert!(members.split(' ').all(|it| term.covers(prefix(it).into())));
        assert!(
            !far.split_whitespace()
                .any(|it| term.may_cover(prefix(it).into()))
        );
    }
}
