//! The BGP-LS sources on disk, so that a cluster that starts does not take the first one's part for the IGP.
//!
//! Each node saves those of the log. The file needs no agreement, and may be lost.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;

use tokio::sync::oneshot;
use tracing::warn;

use super::{ROLE_POLL, saved};
use crate::handle::Handle;
use crate::runtime::aside;
use crate::threads::worker::Letter;

const FILE: &str = "producers";

/// With the number of routers that were reached.
type Sources = (BTreeSet<IpAddr>, u32);

pub(super) async fn load(data_dir: &Path) -> Option<Sources> {
    let path = data_dir.join(FILE);
    postcard::from_bytes(&aside(move || saved::read(&path)).await?.ok()?).ok()
}

/// The facts in the log, and whether the cluster is known to hear no IGP.
pub(super) async fn look(handle: &Handle) -> (Option<Arc<rib::Facts>>, bool) {
    let (reply, answer) = oneshot::channel();
    let call = move |worker: &mut node::Worker, _| {
        drop(reply.send((worker.facts(), worker.ignores_igp())))
    };
    handle.workers[handle.threads.of_deciding()].send_quietly(Letter::Call(Box::new(call)));
    answer.await.unwrap_or_default()
}

pub(super) async fn keep_saved(handle: &Handle, data_dir: &Path) {
    let mut last = load(data_dir).await;
    loop {
        tokio::time::sleep(ROLE_POLL).await;
        let (facts, ignores_igp) = look(handle).await;
        if last.take_if(|_| ignores_igp).is_some() {
            let path = data_dir.join(FILE);
            aside(move || std::fs::remove_file(path)).await;
        }
        let present = facts.filter(|_| !ignores_igp).and_then(|facts| {
            let summary = facts
                .cost_summary()
                .filter(|it| it.routers > 0 && it.expected.is_none())?;
            Some((
                summary.sources.clone(),
                summary.routers + summary.other_routers,
            ))
        });
        if let Some(present) = present.filter(|it| last.as_ref() != Some(it)) {
            let bytes = postcard::to_stdvec(last.insert(present)).expect("plain values serialise");
            let folder = data_dir.to_owned();
            if let Some(Err(error)) = aside(move || saved::write(&folder, FILE, bytes)).await {
                warn!(%error, "cannot save the list of BGP-LS peers");
            }
        }
    }
}
