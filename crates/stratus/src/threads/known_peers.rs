//! The peers thread keeps the addresses of the peers that have routes in the data folder, one to a line.
//!
//! After a loss of power the router waits for their tables, and the configuration does not name the peers
//! of a range. Each node keeps a list of its own, so this file needs no agreement, and may be lost.

use std::{
    fs::{self, Permissions},
    io,
    net::IpAddr,
    os::unix::fs::PermissionsExt,
    path::Path,
    sync::mpsc,
    thread::sleep,
    time::{Duration, Instant},
};

use tracing::warn;

use super::worker;
use crate::{disk, reactor::Mailbox, spawn};

const FILE: &str = "peers";
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);
/// Peers that go must not wear the disk out. A new one is saved at once, as its first route waits for that.
const BETWEEN_SAVES: Duration = Duration::from_secs(1);

/// Call it before the log has anything for the worker that decides.
pub(crate) fn start(data_dir: &Path, deciding: Mailbox<worker::Letter>) -> io::Result<()> {
    let (saved, data_dir) = (load(data_dir), data_dir.to_owned());
    if let Some(saved) = saved {
        deciding.send(worker::Letter::Call(Box::new(|worker, _| {
            worker.remember_peers(saved)
        })));
    }
    note_saved(&deciding, Vec::new());
    spawn("peers", move || {
        let (mut unsaved, mut has_failed) = (None::<Vec<IpAddr>>, false);
        let (mut last, mut next_save) = (Vec::new(), Instant::now());
        loop {
            sleep(BETWEEN_LOOKS);
            let (reply, answer) = mpsc::channel();
            deciding.send_quietly(worker::Letter::Call(Box::new(move |worker, _| {
                _ = reply.send(worker.poll_known_peers())
            })));
            unsaved = answer.recv()?.or(unsaved);
            let has_new = |all: &[IpAddr]| all.iter().any(|it| last.binary_search(it).is_err());
            if let Some(peers) = unsaved.take_if(|it| has_new(it) || Instant::now() >= next_save) {
                last.clone_from(&peers);
                let failure = save(&data_dir, &peers).err();
                match &failure {
                    None => note_saved(&deciding, peers.clone()),
                    Some(_) if has_failed => {}
                    Some(error) => warn!(%error, "cannot save the list of known peers"),
                }
                (has_failed, unsaved) = (failure.is_some(), failure.map(|_| peers));
                next_save = Instant::now() + BETWEEN_SAVES;
            }
        }
    })
}

fn note_saved(deciding: &Mailbox<worker::Letter>, peers: Vec<IpAddr>) {
    deciding.send(worker::Letter::Call(Box::new(|worker, _| {
        worker.note_saved_peers(peers)
    })));
}

fn load(data_dir: &Path) -> Option<Vec<IpAddr>> {
    let path = data_dir.join(FILE);
    let parse = |text: String| {
        let peers = text.split_whitespace().map(str::parse);
        peers.collect::<Result<_, _>>().map_err(io::Error::other)
    };
    (fs::read_to_string(&path).and_then(parse)).inspect_err(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            warn!(%error, "cannot read {}; the other nodes' lists of known peers count", path.display());
        }
    }).ok()
}

fn save(data_dir: &Path, peers: &[IpAddr]) -> io::Result<()> {
    let path = data_dir.join(FILE);
    let text = String::from_iter(peers.iter().map(|it| format!("{it}\n")));
    let (owner, mode) = (data_dir.metadata()?, Permissions::from_mode(0o600));
    disk::replace(
        [&path.with_extension("new"), &path],
        text.as_bytes(),
        &owner,
        mode,
    )
}

#[test]
fn the_saved_peers_are_found_again_and_a_damaged_list_counts_as_none() {
    let folder = tempfile::tempdir().unwrap();
    assert!(load(folder.path()).is_none());
    let peers = ["192.0.2.1", "2001:db8::1"].map(|it| it.parse::<IpAddr>().unwrap());
    save(folder.path(), &peers).unwrap();
    assert_eq!(load(folder.path()).unwrap(), peers);
    fs::write(folder.path().join(FILE), [0xff, 0]).unwrap();
    assert!(load(folder.path()).is_none());
}
