//! IGP costs from the routes that a daemon on each node puts into the kernel.
//!
//! One node's fault must change no best path. So a prefix is reached if half of the nodes that have routes reach
//! it, and costs what it does from the nearest. A broken adjacency only raises costs, so a rise needs two nodes.

use std::collections::{BTreeMap, BTreeSet};

use bgp::Prefix;
use rib::RoasAndCosts;
use rib::roas_and_costs::{CostSummary, CostTable, Extent, NO_ROUTE, columns_of, roots_of};

use super::{Cluster, Update};

/// One node's prefixes, each with its lowest metric.
pub type KernelRoutes = BTreeMap<Prefix, u32>;

/// Turns the nodes' routes into costs, for one term of one writer.
#[derive(Default)]
pub struct KernelLearner {
    /// By node: the lowest metric that it has had for each prefix since that prefix's cost last rose.
    lowest: BTreeMap<String, KernelRoutes>,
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
        let last = last.filter(|table| table.columns.first() == columns.first());
        let is_everybody = tables.len() >= cluster.config.nodes.len();
        let mut rows = BTreeMap::new();
        for prefix in BTreeSet::from_iter(tables.iter().flat_map(|(_, routes)| routes.keys())) {
            let known = last.as_ref().and_then(|table| table.rows.get(prefix));
            let known = known.map_or(NO_ROUTE, |costs| costs[0]);
            let cost = self.cost(*prefix, known, &tables, is_everybody);
            rows.extend(cost.map(|cost| (*prefix, vec![cost])));
        }
        self.confirmed.retain(|prefix| rows.contains_key(prefix));
        (self.lowest).retain(|node, _| cluster.config.node(node).is_some());
        for routes in self.lowest.values_mut() {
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
    ) -> Option<u32> {
        let metrics =
            || (tables.iter()).map(|&(node, routes)| (node, routes.get(&prefix).copied()));
        let reaching = metrics().filter(|(_, metric)| metric.is_some()).count();
        if 2 * reaching < tables.len() {
            return None;
        }
        let nearest = metrics().filter_map(|(_, metric)| metric).min()?;
        let has_risen = |(node, metric): &(&String, Option<u32>)| {
            let lowest = self.lowest.get(*node).and_then(|all| all.get(&prefix));
            lowest.is_some_and(|&lowest| metric.is_none_or(|metric| metric > lowest))
        };
        let is_agreed = metrics().filter(has_risen).count() >= tables.len().min(2);
        let is_first_whole_view =
            is_everybody && reaching == tables.len() && !self.confirmed.contains(&prefix);
        let rises = nearest > known && (is_agreed || is_first_whole_view);
        for (node, metric) in metrics().filter_map(|(node, metric)| Some((node, metric?))) {
            if !self.lowest.contains_key(node) {
                self.lowest.insert(node.clone(), KernelRoutes::new());
            }
            let lowest = self.lowest.get_mut(node)?.entry(prefix).or_insert(metric);
            *lowest = if rises { metric } else { metric.min(*lowest) };
        }
        if rises || nearest <= known {
            self.confirmed.insert(prefix);
            return Some(nearest.min(NO_ROUTE - 1));
        }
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
            let update = self.learner.update(&answers, &self.cluster, &self.log);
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
    fn a_new_writer_keeps_the_costs_until_it_has_seen_every_node() {
        let mut writer = Writer::new();
        writer.sees([10, 20, 30]);
        writer.learner = KernelLearner::default();
        assert_eq!(writer.sees([DEAD, 25, 35]), Some(10));
        assert_eq!(writer.sees([15, 25, 35]), Some(15));
    }
}
