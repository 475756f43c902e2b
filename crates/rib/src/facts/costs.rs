//! The IGP as best paths need it: which prefixes it reaches, and at what cost from each location.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    sync::Arc,
};

use bgp::{Family, Prefix};
use config::{Config, Location, LocationId};
use serde::{Deserialize, Serialize};

use super::{COST_LAYOUT, COST_PAGES, COST_SUMMARY, Facts, Page, page_of};
use crate::SessionId;

/// A session that has sent BGP-LS routes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Producer {
    /// Its peer.
    pub address: IpAddr,
    /// The session.
    pub session: SessionId,
    /// It has sent End-of-RIB for them.
    pub is_whole: bool,
}

/// Each location that learns its costs, with its routers. The reflector's own is the first.
pub type Roots = Vec<(LocationId, Vec<IpAddr>)>;

/// Those of a configuration.
pub fn roots_of(config: &Config) -> Roots {
    let learning = config.locations.iter().filter(|it| !it.routers.is_empty());
    learning.map(|it| (it.id, it.routers.clone())).collect()
}

/// The cost of a prefix from a location that does not reach it.
pub const NO_ROUTE: u32 = u32::MAX;

/// How much of the IGP some costs cover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Extent {
    /// All of it.
    #[default]
    Whole,
    /// A producer has yet to return after a cold start, so a next hop without a route may be alive.
    Partial,
    /// The same, but the costs from before that start fill the gaps.
    Restored,
}

/// What the shortest-path searches have found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CostTable {
    /// Those that have costs.
    pub locations: Vec<LocationId>,
    /// Every prefix that is reached, but for default routes, with its cost from each of those. A named
    /// location that reaches only a shorter prefix has the cost of that.
    pub rows: BTreeMap<Prefix, Vec<u32>>,
    /// Whether those are all.
    pub extent: Extent,
}

/// Where the costs have come from. A new writer goes on from this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CostSummary {
    /// How many routers are reached.
    pub routers: u32,
    /// The router from which each location's costs are counted.
    pub roots: Vec<(LocationId, IpAddr)>,
    /// Why the costs do not follow BGP-LS at present, if they do not.
    pub frozen: Option<String>,
    /// The locations for which it has found costs, or has found that it cannot.
    pub wanted: Roots,
    /// The producers whose tables are whole.
    pub trusted: BTreeSet<Producer>,
    /// The producers whose tables it no longer waits for: it has found costs with them, or that there are none.
    pub weighed: BTreeSet<Producer>,
    /// Until when a large loss of routers is doubted, in seconds since 1970. Zero once that is over.
    pub doubted_until: Option<u64>,
    /// The same for the death of the root's part of the IGP, while the rest has dropped its links to that.
    pub root_doubted_until: Option<u64>,
    /// The same for a table that seems to be on its way out, as routers that are reached have lost their Node NLRI.
    pub torn_until: Option<u64>,
    /// The same for each of the `sources` and `originators` that has left and taken routers with it.
    pub departed: BTreeMap<IpAddr, u64>,
    /// After a cold start: the sources that the costs had before, and how many routers they reached.
    pub expected: Option<(BTreeSet<IpAddr>, u32)>,
    /// Until when those are awaited, once the first has returned. Zero once that is over.
    pub expected_until: Option<u64>,
    /// The peers whose BGP-LS routes have made the costs.
    pub sources: BTreeSet<IpAddr>,
    /// How many routers those have told of, reached or not.
    pub known_routers: u32,
    /// How many of those that are reached have a Node NLRI.
    pub described_routers: u32,
    /// The routers that have exported those routes, also from behind a reflector.
    pub originators: BTreeSet<IpAddr>,
    /// Hashes of the routes that a producer has withdrawn, and of which long-lived stale copies are left.
    pub withdrawn: BTreeSet<u64>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layout {
    locations: Vec<LocationId>,
    /// The lengths in use, the longest first, for IPv4 and for IPv6.
    lengths: [Vec<u8>; 2],
    extent: Extent,
}

/// In rising order.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CostPage(Vec<(Prefix, Vec<u32>)>);

impl CostPage {
    pub(super) fn bytes(&self) -> usize {
        let rows = self.0.iter();
        rows.map(|it| size_of_val(it) + 4 * it.1.len()).sum()
    }
}

/// What the IGP has for one next hop.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Reach<'a> {
    extent: Extent,
    /// The length and the cost of the route from the reflector's own location.
    own: Option<(u8, u32)>,
    /// Both are empty unless some location has a route.
    locations: &'a [LocationId],
    costs: &'a [u32],
}

