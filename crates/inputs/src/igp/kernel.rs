//! IGP costs from the routes that a daemon on each node puts into the kernel.
//!
//! One node's fault must change no best path. So a prefix is reached if half of the nodes that have routes reach
//! it, and costs what it does from the nearest. A broken adjacency only raises costs, so a rise needs two nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bgp::Prefix;
use rib::RoasAndCosts;
use rib::roas_and_costs::{CostSummary, CostTable, Extent, NO_ROUTE, columns_of, roots_of};

use super::{Cluster, Update};

/// One node's prefixes, each with its lowest metric.
pub type KernelRoutes = BTreeMap<Prefix, u32>;

/// One change of the IGP reaches all nodes within this time.
const CONVERGENCE: Duration = Duration::from_secs(30);

/// One node's metrics for one prefix.
struct Metrics {
    /// What a rise is measured from.
    base: u32,
    latest: u32,
    latest_since: Instant,
}

/// Turns the nodes' routes into costs, for one term of one writer.
#[derive(Default)]
pub struct KernelLearner {
    /// By node.
    metrics: BTreeMap<String, BTreeMap<Prefix, Metrics>>,
    /// The prefixes whose cost is below all nodes' metrics, as too few have shown the rise.
    held: BTreeSet<Prefix>,
    /// The prefixes whose cost has been right for some routes that this writer has seen.
    /// The others may have risen between two writers.
    confirmed: BTreeSet<Prefix>,
}

impl KernelLearner {
    /// Takes the routes of the nodes that have answered, and what the log has now.
    pub fn update(
        &mut self,
        answers: &BTreeMap<String, KernelRoutes>,
        cluster: &Cluster,
        log: &RoasAndCosts,
        now: Instant,
    ) -> Update {
        let (roots, last) = (roots_of(&cluster.config), log.cost_table());
        let columns = columns_of(&roots);
        let before = log.cost_summary().cloned().unwrap_or_default();
        let former = match before.wanted == roots {
            true => before.former,
            false => Some(before.wanted),
        };
        let mut summary = CostSummary {
            wanted: roots,
            former: former.filter(|_| !cluster.has_reached_config),
            routers: before.routers,
            ..CostSummary::default()
        };
        let tables = Vec::from_iter(answers.iter().filter(|(_, routes)| !routes.is_empty()));
        if tables.is_empty() {
            summary.frozen = Some("no node has a route of the IGP in `igp.kernel_table`".into());
            return Update::of(summary, None);
        }
        // After a loss of power, the first daemon's first routes are not the whole IGP.
        if log.cost_extent() == Some(Extent::Restored)
            && 2 * tables.len() < cluster.config.nodes.len()
        {
            summary.frozen = Some("most nodes have no route in `igp.kernel_table` yet".into());
            return Update::of(summary, None);
        }
        let last = last.filter(|table| table.columns.first() == columns.first());
        let is_everybody = tables.len() >= cluster.config.nodes.len();
        let mut rows = BTreeMap::new();
        for prefix in BTreeSet::from_iter(tables.iter().flat_map(|(_, routes)| routes.keys())) {
            let known = last.as_ref().and_then(|table| table.rows.get(prefix));
            let known = known.map_or(NO_ROUTE, |costs| costs[0]);
            let cost = self.cost(*prefix, known, &tables, is_everybody, now);
            rows.extend(cost.map(|cost| (*prefix, vec![cost])));
        }
        self.confirmed.retain(|prefix| rows.contains_key(prefix));
        self.held.retain(|prefix| rows.contains_key(prefix));
        (self.metrics).retain(|node, _| cluster.config.node(node).is_some());
        for routes in self.metrics.values_mut() {
            routes.retain(|prefix, _| rows.contains_key(prefix));
        }
        let hosts = rows
            .keys()
            .filter(|prefix| prefix.len() == prefix.max_len());
        summary.routers = hosts.count().max(1) as u32;
        let table = CostTable {
            columns,
            rows,
            extent: Extent::Whole,
        };
        Update::of(summary, Some(table))
    }

