//! The audit trail on a node's disk. A folder may come from another cluster, whose trail must not enter this one's.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use cluster::{ClusterId, Settings};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tracing::warn;

use super::Api;
use super::audit::Action;
use crate::clock::POLL_INTERVAL;
use crate::disk::DataDir;

const FILE: &str = "audit.json";

/// Whose trail it is. A restore or a recovery draws a new id for the cluster, and keeps that of its history.
#[derive(Clone, Serialize, Deserialize)]
struct Owner {
    cluster: Option<ClusterId>,
    history: Option<u32>,
}

/// The file is a list of actions, as earlier releases read it. The first names the owner.
#[derive(Serialize, Deserialize)]
struct Saved {
    #[serde(flatten)]
    action: Action,
    #[serde(skip_serializing_if = "Option::is_none")]
    owner: Option<Owner>,
}

impl Owner {
    fn of(cluster: Option<ClusterId>, settings: &Settings) -> Owner {
        let history = control::history::history_id(settings);
        Owner { cluster, history }
    }

    /// Release 0.1.0 had neither id.
    fn is_carried_on_by(&self, present: &Owner) -> bool {
        self.cluster == present.cluster || self.history.is_none() || self.history == present.history
    }
}

/// Reads the trail from the data folder, and keeps it there.
pub(super) async fn keep_on_disk(api: Api) {
    let folder = api.data_dir.clone();
    let (owner, actions) = (spawn_blocking(move || load(&folder)).await).unwrap_or_default();
    if is_ours(&api, owner).await {
        api.trail.add_own(actions);
    } else {
        let (folder, name) = (
            api.data_dir.clone(),
            format!("audit.kept-{}", rand::random::<u32>()),
        );
        _ = spawn_blocking(move || set_aside(&folder, &name, "it is another cluster's")).await;
    }
    loop {
        api.trail.has_changed.notified().await;
        let (status, folder) = (status(&api).await, api.data_dir.clone());
        let actions = api.trail.all();
        let write = move || {
            save(
                &folder,
                Owner::of(Some(status.cluster), &status.settings),
                actions,
            )
        };
        if let Ok(Err(error)) = spawn_blocking(write).await {
            warn!(%error, "cannot save the audit trail; other nodes have it too");
        }
    }
}

async fn status(api: &Api) -> cluster::Status {
    loop {
        match api.handle.status().await {
            Ok(status) => return status,
            Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}

/// A node whose disk has another id can tell only once it has been sent the cluster's record.
async fn is_ours(api: &Api, owner: Option<Owner>) -> bool {
    let Some(owner) = owner else { return true };
    loop {
        let status = status(api).await;
        let present = Owner::of(Some(status.cluster), &status.settings);
        let is_ours = owner.is_carried_on_by(&present);
        if is_ours || present.history.is_some() || status.map.is_some() && status.ready {
            return is_ours;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn load(folder: &Path) -> (Option<Owner>, Vec<Action>) {
    let read = fs::read(folder.join(FILE)).and_then(|it| Ok(serde_json::from_slice(&it)?));
    let all: Vec<Saved> = read.unwrap_or_else(|error| {
        set_aside(folder, "audit.damaged", &error.to_string());
        Vec::new()
    });
    // An earlier release names no owner.
    let beside = || DataDir::peek(folder).map(|it| Owner::of(it.cluster(), it.settings()));
    let owner = all.first().and_then(|it| it.owner.clone().or_else(beside));
    (owner, all.into_iter().map(|it| it.action).collect())
}

fn set_aside(folder: &Path, name: &str, error: &str) {
    let aside = folder.join(name);
    if fs::rename(folder.join(FILE), &aside).is_ok() {
        warn!(%error, "cannot read the audit trail, which is now {}", aside.display());
    }
}

fn save(folder: &Path, owner: Owner, actions: Vec<Action>) -> std::io::Result<()> {
    let mut owner = Some(owner);
    let all = Vec::from_iter(actions.into_iter().map(|action| Saved {
        action,
        owner: owner.take(),
    }));
    crate::disk::replace(
        [&folder.join("audit.new"), &folder.join(FILE)],
        &serde_json::to_vec(&all)?,
        &folder.metadata()?,
        PermissionsExt::from_mode(0o600),
    )
}

#[test]
fn the_file_names_its_owner_and_an_earlier_release_can_still_read_it() {
    let (folder, trail) = (tempfile::tempdir().unwrap(), super::Trail::default());
    let owner = |cluster, history| Owner {
        cluster: Some(ClusterId(cluster)),
        history: Some(history),
    };
    trail.note("n0", ["root", "peer clear", "done"]);
    save(folder.path(), owner(1, 1), trail.all()).unwrap();
    let found = load(folder.path()).0.unwrap();
    assert!(found.is_carried_on_by(&owner(2, 1)) && !found.is_carried_on_by(&owner(2, 2)));
    let bytes = fs::read(folder.path().join(FILE)).unwrap();
    assert!(serde_json::from_slice::<Vec<Action>>(&bytes).is_ok());
}
