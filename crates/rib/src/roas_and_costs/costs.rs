//! The IGP as best paths need it: which prefixes it reaches, and at what cost from each location.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    sync::Arc,
};

use bgp::{Family, Prefix};
use config::{Config, Location, LocationId, RootId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{COST_LAYOUT, COST_PAGES, COST_SUMMARY, Page, RoasAndCosts, page_of};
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

/// The location for which some costs were found, and the `routers` from which.
///
/// A shard looks for those of its own configuration, so `routers` and their costs take effect together.
pub type Column = (LocationId, RootId);

/// Those of some roots, in their order.
pub fn columns_of(roots: &Roots) -> Vec<Column> {
    Vec::from_iter(
        roots
            .iter()
            .map(|it| (it.0, RootId::of(&roots[0].1, &it.1))),
    )
}

/// What the shortest-path searches have found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CostTable {
    /// Those of the newest configuration are first.
    pub columns: Vec<Column>,
    /// Every prefix that is reached, but for default routes, with its cost in each of those.
    pub rows: BTreeMap<Prefix, Vec<u32>>,
    /// Whether those are all.
    pub extent: Extent,
}

impl CostTable {
    /// Adds the columns of `other` that it lacks.
    pub fn join(&mut self, other: &CostTable) {
        let is_new = |&at: &usize| self.columns.iter().all(|it| it.1 != other.columns[at].1);
        let added = Vec::from_iter((0..other.columns.len()).filter(is_new));
        let width = self.columns.len();
        self.columns
            .extend(added.iter().map(|&at| other.columns[at]));
        for (prefix, costs) in &other.rows {
            guard::progress();
            if added.iter().any(|&at| costs[at] != NO_ROUTE) {
                let row = (self.rows.entry(*prefix)).or_insert_with(|| vec![NO_ROUTE; width]);
                row.extend(added.iter().map(|&at| costs[at]));
            }
        }
        (self.rows.values_mut()).for_each(|it| it.resize(self.columns.len(), NO_ROUTE));
    }
}

