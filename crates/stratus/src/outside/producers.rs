//! The BGP-LS sources on disk, so that a cluster that starts does not take the first one's part for the IGP.
//!
//! Each node saves those of the log. The file needs no agreement, and may be lost or old, so the newest counts.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;

use futures_util::future::join_all;
use tokio::sync::oneshot;
use tracing::warn;

use super::questions::{Ask, Nodes};
use super::{ROLE_POLL, saved};
use crate::clock::unix_time;
use crate::handle::Handle;
use crate::runtime::aside;
use crate::threads::worker::Letter;

const FILE: &str = "producers";

/// With the number of routers that were reached.
type Sources = (BTreeSet<IpAddr>, u32);

fn encode(sources: &Sources, saved_at: u64) -> Vec<u8> {
    postcard::to_stdvec(&(sources, saved_at)).expect("plain values serialise")
}

fn decode(bytes: &[u8]) -> Option<(u64, Sources)> {
    let (sources, rest) = postcard::take_from_bytes(bytes).ok()?;
    Some((postcard::from_bytes(rest).unwrap_or(0), sources))
}

/// This node's, and when they were saved, in milliseconds since 1970.
pub(super) async fn read(data_dir: &Path) -> Option<(u64, Sources)> {
    let path = data_dir.join(FILE);
    decode(&aside(move || saved::read(&path)).await?.ok()?)
}

/// Of all nodes in service.
pub(super) async fn newest(nodes: &Nodes, data_dir: &Path) -> Option<Sources> {
    let others = nodes.others().await;
    let answers = join_all(others.iter().map(|it| nodes.ask(it, Ask::SavedProducers))).await;
    let all = answers.into_iter().chain([read(data_dir).await]).flatten();
    all.max_by_key(|it| it.0).map(|it| it.1)
}

/// The ROAs and costs in the log, and whether the cluster is known to hear no IGP.
pub(super) async fn look(handle: &Handle) -> (Option<Arc<rib::RoasAndCosts>>, bool) {
    let (reply, answer) = oneshot::channel();
    let call = move |worker: &mut node::Worker, _| {
        drop(reply.send((worker.roas_and_costs(), worker.ignores_igp())))
    };
    handle.workers[handle.threads.of_deciding()].send_quietly(Letter::Call(Box::new(call)));
    answer.await.unwrap_or_default()
}

pub(super) async fn keep_saved(handle: &Handle, data_dir: &Path) {
    let mut last = read(data_dir).await.map(|it| it.1);
    loop {
        tokio::time::sleep(ROLE_POLL).await;
        let (roas_and_costs, ignores_igp) = look(handle).await;
        if last.take_if(|_| ignores_igp).is_some() {
            let path = data_dir.join(FILE);
            aside(move || std::fs::remove_file(path)).await;
        }
        let present = roas_and_costs
            .filter(|_| !ignores_igp)
            .and_then(|roas_and_costs| {
                let summary = roas_and_costs
                    .cost_summary()
                    .filter(|it| it.routers > 0 && it.expected.is_none())?;
                Some((
                    summary.sources.clone(),
                    summary.routers + summary.other_routers,
                ))
            });
        if let Some(present) = present.filter(|it| last.as_ref() != Some(it)) {
            let bytes = encode(last.insert(present), unix_time().as_millis() as u64);
            let folder = data_dir.to_owned();
            if let Some(Err(error)) = aside(move || saved::write(&folder, FILE, bytes)).await {
                warn!(%error, "cannot save the list of BGP-LS peers");
            }
        }
    }
}

#[test]
fn a_list_is_found_again_with_its_time_and_one_without_counts_as_oldest() {
    let sources: Sources = ([[10, 0, 0, 1].into()].into(), 9);
    assert_eq!(decode(&encode(&sources, 7)), Some((7, sources.clone())));
    let without = postcard::to_stdvec(&sources).unwrap();
    assert_eq!(decode(&without), Some((0, sources)));
}