    /// None if the prefix is not reached. Its cost has so far been `known`.
    fn cost(
        &mut self,
        prefix: Prefix,
        known: u32,
        tables: &[(&String, &KernelRoutes)],
        is_everybody: bool,
        now: Instant,
    ) -> Option<u32> {
        let metrics =
            || (tables.iter()).map(|&(node, routes)| (node, routes.get(&prefix).copied()));
        let reaching = metrics().filter(|(_, metric)| metric.is_some()).count();
        if 2 * reaching < tables.len() {
            return None;
        }
        let nearest = metrics().filter_map(|(_, metric)| metric).min()?;
        // A rise that has left the cost right is no witness for a later one, which may be one node's fault.
        if !self.held.remove(&prefix) {
            let all = self.metrics.values_mut();
            for seen in all.filter_map(|routes| routes.get_mut(&prefix)) {
                if now >= seen.latest_since + CONVERGENCE {
                    seen.base = seen.latest;
                }
            }
        }
        let has_risen = |(node, metric): &(&String, Option<u32>)| {
            let seen = self.metrics.get(*node).and_then(|all| all.get(&prefix));
            seen.is_some_and(|seen| metric.is_none_or(|metric| metric > seen.base))
        };
        let is_agreed = metrics().filter(has_risen).count() >= tables.len().min(2);
        let is_first_whole_view =
            is_everybody && reaching == tables.len() && !self.confirmed.contains(&prefix);
        let rises = nearest > known && (is_agreed || is_first_whole_view);
        for (node, metric) in metrics().filter_map(|(node, metric)| Some((node, metric?))) {
            if !self.metrics.contains_key(node) {
                self.metrics.insert(node.clone(), BTreeMap::new());
            }
            let seen = self
                .metrics
                .get_mut(node)?
                .entry(prefix)
                .or_insert(Metrics {
                    base: metric,
                    latest: metric,
                    latest_since: now,
                });
            seen.base = if rises { metric } else { metric.min(seen.base) };
            if seen.latest != metric {
                (seen.latest, seen.latest_since) = (metric, now);
            }
        }
        if rises || nearest <= known {
            self.confirmed.insert(prefix);
            return Some(nearest.min(NO_ROUTE - 1));
        }
        self.held.insert(prefix);
        Some(known)
    }
}

#[cfg(test)]
mod tests {
    use std::net::IpAddr;

