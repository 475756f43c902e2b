//! The IGP costs on disk, by which a cluster that starts ranks paths until its producers are back.
//!
//! Otherwise it would replace the best paths that clients have kept. Each node saves the costs of the log.
//! The file needs no agreement, and may be lost or old, so it never makes a next hop unusable.

use std::path::Path;

use rib::facts::{CostTable, Extent, Roots, columns_of};
use rib::{Facts, LogIndex};
use tokio::time::{Instant, sleep};
use tracing::warn;
use xxhash_rust::xxh3::xxh3_64;

use super::producers::look;
use super::saved::{self, BETWEEN_LOOKS, pause_after};
use crate::handle::Handle;
use crate::runtime::aside;

const FILE: &str = "costs";

fn encode(facts: &Facts) -> Option<Vec<u8>> {
    postcard::to_stdvec(&facts.cost_table().filter(|it| it.extent == Extent::Whole)?).ok()
}

fn decode(bytes: &[u8], roots: &Roots) -> Option<CostTable> {
    let mut table = postcard::from_bytes::<CostTable>(bytes).ok()?;
    table.extent = Extent::Restored;
    (table.columns == columns_of(roots)).then_some(table)
}

/// None unless they were counted from these `roots`.
pub(super) async fn load(data_dir: &Path, roots: Roots) -> Option<CostTable> {
    let path = data_dir.join(FILE);
    aside(move || decode(&saved::read(&path).ok()?, &roots)).await?
}

/// Completes costs that lack some producer's part with the restored ones among the `facts`, if there are any.
pub(super) fn fill_gaps(mut table: CostTable, facts: &Facts) -> CostTable {
    let fits = |it: &CostTable| it.extent == Extent::Restored && it.columns == table.columns;
    let Some(mut restored) = facts.cost_table().filter(fits) else {
        table.extent = Extent::Partial;
        return table;
    };
    restored.rows.append(&mut table.rows);
    restored
}

pub(super) async fn keep_saved(handle: &Handle, data_dir: &Path) {
    let (mut seen, mut checksum) = (LogIndex(0), None);
    let (mut is_removed, mut has_failed) = (false, false);
    let mut next_save = Instant::now();
    loop {
        sleep(BETWEEN_LOOKS).await;
        let ((facts, ignores_igp), folder) = (look(handle).await, data_dir.to_owned());
        if ignores_igp {
            if !std::mem::replace(&mut is_removed, true) {
                (seen, checksum) = (LogIndex(0), None);
                aside(move || std::fs::remove_file(folder.join(FILE))).await;
            }
            continue;
        }
        let is_due = Instant::now() >= next_save;
        let Some(facts) = facts.filter(|it| is_due && it.version() != seen) else {
            continue;
        };
        (seen, is_removed) = (facts.version(), false);
        let save = move || {
            let bytes = encode(&facts)?;
            drop(facts);
            let (length, sum) = (bytes.len(), Some(xxh3_64(&bytes)));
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
    let own = config::LocationId::OWN;
    let address = |host| std::net::IpAddr::from([10, 0, 0, host]);
    let table = |rows: &[(u8, u32)]| CostTable {
        columns: columns_of(&vec![(own, vec![address(1)])]),
        rows: (rows.iter().map(|it| (address(it.0).into(), vec![it.1]))).collect(),
        extent: Extent::Whole,
    };
    let (roots, mut facts) = (vec![(own, vec![address(1)])], Facts::default());
    facts.set_costs(table(&[(2, 20), (3, 30)]));
    let bytes = encode(&facts).unwrap();
    assert!(decode(&bytes, &vec![(own, vec![address(2)])]).is_none());
    facts.set_costs(decode(&bytes, &roots).unwrap());
    assert!(encode(&facts).is_none());
    let filled = fill_gaps(table(&[(2, 21), (4, 40)]), &facts);
    assert_eq!(filled.rows, table(&[(2, 21), (3, 30), (4, 40)]).rows);
    let alone = fill_gaps(table(&[]), &Facts::default());
    assert_eq!(
        [filled.extent, alone.extent],
        [Extent::Restored, Extent::Partial]
    );
}