/// Where the costs have come from. A new writer goes on from this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CostSummary {
    /// How many routers are reached.
    pub routers: u32,
    /// How many more the roots in other instances reach.
    pub other_routers: u32,
    /// The router from which each location's costs are counted.
    pub roots: Vec<(LocationId, IpAddr)>,
    /// Why the costs do not follow BGP-LS at present, if they do not.
    pub frozen: Option<String>,
    /// The locations for which it has found costs, or has found that it cannot.
    pub wanted: Roots,
    /// Until when shards wait for those, while a writer without a topology reads one. Zero once that is over.
    pub pending_until: Option<u64>,
    /// The ones before, while some shard may still decide by them.
    pub former: Option<Roots>,
    /// The `igp.routers` from which the numbers of routers were counted.
    pub counted_from: Vec<IpAddr>,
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
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layout {
    columns: Vec<Column>,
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
#[derive(Clone, PartialEq)]
pub(crate) struct Reach<'a> {
    extent: Extent,
    /// Empty unless it has routes.
    columns: &'a [Column],
    /// The length of each prefix that is the longest match in some column, with its costs. The longest is first.
    routes: SmallVec<[(u8, &'a [u32]); 2]>,
}

impl Reach<'_> {
    /// The length and the cost of a location's route. If the costs from its `routers` could not be found,
    /// it has its last ones. Without any it keeps its configured costs, or else takes those of `[igp]`.
    #[inline]
    fn route(&self, location: &Location) -> Option<(u8, u32)> {
        let find = |(id, root): Column| {
            let all = || self.columns.iter();
            (all().position(|it| it.1 == root)).or_else(|| all().position(|it| it.0 == id))
        };
        let [root, own_root] = location.root_ids;
        let of_own = || find((LocationId::OWN, own_root)).filter(|_| !location.igp.has_costs());
        let column = find((location.id, root)).or_else(of_own)?;
        let mut routes = self.routes.iter().map(|it| (it.0, it.1[column]));
        routes.find(|it| it.1 != NO_ROUTE)
    }

    /// The learned cost, or else the configured one.
    #[inline]
    pub(crate) fn cost(&self, location: &Location, next_hop: IpAddr) -> u32 {
        let learned = (!location.routers.is_empty()).then(|| self.route(location));
        (learned.flatten()).map_or_else(|| location.igp.cost(next_hop), |it| it.1)
    }

    /// Whether a path of `family` by that next hop loses to all others.
    ///
    /// RFC 4271 section 9.1.2.1 would exclude it. But BGP-LS omits a living router in the same way as a dead one,
    /// and clients resolve next hops themselves. So a dead path harms none of them, and a missing one does.
    #[inline]
    pub(crate) fn is_unreachable(&self, config: &Config, family: Family, next_hop: IpAddr) -> bool {
        if self.extent == Extent::Partial {
            return false;
        }
        let length = self.route(&config.locations[0]).map_or(0, |it| it.0);
        // No packet follows the routes of these families.
        let is_signalling = family.is_flowspec()
            || matches!(
                family,
                Family::RtConstrain | Family::Ipv4SrPolicy | Family::Ipv6SrPolicy
            );
        !is_signalling && (config.shortest_igp_route(next_hop)).is_some_and(|least| length < least)
    }
}

impl RoasAndCosts {
    fn cost_page(&self, number: usize) -> &[(Prefix, Vec<u32>)] {
        match self.page(number) {
            Some(Page::Costs(CostPage(rows))) => rows,
            _ => &[],
        }
    }

    /// Those by which a family's next hops are priced. The choice among BGP-LS paths must not depend on
    /// the costs that it yields, so these know no IGP.
    #[inline]
    pub(crate) fn for_family(&self, family: Family) -> &RoasAndCosts {
        static NONE: RoasAndCosts = RoasAndCosts {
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
            columns: &[],
            routes: SmallVec::new(),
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
            Some((length, &rows[at].1[..]))
        };
        let lengths = layout.lengths[usize::from(next_hop.is_ipv6())].iter();
        for (length, costs) in lengths.filter_map(route) {
            reach.columns = &layout.columns;
            reach.routes.push((length, costs));
            if !costs.contains(&NO_ROUTE) {
                break;
            }
        }
        reach
    }

    /// The cost of a next hop from a location.
    pub fn cost(&self, location: &Location, next_hop: IpAddr) -> u32 {
        self.reach(next_hop).cost(location, next_hop)
    }

    /// The IGP's route to a next hop, and whether it counts as reachable.
    pub fn resolve(&self, config: &Config, next_hop: IpAddr) -> (Option<Prefix>, bool) {
        let reach = self.reach(next_hop);
        let route = (reach.route(&config.locations[0]))
            .and_then(|it| Prefix::new(next_hop.to_canonical(), it.0));
        (route, !reach.is_unreachable(config, Family::Ipv4, next_hop))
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
            columns: layout.columns.clone(),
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

    /// Whether the writer has yet to find the costs for the `routers` that `config` has, or that it cannot.
    pub fn awaits_costs_for(&self, config: &Config) -> bool {
        let lacks_some =
            |it: &CostSummary| it.wanted != roots_of(config) || it.pending_until.is_some();
        config.learns_igp() && self.cost_summary().is_none_or(lacks_some)
    }

    /// Replaces the summary.
    pub fn set_cost_summary(&mut self, summary: CostSummary) {
        self.pages_mut()[COST_SUMMARY] = Some(Arc::new(Page::CostSummary(summary.into())));
    }

    /// Replaces all costs.
    pub fn set_costs(
        &mut self,
        CostTable {
            columns,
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
            columns,
            lengths,
            extent,
        })));
        for number in COST_PAGES {
            all[number] = pages.remove(&number).map(|it| Arc::new(Page::Costs(it)));
        }
    }

    /// Forgets all that has been learned of the IGP.
    pub fn clear_costs(&mut self) {
        self.pages_mut()[COST_SUMMARY..].fill(None);
    }

    /// False if every next hop has the same route and costs under both.
    pub fn may_differ_in_costs(&self, other: &RoasAndCosts) -> bool {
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
    for is_partial in [true, false] {
        let mut roas_and_costs = RoasAndCosts::default();
        roas_and_costs.set_costs(CostTable {
            columns: columns_of(&roots_of(&config)),
            rows: [("10.0.0.0/8".parse().unwrap(), vec![7])].into(),
            extent: [Extent::Whole, Extent::Partial][usize::from(is_partial)],
        });
        for next_hop in [[10, 0, 0, 2], [11, 0, 0, 2]] {
            assert_eq!(
                roas_and_costs.resolve(&config, next_hop.into()).1,
                is_partial
            );
        }
        assert_eq!(
            roas_and_costs.cost(&config.locations[0], [10, 0, 0, 2].into()),
            7
        );
    }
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
    let mut roas_and_costs = RoasAndCosts::default();
    roas_and_costs.set_costs(CostTable {
        columns: columns_of(&roots_of(&config)),
        rows: rows.map(|it| (it.0.parse().unwrap(), it.1.into())).into(),
        extent: Extent::Whole,
    });
    let costs =
        |host| [0, 1].map(|it| roas_and_costs.cost(&config.locations[it], [10, 0, 0, host].into()));
    assert_eq!([costs(12), costs(13)], [[7, 10], [7, 99]]);
    let summary = Some("10.0.0.0/8".parse().unwrap());
    assert_eq!(
        roas_and_costs.resolve(&config, [10, 0, 0, 12].into()),
        (summary, false)
    );
}

