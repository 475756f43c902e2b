//! IGP costs from the routes that a daemon on each node puts into the kernel.
//!
//! One node's fault must change no best path. So a prefix is reached if half of the nodes that have routes reach
//! it, and its `cost` outvotes one node. Costs follow from the nodes' tables and from the log alone. The writer
//! keeps only its last `reads`, which say when a route is gone.

mod cost;
mod reads;
#[cfg(test)]
mod search;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bgp::Prefix;
use ids::NodeId;
use rib::roas_and_costs::{
    CostSummary, CostTable, Extent, NO_ROUTE, PrefixMetrics, columns_of, roots_of,
};
use rib::{PolicyVersion, RoasAndCosts};

use self::cost::{CONVERGENCE_S, Round};
use self::reads::{CALM_READS, Reads};
use super::{Cluster, Update};

/// The pause between two reads of the nodes' tables.
pub const BETWEEN_READS: Duration = Duration::from_millis(250);
/// Adjacencies return one by one after an outage, and P3 allows no longer wait for them.
const RETURN_TIME_S: u64 = 25;
/// The loss of so many prefixes is never doubted.
const FEW_PREFIXES: usize = 2;

/// The metric of a kernel route. Those of different kinds say nothing of which is nearer.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub enum KernelMetric {
    /// What the daemon was told to put into the route's `rtt`.
    Rtt(u32),
    /// That of a route without one.
    Priority(u32),
}

/// One node's prefixes, each with its lowest metric.
pub type KernelRoutes = BTreeMap<Prefix, KernelMetric>;

/// By each node in service: its routes, or why it cannot read them. None if it has not answered in time.
pub type KernelAnswers = BTreeMap<String, Option<Result<KernelRoutes, String>>>;

type Logged<'a> = BTreeMap<Prefix, &'a PrefixMetrics>;

/// The table of a node that has routes.
struct Table<'a> {
    node: NodeId,
    routes: &'a KernelRoutes,
    /// What the log has of this node stays for these, although the last read lacks them.
    doubtful: BTreeSet<Prefix>,
}

/// Turns the nodes' routes into costs, for one term of one writer.
#[derive(Default)]
pub struct KernelLearner {
    /// Of the nodes that had routes in the last round.
    reads: BTreeMap<String, Reads>,
    /// Of those that had some when they last answered.
    silent: BTreeMap<String, Reads>,
    /// Why a table could not be read in that round.
    error: Option<String>,
    config: Option<(PolicyVersion, bool)>,
    /// For how many rounds all that has been the same.
    quiet: u32,
}

impl KernelLearner {
    /// Takes one round of answers, what the log has, and the time since 1970. None if nothing can have changed.
    pub fn update(
        &mut self,
        answers: KernelAnswers,
        cluster: &Cluster,
        log: &RoasAndCosts,
        now: Duration,
    ) -> Option<Update> {
        self.take(answers, cluster);
        // After the last change only time passes, which counts in seconds, and not for long.
        let per_second = Duration::from_secs(1).div_duration_f32(BETWEEN_READS) as u32;
        let is_waiting = u64::from(self.quiet / per_second) <= CONVERGENCE_S;
        let is_due =
            self.quiet <= CALM_READS || is_waiting && self.quiet.is_multiple_of(per_second);
        is_due.then(|| self.compute(cluster, log, now.as_secs()))
    }

    fn take(&mut self, answers: KernelAnswers, cluster: &Cluster) {
        let (mut earlier, mut error) = (std::mem::take(&mut self.reads), None);
        let (mut silent, mut is_same) = (std::mem::take(&mut self.silent), true);
        // Under load, the writer's own table may be the only one that comes, and must not decide alone.
        let is_unheard = 2 * answers.values().flatten().count() < answers.len();
        if is_unheard {
            error = Some("most nodes do not read `igp.kernel_table` in time".to_owned());
        }
        for (node, answer) in answers {
            match answer.filter(|_| !is_unheard) {
                None => {
                    is_same &= !earlier.contains_key(&node);
                    let known = earlier.remove(&node).or_else(|| silent.remove(&node));
                    self.silent.extend(known.map(|reads| (node, reads)));
                }
                Some(Err(why)) => {
                    error.get_or_insert(format!("{node} cannot use `igp.kernel_table`: {why}"));
                }
                Some(Ok(routes)) if routes.is_empty() => {}
                Some(Ok(routes)) => {
                    let known = earlier.remove(&node);
                    is_same &= known.as_ref().is_some_and(|reads| reads.last == routes);
                    let reads = match known.or_else(|| silent.remove(&node)) {
                        Some(mut reads) => {
                            reads.add(routes);
                            reads
                        }
                        None => Reads::new(routes),
                    };
                    self.reads.insert(node, reads);
                }
            }
        }
        let config = Some((cluster.version, cluster.has_reached_config));
        is_same &= earlier.is_empty() && (&error, config) == (&self.error, self.config);
        (self.error, self.config) = (error, config);
        self.quiet = if is_same {
            self.quiet.saturating_add(1)
        } else {
            0
        };
    }

