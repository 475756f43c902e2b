//! The IGP costs on disk, by which a cluster that starts ranks paths until its producers are back.
//!
//! Otherwise it would replace the best paths that clients have kept. Each node saves the costs of the log.
//! The file needs no agreement, and may be lost or old, so it never makes a next hop unusable.

use std::path::Path;

use futures_util::future::join_all;
use rib::roas_and_costs::{CostTable, Extent, Roots, columns_of};
use rib::{LogIndex, RoasAndCosts};
use tokio::time::{Instant, sleep};
use tracing::warn;
use xxhash_rust::xxh3::xxh3_64;

use super::producers::look;
use super::questions::{Ask, Nodes};
use super::saved::{self, BETWEEN_LOOKS, pause_after};
use crate::clock::unix_time;
use crate::handle::Handle;
use crate::runtime::aside;

const FILE: &str = "costs";

fn encode(roas_and_costs: &RoasAndCosts) -> Option<Vec<u8>> {
    postcard::to_stdvec(
        &roas_and_costs
            .cost_table()
            .filter(|it| it.extent == Extent::Whole)?,
    )
    .ok()
}

fn decode(bytes: &[u8], roots: &Roots) -> Option<CostTable> {
    let mut table = postcard::from_bytes::<CostTable>(bytes).ok()?;
    table.extent = Extent::Restored;
    (table.columns == columns_of(roots)).then_some(table)
}

/// When this node's were saved, in milliseconds since 1970, and if `is_whole` their bytes.
pub(super) async fn read(data_dir: &Path, is_whole: bool) -> Option<(u64, Vec<u8>)> {
    let path = data_dir.join(FILE);
    let mut bytes = aside(move || saved::read(&path)).await?.ok()?;
    let saved_at = u64::from_be_bytes(*bytes.last_chunk()?);
    bytes.truncate(if is_whole {
        bytes.len() - size_of::<u64>()
    } else {
        0
    });
    Some((saved_at, bytes))
}

/// Of all nodes in service. None unless they were counted from these `roots`.
pub(super) async fn newest(nodes: &Nodes, data_dir: &Path, roots: &Roots) -> Option<CostTable> {
    let fetch = async |node: &Option<String>, is_whole| match node {
        Some(node) => nodes.ask(node, Ask::SavedCosts(is_whole)).await,
        None => read(data_dir, is_whole).await,
    };
    let all = Vec::from_iter(nodes.others().await.into_iter().map(Some).chain([None]));
    let times = join_all(all.iter().map(|it| fetch(it, false))).await;
    let (_, node) = (times
        .into_iter()
        .zip(&all)
        .filter_map(|it| Some((it.0?.0, it.1))))
    .max()?;
    let ((_, bytes), roots) = (fetch(node, true).await?, roots.clone());
    aside(move || decode(&bytes, &roots)).await?
}

pub(super) async fn keep_saved(handle: &Handle, data_dir: &Path) {
    let (mut seen, mut checksum) = (LogIndex(0), None);
    let (mut is_removed, mut has_failed) = (false, false);
    let mut next_save = Instant::now();
    loop {
        sleep(BETWEEN_LOOKS).await;
        let ((roas_and_costs, ignores_igp), folder) = (look(handle).await, data_dir.to_owned());
        if ignores_igp {
            if !std::mem::replace(&mut is_removed, true) {
                (seen, checksum) = (LogIndex(0), None);
                aside(move || std::fs::remove_file(folder.join(FILE))).await;
            }
            continue;
        }
        let is_due = Instant::now() >= next_save;
        let Some(roas_and_costs) = roas_and_costs.filter(|it| is_due && it.version() != seen)
        else {
            continue;
        };
        (seen, is_removed) = (roas_and_costs.version(), false);
        let save = move || {
            let mut bytes = encode(&roas_and_costs)?;
            drop(roas_and_costs);
            let (length, sum) = (bytes.len(), Some(xxh3_64(&bytes)));
            bytes.extend((unix_time().as_millis() as u64).to_be_bytes());
            (sum != checksum).then(|| (length, sum, saved::write(&folder, FILE, bytes)))
        };
        let Some((length, sum, outcome)) = aside(save).await.flatten() else {
            continue;
        };
        if let Some(error) = outcome.as_ref().err().filter(|_| !has_failed) {
            warn!(%error, "cannot save the IGP costs");
        }
        has_failed = outcome.is_err();
        checksum = sum.filter(|_| !has_failed);
        next_save = Instant::now() + pause_after(length);
    }
}

#[test]
fn bug_1339_saved_costs_fill_the_gaps_of_partial_ones() {
    use inputs::igp::fill_gaps;

    let own = config::LocationId::OWN;
    let address = |host| std::net::IpAddr::from([10, 0, 0, host]);
    let table = |rows: &[(u8, u32)]| CostTable {
        columns: columns_of(&vec![(own, vec![address(1)])]),
        rows: (rows.iter().map(|it| (address(it.0).into(), vec![it.1]))).collect(),
        extent: Extent::Whole,
    };
    let (roots, mut roas_and_costs) = (vec![(own, vec![address(1)])], RoasAndCosts::default());
    roas_and_costs.set_costs(table(&[(2, 20), (3, 30)]));
    let bytes = encode(&roas_and_costs).unwrap();
    assert!(decode(&bytes, &vec![(own, vec![address(2)])]).is_none());
    let mut restored = decode(&bytes, &roots);
    roas_and_costs.set_costs(restored.clone().unwrap());
    assert!(encode(&roas_and_costs).is_none());
    let filled = fill_gaps(table(&[(2, 21), (4, 40)]), restored.as_mut());
    assert_eq!(filled.rows, table(&[(2, 21), (3, 30), (4, 40)]).rows);
    // Bug 1500.
    assert_eq!(
        fill_gaps(table(&[]), restored.as_mut()).rows,
        table(&[(3, 30)]).rows
    );
    let alone = fill_gaps(table(&[]), None);
    assert_eq!(
        [filled.extent, alone.extent],
        [Extent::Restored, Extent::Partial]
    );
}
