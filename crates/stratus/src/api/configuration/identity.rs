//! What changes of the configuration have to do with the cluster's id, and with a cluster of one.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use cluster::{ClusterId, RETRY_AFTER};
use config::{Config, OwnFile};
use control::tokens::Tokens;
use tracing::warn;

use crate::api::{Api, Failure};

/// The file may be given to a node next, which would then leave the cluster, or could be a cluster by itself.
pub(crate) fn require_fitting(new: &Config, own: ClusterId) -> Result<(), Failure> {
    if let Some(other) = new.cluster_id.filter(|&it| it != own) {
        return Err(Failure::conflict(format!(
            "this file is that of cluster {other}, and this is cluster {own}; if the cluster has \
             been recovered or restored since, write its id into the file"
        )));
    }
    match new.is_standalone && new.nodes.len() > 1 {
        true => Err(Failure::conflict(
            "this file has several nodes, so delete its line `standalone = true`",
        )),
        false => Ok(()),
    }
}

/// None if the file cannot be read so far. What is read then outlasts a loss of power.
fn says_standalone(file: &Path, name: &str) -> Option<bool> {
    let is_standalone = OwnFile::read(file, name, usize::MAX).is_standalone;
    let file = file.canonicalize().ok()?;
    // A read-only file system refuses, and has nothing to write.
    (file.ancestors().take(2).flat_map(File::open)).for_each(|it| _ = it.sync_all());
    is_standalone
}

impl Api {
    /// Tells the member what this node's file says now.
    async fn read_standalone(&self) -> Option<bool> {
        let (file, name) = (Arc::clone(&self.file), self.handle.name.clone());
        let is_standalone = crate::runtime::aside(move || says_standalone(&file, &name)).await??;
        let tell = (self.handle).on_member(move |it, _| it.set_standalone(is_standalone));
        tell.await.ok().and(Some(is_standalone))
    }

    /// What is done to a silent cluster reaches no peer, and the next upgrade undoes it.
    pub(crate) async fn require_speaking(&self) -> Result<(), Failure> {
        match self.view().await?.map.cluster_mode.speaks() {
            true => Ok(()),
            false => Err(Failure::conflict(
                "nothing was changed: this cluster is silent, and another has the sessions; ask that one's API",
            )),
        }
    }

    /// Only its nodes and `[cluster]` are a silent cluster's own. A change that leaves the text as it is
    /// concerns the history, such as the tokens, and but for a confirmation that is the speaking cluster's.
    pub(crate) async fn require_leave_to_change(
        &self,
        running: &control::Running,
        new: &Config,
    ) -> Result<(), Failure> {
        let (old, history) = (&*running.config, &running.history);
        let may_confirm = || {
            history.confirm_within_s.is_some() && history.tokens == Tokens::of(&running.settings)
        };
        let rest = |it: &Config| config::with_cluster_of(it.text(), "");
        let is_silent =
            (self.handle.status().await?.map).is_some_and(|it| !it.cluster_mode.speaks());
        match is_silent && (old.text() == new.text() && !may_confirm() || rest(old) != rest(new)) {
            true => self.require_speaking().await,
            false => Ok(()),
        }
    }

    /// With that line, an old copy of this node's disk would be a whole cluster beside the grown one.
    pub(crate) async fn require_leave_to_grow(&self) -> Result<(), Failure> {
        let file = self.file.display();
        match self.read_standalone().await {
            Some(false) => Ok(()),
            Some(true) => Err(Failure::conflict(format!(
                "nothing was changed: to let this cluster of one grow, first delete the line \
                 `standalone = true` from {file}, which needs no restart"
            ))),
            None => Err(Failure::conflict(format!(
                "nothing was changed: a cluster of one grows only if {file} does not say \
                 `standalone = true`, and that file is missing or not valid TOML"
            ))),
        }
    }
}

/// A lone voter may be waiting for the line to come, or the nodes that were added for it to go.
pub(crate) async fn follow_standalone(api: Api) {
    let mut has_warned = false;
    loop {
        tokio::time::sleep(RETRY_AFTER).await;
        if let Ok(status) = api.handle.status().await
            && status.voters == [&*api.handle.name]
            && (status.waiting.is_some() || status.settings.nodes.len() > 1)
            && api.read_standalone().await == Some(true)
            && status.settings.nodes.len() > 1
            && !std::mem::replace(&mut has_warned, true)
        {
            warn!(
                "the added nodes do not count towards a majority until the line `standalone = true` \
                 is deleted from {}",
                api.file.display()
            );
        }
    }
}
