//! The ROAs on disk, for a cluster that starts while no cache works.
//!
//! Each node saves those of the log, so the file needs no agreement, and may be lost. It is an RTR response
//! whose serial number is the time of the last refresh, and then a checksum.

use std::fs::{self, Permissions};
use std::io::{self, Cursor, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use futures_util::future::join_all;
use inputs::roas::Saved;
use rib::roas_and_costs::{RoaState, RoaSummary};
use rib::{LogIndex, RoasAndCosts};
use tokio::sync::oneshot;
use tracing::warn;
use xxhash_rust::xxh3::xxh3_64;

use super::questions::{Ask, Nodes};
use super::relay::{self, Stream};
use super::rtr;
use crate::reactor::Mailbox;
use crate::threads::worker::Letter;

const FILE: &str = "roas";
const LONGEST_SAVE: Duration = Duration::from_secs(1);
pub(super) const BETWEEN_LOOKS: Duration = Duration::from_millis(100);
/// These spare the disk. A million ROAs are saved about every seven minutes.
const BETWEEN_SAVES: Duration = Duration::from_secs(1);
const WRITTEN_BYTES_PER_S: u64 = 50_000;

/// This node's file, and the thread that keeps it up with the log.
pub(super) struct Disk {
    pub(super) data_dir: PathBuf,
    urgent: mpsc::SyncSender<(Arc<RoasAndCosts>, oneshot::Sender<()>)>,
}

impl Disk {
    /// Saves ROAs that the log has yet to get. A disk that fails or hangs holds them up only briefly.
    pub(super) async fn save(&self, roas_and_costs: RoasAndCosts) {
        let (done, is_done) = oneshot::channel();
        _ = self.urgent.try_send((roas_and_costs.into(), done));
        _ = tokio::time::timeout(LONGEST_SAVE, is_done).await;
    }
}

pub(super) fn start(data_dir: PathBuf, worker: Mailbox<Letter>) -> io::Result<Disk> {
    let (urgent, requests) = mpsc::sync_channel(1);
    let disk = Disk {
        data_dir: data_dir.clone(),
        urgent,
    };
    let look = move || {
        let (reply, answer) = mpsc::channel();
        worker.send_quietly(Letter::Call(Box::new(move |it, _| {
            _ = reply.send(it.roas_and_costs())
        })));
        answer.recv().ok().flatten()
    };
    crate::spawn("roas", move || {
        let (mut saved, mut has_failed, mut pause) = (LogIndex(0), false, BETWEEN_LOOKS);
        loop {
            let request = requests.recv_timeout(std::mem::replace(&mut pause, BETWEEN_LOOKS));
            let (given, _done) = request.ok().unzip();
            let Some(roas_and_costs) = given.or_else(|| look().filter(|it| it.version() != saved))
            else {
                continue;
            };
            saved = roas_and_costs.version();
            let bytes = match roas_and_costs.roa_summary() {
                Some(summary) if summary.state == RoaState::Loaded => {
                    encode(&roas_and_costs, summary)
                }
                _ if roas_and_costs.roa_state() == RoaState::Awaited => continue,
                _ => {
                    _ = fs::remove_file(data_dir.join(FILE));
                    continue;
                }
            };
            drop(roas_and_costs);
            pause = pause_after(bytes.len());
            let failure = write(&data_dir, FILE, bytes).err();
            if let Some(error) = failure.as_ref().filter(|_| !has_failed) {
                warn!(%error, "cannot save the ROAs");
            }
            has_failed = failure.is_some();
        }
    })?;
    Ok(disk)
}

/// How long the disk is spared after a file of this length.
pub(super) fn pause_after(bytes: usize) -> Duration {
    BETWEEN_SAVES + Duration::from_secs(bytes as u64 / WRITTEN_BYTES_PER_S)
}

fn encode(roas_and_costs: &RoasAndCosts, summary: &RoaSummary) -> Vec<u8> {
    let (serial, expire_s) = (
        summary.refreshed_at as u32,
        summary.expire_interval_s as u32,
    );
    inputs::rtr::response(roas_and_costs.roas(), serial, expire_s)
}

pub(super) fn write(data_dir: &Path, name: &str, mut bytes: Vec<u8>) -> io::Result<()> {
    bytes.extend(xxh3_64(&bytes).to_be_bytes());
    let (path, mode) = (data_dir.join(name), Permissions::from_mode(0o600));
    let fresh = path.with_extension("new");
    // On a full disk, the cluster's state needs that room.
    crate::disk::replace([&fresh, &path], &bytes, &data_dir.metadata()?, mode)
        .inspect_err(|_| _ = fs::remove_file(&fresh))
}

pub(super) fn read(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = fs::read(path)?;
    let checksum = bytes.split_off(bytes.len().saturating_sub(size_of::<u64>()));
    match checksum == xxh3_64(&bytes).to_be_bytes() {
        true => Ok(bytes),
        false => Err(io::Error::other("it is damaged")),
    }
}

/// When this node's saved ROAs were refreshed, and a connection to them as to a cache.
pub(super) async fn open(data_dir: &Path) -> Option<(u32, impl Stream + Send + use<>)> {
    let path = data_dir.join(FILE);
    let response = crate::runtime::aside(move || read(&path)).await?;
    if let Some(error) = (response.as_ref().err()).filter(|it| it.kind() != ErrorKind::NotFound) {
        warn!(%error, "cannot read the saved ROAs");
    }
    let response = response.ok()?;
    let refreshed_at = inputs::rtr::serial_of(&response)?;
    Some((
        refreshed_at,
        tokio::io::join(Cursor::new(response), tokio::io::sink()),
    ))
}

/// Of all nodes in service.
pub(super) async fn newest(nodes: &Nodes, data_dir: &Path, most_roas: usize) -> Option<Saved> {
    let boxed = |at: u32, stream: Box<dyn Stream>| (at, stream);
    let ask = async |node: String| {
        let (at, number) = nodes.ask(&node, Ask::OpenSaved).await?;
        Some(boxed(at, Box::new(relay::attach(nodes, &node, number))))
    };
    let answers = join_all(nodes.others().await.into_iter().map(ask)).await;
    let own = (open(data_dir).await).map(|(at, stream)| boxed(at, Box::new(stream)));
    let mut all = Vec::from_iter(answers.into_iter().flatten().chain(own));
    all.sort_by_key(|it| it.0);
    loop {
        match load(all.pop()?.1, most_roas).await {
            Ok(saved) => return Some(saved),
            Err(error) => warn!(%error, "cannot use a node's saved ROAs"),
        }
    }
}

async fn load(stream: impl Stream, most_roas: usize) -> io::Result<Saved> {
    let mut connection = rtr::Connection::new(stream, most_roas, Duration::MAX);
    let end = connection.next_refresh().await?;
    Ok(Saved {
        refreshed_at: end.serial.into(),
        expire_interval_s: end.expire_s.into(),
        table: connection.client.table,
    })
}

#[tokio::test]
async fn saved_roas_are_found_again_and_a_damaged_file_counts_as_none() {
    let (folder, mut table) = (
        tempfile::tempdir().unwrap(),
        rib::roas_and_costs::RoaTable::default(),
    );
    for (prefix, max_length, asn) in [("192.0.2.0/24", 25, 1), ("2001:db8::1/128", 128, 70_000)] {
        let prefix = prefix.parse().unwrap();
        (table.update(
            rib::roas_and_costs::Roa {
                prefix,
                max_length,
                asn,
            },
            true,
        ))
        .unwrap();
    }
    let summary = RoaSummary {
        refreshed_at: 1_800_000_000,
        expire_interval_s: 7200,
        ..RoaSummary::default()
    };
    let (mut before, mut after) = (RoasAndCosts::default(), RoasAndCosts::default());
    before.set_roas(&table);
    write(folder.path(), FILE, encode(&before, &summary)).unwrap();
    let (at, stream) = open(folder.path()).await.unwrap();
    let saved = load(stream, 2).await.unwrap();
    after.set_roas(&saved.table);
    assert!(before.transaction_to(&after).is_empty());
    assert_eq!([at.into(), saved.refreshed_at], [summary.refreshed_at; 2]);
    assert_eq!(saved.expire_interval_s, 7200);

    let mut bytes = fs::read(folder.path().join(FILE)).unwrap();
    bytes[21] ^= 1;
    fs::write(folder.path().join(FILE), bytes).unwrap();
    assert!(open(folder.path()).await.is_none());
}