impl Reach<'_> {
    /// The learned cost, or else the configured one. A location whose own are not known has those of `[igp]`.
    #[inline]
    pub(crate) fn cost(self, location: &Location, next_hop: IpAddr) -> u32 {
        let learned = match self.locations.iter().position(|&it| it == location.id) {
            _ if location.routers.is_empty() => None,
            Some(column @ 1..) => Some(self.costs[column]).filter(|&it| it != NO_ROUTE),
            _ => self.own.map(|it| it.1),
        };
        learned.unwrap_or_else(|| location.igp.cost(next_hop))
    }

    /// Whether a path of `family` by that next hop may not be used (RFC 4271 section 9.1.2.1).
    #[inline]
    pub(crate) fn is_gone(self, config: &Config, family: Family, next_hop: IpAddr) -> bool {
        self.extent == Extent::Whole && self.lacks_route(config, family, next_hop)
    }

    /// Whether it was so when the cluster stopped. It may have returned since, so its paths only lose to all others.
    #[inline]
    pub(crate) fn was_gone(self, config: &Config, family: Family, next_hop: IpAddr) -> bool {
        self.extent == Extent::Restored && self.lacks_route(config, family, next_hop)
    }

    #[inline]
    fn lacks_route(self, config: &Config, family: Family, next_hop: IpAddr) -> bool {
        let length = self.own.map_or(0, |it| it.0);
        // No packet follows the routes of these families.
        let is_signalling = family.is_flowspec()
            || matches!(
                family,
                Family::RtConstrain | Family::Ipv4SrPolicy | Family::Ipv6SrPolicy
            );
        !is_signalling && (config.shortest_igp_route(next_hop)).is_some_and(|least| length < least)
    }
}

impl Facts {
    fn cost_page(&self, number: usize) -> &[(Prefix, Vec<u32>)] {
        match self.page(number) {
            Some(Page::Costs(CostPage(rows))) => rows,
            _ => &[],
        }
    }

    /// Those by which a family's next hops are priced. The choice among BGP-LS paths must not depend on
    /// the costs that it yields, so these know no IGP.
    #[inline]
    pub(crate) fn for_family(&self, family: Family) -> &Facts {
        static NONE: Facts = Facts {
            version: ids::LogIndex(0),
            pages: Vec::new(),
        };
        if family == Family::LinkState {
            &NONE
        } else {
            self
        }
    }

    /// By the longest match.
    #[inline]
    pub(crate) fn reach(&self, next_hop: IpAddr) -> Reach<'_> {
        let mut reach = Reach {
            extent: Extent::Partial,
            own: None,
            locations: &[],
            costs: &[],
        };
        let Some(layout) = self.cost_layout() else {
            return reach;
        };
        reach.extent = layout.extent;
        let next_hop = next_hop.to_canonical();
        let route = |&length: &u8| {
            let prefix = Prefix::new(next_hop, length)?;
            let rows = self.cost_page(page_of(prefix, COST_PAGES));
            let at = rows.binary_search_by_key(&prefix, |it| it.0).ok()?;
            Some((length, &rows[at].1))
        };
        let lengths = layout.lengths[usize::from(next_hop.is_ipv6())].iter();
        for (length, costs) in lengths.filter_map(route) {
            if reach.costs.is_empty() {
                (reach.locations, reach.costs) = (&layout.locations, costs);
            }
            if costs[0] != NO_ROUTE {
                reach.own = Some((length, costs[0]));
                break;
            }
        }
        reach
    }

    /// The cost of a next hop from a location.
    pub fn cost(&self, location: &Location, next_hop: IpAddr) -> u32 {
        self.reach(next_hop).cost(location, next_hop)
    }

    /// The IGP's route to a next hop, and whether paths by it are used.
    pub fn resolve(&self, config: &Config, next_hop: IpAddr) -> (Option<Prefix>, bool) {
        let reach = self.reach(next_hop);
        let route = (reach.own).and_then(|it| Prefix::new(next_hop.to_canonical(), it.0));
        (route, !reach.is_gone(config, Family::Ipv4, next_hop))
    }

    /// How many prefixes the IGP reaches, if it has been learned.
    pub fn igp_prefixes(&self) -> Option<usize> {
        self.page(COST_LAYOUT)?;
        Some(COST_PAGES.map(|it| self.cost_page(it).len()).sum())
    }

    fn cost_layout(&self) -> Option<&Layout> {
        match self.page(COST_LAYOUT)? {
            Page::CostLayout(layout) => Some(layout),
            _ => None,
        }
    }

    /// None if there are no costs.
    pub fn cost_extent(&self) -> Option<Extent> {
        Some(self.cost_layout()?.extent)
    }

    /// A copy of all costs.
    pub fn cost_table(&self) -> Option<CostTable> {
        let layout = self.cost_layout()?;
        let rows = COST_PAGES.flat_map(|it| self.cost_page(it));
        Some(CostTable {
            locations: layout.locations.clone(),
            rows: rows.inspect(|_| guard::progress()).cloned().collect(),
            extent: layout.extent,
        })
    }

    /// None unless costs are to be learned.
    pub fn cost_summary(&self) -> Option<&CostSummary> {
        match self.page(COST_SUMMARY)? {
            Page::CostSummary(summary) => Some(summary),
            _ => None,
        }
    }

    /// Whether costs have been learned, and are about to be for the `routers` that `config` has.
    pub fn awaits_costs_for(&self, config: &Config) -> bool {
        let lacks_some = |it: &CostSummary| !it.wanted.starts_with(&roots_of(config));
        self.page(COST_LAYOUT).is_some() && self.cost_summary().is_some_and(lacks_some)
    }

    /// Replaces the summary.
    pub fn set_cost_summary(&mut self, summary: CostSummary) {
        self.pages_mut()[COST_SUMMARY] = Some(Arc::new(Page::CostSummary(summary.into())));
    }

    /// Replaces all costs.
    pub fn set_costs(
        &mut self,
        CostTable {
            locations,
            rows,
            extent,
        }: CostTable,
    ) {
        let mut pages = BTreeMap::<usize, CostPage>::new();
        let mut lengths = [Vec::new(), Vec::new()];
        for (prefix, costs) in rows {
            lengths[usize::from(prefix.family() == Family::Ipv6)].push(prefix.len());
            let page = pages.entry(page_of(prefix, COST_PAGES)).or_default();
            page.0.push((prefix, costs));
        }
        for lengths in &mut lengths {
            lengths.sort_unstable_by(|a, b| b.cmp(a));
            lengths.dedup();
        }
        let all = self.pages_mut();
        all[COST_LAYOUT] = Some(Arc::new(Page::CostLayout(Layout {
            locations,
            lengths,
            extent,
        })));
        for number in COST_PAGES {
            all[number] = pages.remove(&number).map(|it| Arc::new(Page::Costs(it)));
        }
    }

    /// Forgets all that has been learned of the IGP.
    pub fn clear_costs(&mut self) {
        self.pages_mut()[COST_SUMMARY..COST_PAGES.end].fill(None);
    }

    pub(super) fn reaches_the_same_as(&self, other: &Facts) -> bool {
        let is_same = |number| {
            let [ours, theirs] = [self, other].map(|it| {
                it.cost_page(number)
                    .iter()
                    .map(|row| (row.0, row.1[0] == NO_ROUTE))
            });
            self.shares_page(other, number) || ours.eq(theirs)
        };
        self.cost_extent() == other.cost_extent() && { COST_PAGES }.all(is_same)
    }

    /// False if every next hop has the same route and costs under both.
    pub fn may_differ_in_costs(&self, other: &Facts) -> bool {
        !(COST_LAYOUT..COST_PAGES.end).all(|it| self.shares_page(other, it))
    }
}

