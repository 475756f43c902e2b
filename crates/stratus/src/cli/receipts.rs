//! `wait --index`.

use std::collections::BTreeMap;

use node::receipt::Delay;

use super::args::Connection;
use crate::api::receipts::{Patience, Receipt};

/// The JSON names all.
const NAMED_PEERS: usize = 50;

pub(super) async fn wait(api: &Connection, index: u64, timeout_s: u64) -> anyhow::Result<()> {
    let receipt = fetch(api, index, timeout_s).await?;
    let printed = api.print(&receipt, text);
    require_complete(&receipt)?;
    printed
}

pub(super) async fn fetch(api: &Connection, index: u64, timeout_s: u64) -> anyhow::Result<Receipt> {
    let call = api.get(format!("/v1/receipts/{index}")).waiting(timeout_s);
    let timeout_s = Some(timeout_s);
    call.query(Patience { timeout_s })?.fetch().await
}

pub(super) fn require_complete(
    Receipt {
        index, complete, ..
    }: &Receipt,
) -> anyhow::Result<()> {
    anyhow::ensure!(
        *complete,
        "not every client has acknowledged index {index}; `stratus wait --index {index}` waits on"
    );
    Ok(())
}

pub(super) fn text(receipt: &Receipt) -> String {
    let (index, count) = (receipt.index, receipt.acknowledged);
    let mut text = match receipt.complete && receipt.ended.is_empty() {
        true => format!("Every peer has acknowledged index {index}: {count} in all.\n"),
        false => format!("Peers that have acknowledged index {index}: {count}.\n"),
    };
    if receipt.underway {
        text += "Some prefixes do not follow the change yet.\n";
    }
    let mut lists = BTreeMap::<&str, Vec<String>>::new();
    let awaited = receipt.awaited.iter().map(|it| {
        let heading = match it.reason {
            Delay::Restarting => "Restarting, and may keep earlier routes",
            Delay::Unsent => "Not sent all of it yet",
            Delay::Unacknowledged => "Sent, but not acknowledged",
        };
        (heading, it.address.to_string())
    });
    let ended = (receipt.ended.iter()).map(|it| {
        (
            "Sessions that ended first, whose peers may keep earlier routes",
            it.to_string(),
        )
    });
    let silent = (receipt.silent_nodes.iter()).map(|it| ("Nodes that do not answer", it.clone()));
    for (heading, name) in awaited.chain(ended).chain(silent) {
        lists.entry(heading).or_default().push(name);
    }
    for (heading, names) in lists {
        let names = crate::api::listed(names.into_iter(), NAMED_PEERS);
        text += &format!("{heading}: {names}.\n");
    }
    text
}
