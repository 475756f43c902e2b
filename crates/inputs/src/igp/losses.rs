//! Whether a BGP-LS route has left the IGP, or has only left the feed.
//!
//! The evidence for the first is a *witness*: a producer that goes on, has the same node in the same area,
//! and lacks the route. Only best paths are read, so two producers are known to share a node once one of
//! its links has passed from one to the other, or routes of it and of another node have.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use rib::roas_and_costs::CostSummary;
use xxhash_rust::xxh3::xxh3_64;

use super::link_state::Statement;
use super::snapshot::Snapshot;

/// Who has exported one route.
struct Told {
    scope: u64,
    /// The hashes of a link's two nodes.
    ends: Option<[u64; 2]>,
    originator: IpAddr,
    former: Option<IpAddr>,
}

/// That of each route in one read, by the hash of its key.
#[derive(Default)]
pub(super) struct Provenance {
    routes: BTreeMap<u64, Told>,
    /// A scope, and two producers that have it, in both orders.
    shared: BTreeSet<(u64, IpAddr, IpAddr)>,
    /// The scope and the originator of each route.
    living: BTreeSet<(u64, IpAddr)>,
    pub(super) originators: BTreeSet<IpAddr>,
}

impl Provenance {
    pub(super) fn of(snapshot: &Snapshot, last: Option<&Provenance>) -> Provenance {
        let mut new = Provenance::default();
        let mut passed = BTreeMap::<[IpAddr; 2], BTreeMap<u64, bool>>::new();
        for (key, route) in &snapshot.routes {
            guard::progress();
            new.originators.insert(route.originator);
            let Some(record) = &route.record else {
                continue;
            };
            let (hash, scope, originator) = (xxh3_64(key), record.scope, route.originator);
            let former = (last.and_then(|it| it.routes.get(&hash))).and_then(|it| {
                (it.originator != originator)
                    .then_some(it.originator)
                    .or(it.former)
            });
            let ends = match &record.says {
                Statement::Link(remote, _) => Some([record.node.hash(), remote.hash()]),
                _ => None,
            };
            if let Some(former) = former {
                let scopes = passed.entry([originator, former]).or_default();
                *scopes.entry(scope).or_default() |= ends.is_some();
            }
            let told = Told {
                scope,
                ends,
                originator,
                former,
            };
            new.routes.insert(hash, told);
            new.living.insert((scope, originator));
        }
        for ([a, b], scopes) in passed {
            // Producers of different areas may both describe their border router.
            for (&scope, _) in scopes.iter().filter(|it| *it.1 || scopes.len() > 1) {
                new.shared.extend([(scope, a, b), (scope, b, a)]);
            }
        }
        new
    }

    /// Whether one of `living` is known to have had all routes of that one's node, and still has some.
    fn has_witness(&self, told: &Told, living: &BTreeSet<(u64, IpAddr)>) -> bool {
        let least = (told.scope, told.originator, IpAddr::from([0; 4]));
        let sharing = (self.shared.range(least..))
            .take_while(|it| (it.0, it.1) == (told.scope, told.originator));
        (sharing.map(|it| it.2).chain(told.former)).any(|it| living.contains(&(told.scope, it)))
    }

    /// Whether a link out of the `reached` nodes has gone with its producer since the `last` read, and has no witness.
    pub(super) fn lacks_witness(&self, last: &Provenance, reached: &BTreeSet<u64>) -> bool {
        let living = &self.living;
        last.routes.iter().any(|(hash, it)| {
            (it.ends).is_some_and(|[from, to]| reached.contains(&from) && !reached.contains(&to))
                && !self.originators.contains(&it.originator)
                && !self.routes.contains_key(hash)
                && !self.has_witness(it, living)
                && !last.has_witness(it, living)
        })
    }
}

/// How many routers are reached, and have no Node NLRI.
pub(super) fn undescribed(summary: &CostSummary) -> u32 {
    summary.routers - summary.described_routers
}

/// Whether routers have lost their Node NLRI, and are still reached. No IGP does that, but a table that is
/// being withdrawn does, unless it goes router by router.
pub(super) fn is_torn(before: &CostSummary, found: &CostSummary) -> bool {
    found.described_routers < before.described_routers && undescribed(found) > undescribed(before)
}

#[cfg(test)]
mod tests {
    use super::super::link_state::{Link, Node, Record};
    use super::super::snapshot::Route;
    use super::*;

    fn address(number: u8) -> IpAddr {
        [10, 0, 0, number].into()
    }

    fn node(number: u8) -> Node {
        Node {
            instance: [0; 8],
            igp_id: [number; 6].into(),
        }
    }

    /// Router 1 has a link to each of these, which that producer exports.
    fn read(links: &[(u8, u8)], last: Option<&Provenance>) -> Provenance {
        let mut snapshot = Snapshot::default();
        for &(to, producer) in links {
            let route = Route {
                source: address(producer),
                originator: address(producer),
                is_stale: false,
                record: Some(Record {
                    node: node(1),
                    scope: 1,
                    says: Statement::Link(node(to), Link::WithoutMetric),
                }),
            };
            snapshot.routes.insert([to].into(), route);
        }
        Provenance::of(&snapshot, last)
    }

    #[test]
    fn bug_1336_a_link_that_leaves_with_its_producer_needs_a_witness() {
        let reached = [1, 3].map(|it| node(it).hash()).into();
        let lacks_witness = |before: &[_]| {
            let last = read(before, None);
            read(&[(3, 7)], Some(&last)).lacks_witness(&last, &reached)
        };
        assert!(lacks_witness(&[(2, 8), (3, 7)]));
        assert!(!lacks_witness(&[(2, 8), (3, 8)]) && !lacks_witness(&[(2, 7), (3, 7)]));
    }

    #[test]
    fn bug_1110_routers_that_are_reached_do_not_lose_their_node_nlri() {
        let summary = |(routers, described_routers)| CostSummary {
            routers,
            described_routers,
            ..CostSummary::default()
        };
        let is_torn = |before, found| is_torn(&summary(before), &summary(found));
        assert!(is_torn((10, 10), (9, 8)));
        assert!(
            !is_torn((10, 10), (9, 9)) && !is_torn((10, 10), (11, 10)) && !is_torn((10, 0), (9, 0))
        );
    }
}