#[test]
fn bug_1250_partial_costs_make_no_next_hop_unreachable() {
    let config = Config::parse(
        "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }
        igp = { routers = ['10.0.0.1'], track = ['10.0.0.0/24', '11.0.0.0/24'] }",
    )
    .unwrap();
    let [partial, whole] = [true, false].map(|is_partial| {
        let mut facts = Facts::default();
        facts.set_costs(CostTable {
            locations: vec![LocationId::OWN],
            rows: [("10.0.0.0/8".parse().unwrap(), vec![7])].into(),
            extent: [Extent::Whole, Extent::Partial][usize::from(is_partial)],
        });
        for next_hop in [[10, 0, 0, 2], [11, 0, 0, 2]] {
            assert_eq!(facts.resolve(&config, next_hop.into()).1, is_partial);
        }
        assert_eq!(facts.cost(&config.locations[0], [10, 0, 0, 2].into()), 7);
        facts
    });
    assert!(whole.may_change_any_route(&partial, &config));
}

#[test]
fn bug_1254_a_route_in_another_instance_serves_only_the_locations_there() {
    let config = Config::parse(
        "router = { asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }
        [igp]
        routers = ['10.0.0.1']
        track = ['10.0.0.0/24']
        location.region = { routers = ['10.0.0.11'], default_cost = 99 }",
    )
    .unwrap();
    let rows = [
        ("10.0.0.0/8", [7, NO_ROUTE]),
        ("10.0.0.12/32", [NO_ROUTE, 10]),
    ];
    let mut facts = Facts::default();
    facts.set_costs(CostTable {
        locations: config.locations.iter().map(|it| it.id).collect(),
        rows: rows.map(|it| (it.0.parse().unwrap(), it.1.into())).into(),
        extent: Extent::Whole,
    });
    let costs = |host| [0, 1].map(|it| facts.cost(&config.locations[it], [10, 0, 0, host].into()));
    assert_eq!([costs(12), costs(13)], [[7, 10], [7, 99]]);
    let summary = Some("10.0.0.0/8".parse().unwrap());
    assert_eq!(
        facts.resolve(&config, [10, 0, 0, 12].into()),
        (summary, false)
    );
}
