//! The nodes' metrics behind the costs of `igp.kernel_table`. No best path reads them.
//!
//! Whether a change counts depends on what the nodes showed before. That is in the log, and in the same
//! transaction as the costs, so every writer finds the same costs.

use std::{collections::BTreeMap, sync::Arc};

use bgp::Prefix;
use ids::NodeId;
use serde::{Deserialize, Serialize};

use super::{METRIC_PAGES, Page, RoasAndCosts, page_of};

/// One node's metric for one prefix, or [`NO_ROUTE`](super::NO_ROUTE). Times are in seconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeMetric {
    /// Whose it is.
    pub node: NodeId,
    /// The one that counts for the cost.
    pub accepted: u32,
    /// The last that its table has shown.
    pub shown: u32,
    /// When that changed.
    pub shown_since: u64,
    /// The one before its recent changes.
    pub former: u32,
    /// It has shown none yet, and is taken to have given the saved cost.
    pub is_assumed: bool,
}

/// Those of one prefix that is reached.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixMetrics {
    /// Of the nodes that have shown any.
    pub nodes: Vec<NodeMetric>,
}

/// In rising order.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MetricPage(Vec<(Prefix, PrefixMetrics)>);

impl MetricPage {
    pub(super) fn bytes(&self) -> usize {
        let rows = self.0.iter();
        rows.map(|row| size_of_val(row) + size_of_val(&row.1.nodes[..]))
            .sum()
    }
}

impl RoasAndCosts {
    /// Those of all prefixes. There are none with BGP-LS, or for saved costs.
    pub fn node_metrics(&self) -> BTreeMap<Prefix, &PrefixMetrics> {
        let rows = METRIC_PAGES.flat_map(|number| match self.page(number) {
            Some(Page::Metrics(MetricPage(rows))) => &rows[..],
            _ => &[],
        });
        rows.map(|(prefix, metrics)| (*prefix, metrics)).collect()
    }

    /// Replaces them.
    pub fn set_node_metrics(&mut self, all: &BTreeMap<Prefix, PrefixMetrics>) {
        let mut pages = BTreeMap::<usize, MetricPage>::new();
        for (&prefix, metrics) in all {
            let page = pages.entry(page_of(prefix, METRIC_PAGES)).or_default();
            page.0.push((prefix, metrics.clone()));
        }
        let slots = self.pages_mut();
        for number in METRIC_PAGES {
            slots[number] = (pages.remove(&number)).map(|page| Arc::new(Page::Metrics(page)));
        }
    }
}