    use config::Config;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    const PE: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(10, 0, 0, 1));
    /// In place of a metric.
    const LOST: u32 = 0;
    const EMPTY: u32 = 1;
    const DEAD: u32 = 2;

    struct Writer {
        learner: KernelLearner,
        log: RoasAndCosts,
        cluster: Cluster,
        now: Instant,
    }

    impl Writer {
        fn new() -> Writer {
            let nodes = (0..3).map(|n| format!("{{ name = 'n{n}', address = '10.1.0.{n}:1' }},"));
            let config = Config::parse(&format!(
                "router = {{ asn = 1, router_id = '1.1.1.1', addresses = ['1.1.1.1'] }}
                steering.interface = 'eth0'
                igp = {{ kernel_table = 254, track = ['10.0.0.0/24'] }}
                node = [{}]",
                String::from_iter(nodes)
            ));
            Writer {
                learner: KernelLearner::default(),
                log: RoasAndCosts::default(),
                now: Instant::now(),
                cluster: Cluster {
                    config: config.unwrap().into(),
                    version: rib::PolicyVersion(1),
                    has_reached_config: true,
                    link_state_changes: 0,
                    producers: Vec::new(),
                },
            }
        }

        /// The PE's cost, unless it is unreachable, once the three nodes have these metrics for it.
        fn sees(&mut self, metrics: [u32; 3]) -> Option<u32> {
            let answer = |(node, metric): (usize, u32)| {
                let other = (IpAddr::from([10, 0, 0, 2]).into(), 5);
                let routes = match metric {
                    DEAD => return None,
                    EMPTY => [].into(),
                    LOST => [other].into(),
                    _ => [other, (PE.into(), metric)].into(),
                };
                Some((format!("n{node}"), routes))
            };
            let answers = metrics.into_iter().enumerate().filter_map(answer).collect();
            let update = self
                .learner
                .update(&answers, &self.cluster, &self.log, self.now);
            update.apply(&mut self.log);
            let config = &self.cluster.config;
            (self.log.resolve(config, PE).1).then(|| self.log.cost(&config.locations[0], PE))
        }
    }

    #[test]
    fn no_fault_of_one_node_changes_a_cost_and_a_change_of_the_igp_does() {
        let (rng, mut writer) = (&mut StdRng::seed_from_u64(1), Writer::new());
        let mut metrics = [10, 20, 30];
        for _ in 0..500 {
            let nearest = metrics.into_iter().min();
            assert_eq!(writer.sees(metrics), nearest);
            let (mut faulty, node) = (metrics, rng.random_range(0..3));
            for _ in 0..3 {
                faulty[node] = [LOST, EMPTY, DEAD, metrics[node] + 50][rng.random_range(0..4)];
                assert_eq!(writer.sees(faulty), nearest, "{metrics:?} {faulty:?}");
            }
            assert_eq!(writer.sees(metrics), nearest);
            let added = rng.random_range(0..40);
            metrics = [10, 20, 30].map(|metric| metric + added);
        }
    }

    #[test]
    fn a_dead_pe_is_lost_although_one_table_is_stale_and_no_tables_change_nothing() {
        let mut writer = Writer::new();
        assert_eq!(writer.sees([10, 20, 30]), Some(10));
        assert_eq!(writer.sees([EMPTY; 3]), Some(10));
        assert!(writer.log.cost_summary().unwrap().frozen.is_some());
        assert_eq!(writer.sees([10, LOST, LOST]), None);
        assert_eq!(writer.sees([DEAD, 20, LOST]), Some(20));
    }

    #[test]
    fn bug_2403_an_old_rise_far_away_is_no_witness_for_a_fault_of_the_nearest_node() {
        let mut writer = Writer::new();
        writer.sees([10, 20, 30]);
        writer.sees([10, 20, 31]);
        writer.now += CONVERGENCE;
        for fault in [LOST, 60] {
            assert_eq!(writer.sees([fault, 20, 31]), Some(10));
        }
        writer.now += CONVERGENCE;
        assert_eq!(writer.sees([60, 25, 31]), Some(25), "a held rise stays one");
        writer.sees([60, 25, 40]);
        assert_eq!(writer.sees([60, 34, 40]), Some(34), "the far node is first");
    }

    #[test]
    fn bug_2402_saved_costs_stay_until_half_of_the_nodes_have_routes() {
        let mut writer = Writer::new();
        writer.sees([10, 20, 30]);
        let mut saved = writer.log.cost_table().unwrap();
        saved.extent = Extent::Restored;
        let mut writer = Writer::new();
        writer.log.set_costs(saved);
        assert_eq!(writer.sees([EMPTY; 3]), Some(10));
        assert_eq!(writer.sees([LOST, EMPTY, EMPTY]), Some(10));
        assert_eq!(writer.sees([LOST, LOST, EMPTY]), None);
    }

    #[test]
    fn a_new_writer_keeps_the_costs_until_it_has_seen_every_node() {
        let mut writer = Writer::new();
        writer.sees([10, 20, 30]);
        writer.learner = KernelLearner::default();
        assert_eq!(writer.sees([DEAD, 25, 35]), Some(10));
        assert_eq!(writer.sees([15, 25, 35]), Some(15));
    }
}