    fn compute(&self, cluster: &Cluster, log: &RoasAndCosts, now_s: u64) -> Update {
        let roots = roots_of(&cluster.config);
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
        let freeze = |mut summary: CostSummary, reason: &str| {
            summary.frozen = Some(self.error.as_deref().unwrap_or(reason).to_owned());
            Update::of(summary, None)
        };
        if self.reads.is_empty() {
            return freeze(
                summary,
                "no node has a route of the IGP in `igp.kernel_table`",
            );
        }
        let nodes =
            Vec::from_iter((cluster.config.nodes.iter()).map(|node| NodeId::of(&node.name)));
        let are_few = 2 * self.reads.len() < nodes.len();
        // After a loss of power, the first daemon's first routes are not the whole IGP.
        if log.cost_extent() == Some(Extent::Restored) && are_few {
            return freeze(
                summary,
                "most nodes have no route in `igp.kernel_table` yet",
            );
        }
        let last = log.cost_table();
        let last = last.filter(|table| table.columns.first() == columns.first());
        let (mut known, mut logged) = (BTreeMap::new(), Logged::new());
        if let Some(table) = last {
            let costs = table.rows.into_iter().map(|row| (row.0, row.1[0]));
            known = costs.filter(|row| row.1 != NO_ROUTE).collect();
            logged = log.node_metrics();
        }
        if (before.frozen.is_some() || are_few) && self.lacks_much_of(&known) {
            let until = before.doubted_until.unwrap_or(now_s + RETURN_TIME_S);
            if now_s < until {
                summary.doubted_until = Some(until);
                return freeze(summary, "the nodes have only a part of the IGP's routes");
            }
        }
        let tables = self.tables(&known, &logged);
        let (mut rows, mut metrics) = (BTreeMap::new(), BTreeMap::new());
        let all = tables.iter().flat_map(|table| table.routes.keys());
        let mut shown = Vec::new();
        for &prefix in BTreeSet::from_iter(all.chain(known.keys())) {
            let last = logged.get(&prefix).copied();
            if !is_reached(prefix, &tables, &mut shown) {
                continue;
            }
            let round = Round {
                metrics: &shown,
                quorum: tables.len().min(2),
                now_s,
            };
            let saved = known.get(&prefix).copied().unwrap_or(NO_ROUTE);
            let mut next = last.cloned().unwrap_or_else(|| round.begin(saved, &nodes));
            next.nodes.retain(|metric| nodes.contains(&metric.node));
            let cost = round.cost(&mut next);
            // Otherwise it is reached only because its loss is in doubt.
            let is_shown = shown.iter().any(|entry| entry.1 != NO_ROUTE);
            rows.insert(prefix, vec![if is_shown { cost } else { saved }]);
            metrics.insert(prefix, next);
        }
        let hosts = rows.keys().filter(|key| key.len() == key.max_len());
        summary.routers = hosts.count().max(1) as u32;
        let table = CostTable {
            columns,
            rows,
            extent: Extent::Whole,
        };
        Update::of(summary, Some(table)).with_metrics(metrics)
    }

    fn lacks_much_of(&self, known: &BTreeMap<Prefix, u32>) -> bool {
        let is_lacking = |prefix: &&Prefix| {
            let having = (self.reads.values()).filter(|reads| reads.last.contains_key(prefix));
            2 * having.count() < self.reads.len()
        };
        known.keys().filter(is_lacking).count() > FEW_PREFIXES.max(known.len() / 3)
    }

    fn tables(&self, known: &BTreeMap<Prefix, u32>, logged: &Logged<'_>) -> Vec<Table<'_>> {
        Vec::from_iter(self.reads.iter().map(|(name, reads)| {
            let node = NodeId::of(name);
            // A node of which the log knows nothing may have any prefix.
            let is_lost = |prefix: &Prefix| {
                let mut all = logged.get(prefix).into_iter().flat_map(|row| &row.nodes);
                all.any(|last| last.node == node && last.shown == NO_ROUTE)
            };
            let lacks = known.keys().filter(|key| !reads.last.contains_key(key));
            let mut doubtful = lacks.copied().filter(|key| !is_lost(key)).collect();
            reads.keep_doubtful(&mut doubtful);
            Table {
                node,
                routes: &reads.last,
                doubtful,
            }
        }))
    }
}

/// Also finds the metrics that are `shown`, of the kind that most nodes have.
fn is_reached(prefix: Prefix, tables: &[Table<'_>], shown: &mut Vec<(NodeId, u32)>) -> bool {
    let found = Vec::from_iter(tables.iter().map(|table| table.routes.get(&prefix)));
    let having = found.iter().flatten().count();
    let rtts = found.iter().flatten();
    let rtts = rtts.filter(|metric| matches!(metric, KernelMetric::Rtt(_)));
    let (uses_rtt, mut reaching) = (2 * rtts.count() >= having, having);
    shown.clear();
    for (table, metric) in tables.iter().zip(found) {
        match (metric, uses_rtt) {
            (Some(&KernelMetric::Rtt(metric)), true)
            | (Some(&KernelMetric::Priority(metric)), false) => {
                shown.push((table.node, metric.min(NO_ROUTE - 1)));
            }
            (Some(_), _) => {}
            (None, _) if table.doubtful.contains(&prefix) => reaching += 1,
            (None, _) => shown.push((table.node, NO_ROUTE)),
        }
    }
    2 * reaching >= tables.len()
}