#[test]
fn bug_1420_each_configuration_finds_the_costs_of_its_own_routers() {
    let [old, new, renamed] = [(1, "a", 2), (4, "a", 1), (1, "b", 2)].map(|(own, name, other)| {
        Config::parse(&format!(
            "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}
            [igp]
            routers = ['10.0.0.{own}']
            track = ['10.0.0.0/24']
            location.{name}.routers = ['10.0.0.{other}']"
        ))
        .unwrap()
    });
    let address = |host| IpAddr::from([10, 0, 0, host]);
    let table = |config, host, costs: [u32; 2]| CostTable {
        columns: columns_of(&roots_of(config)),
        rows: [(address(host).into(), costs.into())].into(),
        extent: Extent::Whole,
    };
    let (mut both, mut roas_and_costs) = (table(&new, 9, [3, 4]), RoasAndCosts::default());
    // Bug 1421.
    assert!(roas_and_costs.awaits_costs_for(&new));
    both.join(&table(&old, 8, [1, 2]));
    roas_and_costs.set_costs(both);
    for (config, host, costs) in [(&old, 8, [1, 2]), (&new, 9, [3, 4]), (&renamed, 8, [1, 2])] {
        assert_eq!(
            [0, 1].map(|it| roas_and_costs.cost(&config.locations[it], address(host))),
            costs
        );
        assert_eq!(
            [8, 9].map(|it| roas_and_costs.resolve(config, address(it)).1),
            [host == 8, host == 9]
        );
    }
}

#[test]
fn bug_1586_a_location_keeps_its_configured_costs_until_its_first_are_learned() {
    let [old, new] = ["", "routers = ['10.0.0.4']"].map(|routers| {
        Config::parse(&format!(
            "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}
            igp.routers = ['10.0.0.1']
            [igp.location.a]
            costs = {{ '10.0.0.2' = 20 }}
            {routers}"
        ))
        .unwrap()
    });
    let (next_hop, mut roas_and_costs) = (IpAddr::from([10, 0, 0, 2]), RoasAndCosts::default());
    roas_and_costs.set_costs(CostTable {
        columns: columns_of(&roots_of(&old)),
        rows: [(next_hop.into(), vec![7])].into(),
        extent: Extent::Whole,
    });
    assert_eq!(roas_and_costs.cost(&new.locations[1], next_hop), 20);
}
