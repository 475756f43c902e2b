//! Reads a [snapshot](inputs::igp::Snapshot) of the BGP-LS routes from the Loc-RIB, and has all shards flush.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use inputs::igp::{Snapshot, Unread};
use node::{Flushed, Worker};
use rib::inspect::{Keys, Window};
use rib::{SHARDS, ShardId};
use tokio::time::{sleep, timeout};

use super::questions::Ask;
use super::{COMMIT_POLL, Log};
use crate::handle::{ANSWER_TIMEOUT, Handle, STATUS_POLL};

const SHARDS_PER_PIECE: u16 = 16;
const ROUTES_PER_PIECE: usize = 8192;
const BYTES_PER_PIECE: usize = 1 << 20;
const RECORDED_BYTES: usize = 4 << 20;
const FLUSH_TIME: Duration = Duration::from_secs(10);

/// An error says why the last costs must stay.
pub(super) async fn read(log: Log<'_>, most_bytes: usize) -> Result<Snapshot, Unread> {
    let mut snapshot = Snapshot::default();
    log.ask(|it| Some(it.record_link_state(Some(RECORDED_BYTES))))
        .await;
    for first in (0..SHARDS as u16).step_by(SHARDS_PER_PIECE.into()) {
        let mut after = None;
        loop {
            let window = Window {
                keys: Keys::After(first..first + SHARDS_PER_PIECE, after),
                most_routes: ROUTES_PER_PIECE,
                most_bytes: BYTES_PER_PIECE,
                most_bytes_of_a_key: most_bytes,
            };
            let piece = log.ask(move |it| it.link_state(window)).await;
            for row in &piece.rows {
                (snapshot.take(&row.key, Some(&piece.decided(row)))).map_err(Unread::Refused)?;
            }
            if snapshot.key_bytes() > most_bytes || piece.too_long.is_some() {
                return Err(Unread::too_large());
            }
            after = piece.cut_at;
            if after.is_none() {
                break;
            }
        }
    }
    let complete = async {
        replay(&mut snapshot, log, Some(RECORDED_BYTES)).await?;
        snapshot.begin_flush();
        let flushed = timeout(FLUSH_TIME, flush_all(log)).await;
        flushed.or(Err("some node is behind with the BGP-LS routes"))?;
        replay(&mut snapshot, log, None).await
    };
    complete.await.map_err(Unread::Later)?;
    Ok(snapshot.finish())
}

/// Takes the changes that the Loc-RIB has recorded, and has it record `record_next` more bytes.
async fn replay(
    snapshot: &mut Snapshot,
    log: Log<'_>,
    record_next: Option<usize>,
) -> Result<(), String> {
    let changes = log.ask(move |worker| Some(worker.record_link_state(record_next)));
    let changes = changes.await.ok_or("the BGP-LS routes change too fast")?;
    (changes.iter()).try_for_each(|(key, decided)| snapshot.take(key, decided.as_ref()))
}

async fn flush_all(log: Log<'_>) {
    let mut left = BTreeSet::from_iter(ShardId::all());
    let owners = async |shards: &BTreeSet<ShardId>| {
        let map = log.nodes.map().await?;
        let owner = |it: &ShardId| map.nodes.get(&map.shards.get(it.index())?.owner);
        Some(BTreeSet::from_iter(
            shards.iter().filter_map(owner).map(|it| it.name.clone()),
        ))
    };
    loop {
        let ask = async |node: String| {
            let replaced = async {
                sleep(STATUS_POLL).await;
                while owners(&left).await.is_some_and(|it| it.contains(&node)) {
                    sleep(STATUS_POLL).await;
                }
            };
            let is_own = node == *log.nodes.handle.name;
            tokio::select! {
                flushed = flush(&log.nodes.handle), if is_own => flushed,
                flushed = log.nodes.ask(&node, Ask::Flush), if !is_own => flushed,
                () = replaced => None,
            }
        };
        let answers = join_all(owners(&left).await.into_iter().flatten().map(ask)).await;
        for flushed in answers.into_iter().flatten() {
            left.retain(|it| !flushed.shards.contains(it));
            log.writer_once(move |it| it.applied >= flushed.index).await;
        }
        if left.is_empty() {
            return;
        }
        sleep(STATUS_POLL).await;
    }
}

/// Waits until the log has all BGP-LS announcements for this node's shards that have been acknowledged so far.
pub(super) async fn flush(handle: &Handle) -> Option<Flushed> {
    let thread = handle.threads.of_deciding();
    let begin = |it: &mut Worker, _| it.flush_link_state();
    handle.on_worker(thread, begin).await.ok()?;
    let end = async {
        loop {
            sleep(COMMIT_POLL).await;
            if let Ok(Some(it)) = handle.on_worker(thread, |it, _| it.flushed()).await {
                return it;
            }
        }
    };
    timeout(ANSWER_TIMEOUT, end).await.ok()
}
