//! The data from outside on which best paths depend: `roas`, and the `costs` of the IGP.
//!
//! One node fetches them, and they reach all nodes through the cluster log (I6), which the `ledger` follows.
//! They are cut into *pages*, and a change replaces whole pages. So versions share all that they have in
//! common, two are compared by their pointers, and a node that joins keeps the later copy of each page.

mod costs;
mod ledger;
mod metrics;
mod roas;

use std::sync::Arc;

use ids::{LogIndex, ShardId};
use serde::{Deserialize, Serialize};

pub(crate) use self::ledger::Ledger;
pub use self::{
    costs::{
        Column, CostSummary, CostTable, Extent, NO_ROUTE, Producer, Roots, columns_of, roots_of,
    },
    metrics::{NodeMetric, PrefixMetrics},
    roas::{CacheState, Roa, RoaChanges, RoaError, RoaState, RoaSummary, RoaTable},
};

/// The owner of this shard writes the ROAs and costs, so the log fences a former writer off (I3).
pub const WRITER_SHARD: ShardId = ShardId(0);

const ROA_PAGES: std::ops::Range<usize> = 0..4096;
const ROA_SUMMARY: usize = ROA_PAGES.end;
const COST_SUMMARY: usize = ROA_SUMMARY + 1;
const COST_LAYOUT: usize = COST_SUMMARY + 1;
const COST_PAGES: std::ops::Range<usize> = COST_LAYOUT + 1..COST_LAYOUT + 1 + 256;
const METRIC_PAGES: std::ops::Range<usize> = COST_PAGES.end..COST_PAGES.end + 256;
const PAGES: usize = METRIC_PAGES.end;

/// Each has pages and transactions of its own, so that new costs do not wait for many ROAs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Topic {
    /// Those of the IGP.
    Costs,
    /// With their summary.
    Roas,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
enum Page {
    Roas(roas::RoaPage),
    RoaSummary(RoaSummary),
    CostSummary(Box<CostSummary>),
    CostLayout(costs::Layout),
    Costs(costs::CostPage),
    Metrics(metrics::MetricPage),
}

/// One version of all ROAs and costs. The default has none yet.
#[derive(Clone, Default)]
pub struct RoasAndCosts {
    /// The last entry of the log that changed them.
    version: LogIndex,
    /// Empty until any has been written.
    pages: Vec<Option<Arc<Page>>>,
}

impl RoasAndCosts {
    /// It rises with each change.
    pub fn version(&self) -> LogIndex {
        self.version
    }

    /// The memory that they take.
    pub fn bytes(&self) -> usize {
        let of_page = |page: &Arc<Page>| match &**page {
            Page::Roas(roas) => size_of::<Page>() + roas.bytes(),
            Page::Costs(costs) => size_of::<Page>() + costs.bytes(),
            Page::Metrics(metrics) => size_of::<Page>() + metrics.bytes(),
            _ => size_of::<Page>(),
        };
        self.pages.iter().flatten().map(of_page).sum()
    }

    #[inline]
    fn page(&self, number: usize) -> Option<&Page> {
        self.pages.get(number)?.as_deref()
    }

    fn pages_mut(&mut self) -> &mut [Option<Arc<Page>>] {
        self.pages.resize(PAGES, None);
        &mut self.pages
    }

    /// If not, the page may still have the same content.
    #[inline]
    fn shares_page(&self, other: &RoasAndCosts, number: usize) -> bool {
        self.page(number).map(std::ptr::from_ref) == other.page(number).map(std::ptr::from_ref)
    }
}

/// The page among `pages` for a prefix. All nodes must agree on it.
#[inline]
fn page_of(prefix: bgp::Prefix, pages: std::ops::Range<usize>) -> usize {
    let hash = xxhash_rust::xxh3::xxh3_64_with_seed(
        &prefix.bits().to_le_bytes(),
        u64::from(prefix.len()) << 8 | u64::from(prefix.max_len()),
    );
    pages.start + (hash % pages.len() as u64) as usize
}
