//! Comparing and applying a file, without overwriting a change that its author has not seen.
//!
//! A file says nothing of the version that it was made from. So `diff` and `apply` note beside it
//! which version they saw, and the next `apply` asks the cluster to refuse if that has changed.
//! The note's second line is the last edit that the file has had, which a `diff` alone does not advance.
//! A rollback and a confirmation do the same with what the operator's account has [`Seen`].

use std::path::{Path, PathBuf};
use std::time::Instant;

use config::Config;

use super::args::{ChangeOptions, ConfigFile, Connection};
use super::seen::Seen;
use super::text;
use crate::api::model::{
    ConfigQuery, ConfigText, Confirmation, File, NoWait, Outcome, Proposal, Revision, Source,
};

/// Without options, it only asks what would change.
pub(super) async fn propose_file(
    api: &Connection,
    file: &ConfigFile,
    options: Option<ChangeOptions>,
) -> anyhow::Result<()> {
    let (name, file) = (name_of(api, file)?, &file.path);
    let source = Source::Text(Config::load_for_change(file)?.text().to_owned());
    let note = note_of(file);
    let noted = std::fs::read_to_string(&note).unwrap_or_default();
    let no_wait = options.as_ref().is_some_and(|it| it.waiting.no_wait);
    let mut proposal = proposal(source, options);
    let mut lines = noted.lines().map(str::trim);
    let (compared, has_edit) = (lines.next(), lines.next().map(str::to_owned));
    let seen = Seen::of_this_account();
    let mut has_edit = seen.edit_shown_into(file).or(has_edit);
    let may_undo = proposal.if_version.is_some() || proposal.if_revision.is_some();
    proposal.file = Some(File {
        name,
        has_edit: has_edit.clone(),
        may_undo,
    });
    if let Some(compared) = compared.filter(|_| !may_undo) {
        // The note has a space in place of the revision's dash, so that its first word is the version.
        match compared.parse() {
            Ok(version) => proposal.if_version = Some(version),
            Err(_) => proposal.rely_on(compared.replace(' ', "-")),
        }
    }
    let outcome = send(api, &mut proposal, no_wait).await?;
    let reported = report(api, &proposal, &outcome, no_wait);
    // A difference that could not be printed has not been seen.
    if proposal.dry_run && reported.is_err() {
        return reported;
    }
    let revision = &outcome.revision;
    if outcome.applied || outcome.diff.changes.is_empty() {
        has_edit.clone_from(&outcome.last_edit);
    }
    let lines = [revision.replace('-', " ")].into_iter().chain(has_edit);
    if let Err(error) = std::fs::write(&note, String::from_iter(lines.map(|it| it + "\n"))) {
        let note = note.display();
        eprintln!("Cannot write {note}: {error}. Next time, apply with --if-revision {revision}.");
    } else {
        seen.forget_shown_into(file);
    }
    reported
}

/// Likewise.
pub(super) async fn roll_back(
    api: &Connection,
    version: Option<u64>,
    options: Option<ChangeOptions>,
) -> anyhow::Result<()> {
    let (seen, history) = (Seen::of_this_account(), history(api).await?);
    let no_wait = options.as_ref().is_some_and(|it| it.waiting.no_wait);
    let mut proposal = proposal(Source::Version(version), options);
    if proposal.dry_run {
        // It shows all that would be undone.
        proposal.force = true;
    } else if proposal.if_version.is_none() && proposal.if_revision.is_none() {
        match seen.for_rollback(version, &history) {
            Some(listed) if !seen.has_dry_run(version, &history) => proposal.rely_on(listed),
            shown => proposal.if_revision = shown,
        }
    }
    let outcome = send(api, &mut proposal, no_wait).await?;
    if proposal.dry_run {
        report(api, &proposal, &outcome, no_wait)?;
        seen.note_dry_run(version, &outcome.revision, &history);
        return Ok(());
    }
    seen.forget_dry_run(version, &history);
    report(api, &proposal, &outcome, no_wait)
}

/// Leaves in `proposal` the least time that is left to confirm it.
async fn send(api: &Connection, proposal: &mut Proposal, no_wait: bool) -> anyhow::Result<Outcome> {
    let (call, began) = (api.post("/v1/config"), Instant::now());
    let call = call.query(NoWait { no_wait })?.body(&*proposal)?;
    let outcome = call.read_from(proposal.file.as_ref())?.change().await?;
    let left = |seconds: u64| seconds.saturating_sub(began.elapsed().as_secs());
    proposal.confirm_within_s = proposal.confirm_within_s.map(left);
    Ok(outcome)
}

pub(super) async fn confirm(
    api: &Connection,
    if_version: Option<u64>,
    mut if_revision: Option<String>,
) -> anyhow::Result<()> {
    if if_version.is_none() && if_revision.is_none() {
        if_revision = Seen::of_this_account().newest(&history(api).await?);
    }
    let call = api.post("/v1/config/confirm").query(Confirmation {
        if_version,
        if_revision,
        if_time_s: None,
    })?;
    let text = |done: &Outcome| format!("Confirmed, as version {}.\n", done.version);
    api.print(&call.change().await?, text)
}

/// A file that this is redirected into has had all edits. Where a pipe leads is not known.
pub(super) async fn show_text(api: &Connection, version: Option<u64>) -> anyhow::Result<()> {
    let call = api.get("/v1/config").query(ConfigQuery { version })?;
    let shown: ConfigText = call.fetch().await?;
    let output = (std::fs::canonicalize("/proc/self/fd/1").ok()).filter(|it| it.is_file());
    let folder = output
        .as_deref()
        .and_then(Path::parent)
        .unwrap_or(Path::new("."));
    // An earlier version is shown with what its files held then.
    let (text, missing) = match version {
        None => config::with_file_names(&shown.text, folder)?,
        Some(_) => (shown.text.clone(), [].into()),
    };
    api.print(&shown, |_| text)?;
    for name in missing {
        eprintln!(
            "This text keeps what was last read from {name:?}. To follow that file again, put its `file` or `password_file` back."
        );
    }
    if let Some((file, edit)) = output.zip(shown.last_edit) {
        Seen::of_this_account().note_shown_into(&file, &edit);
    }
    Ok(())
}

pub(super) async fn show_history(api: &Connection) -> anyhow::Result<()> {
    let history = history(api).await?;
    api.print(&history, |all| text::history(all))?;
    Seen::of_this_account().note_history(&history);
    Ok(())
}

async fn history(api: &Connection) -> anyhow::Result<Vec<Revision>> {
    api.get("/v1/config/history").fetch().await
}

/// Tells the file from others, also if its note is lost. Every node has a copy at one path, so those
/// go by their machine. A job that uses the API from afar may have a new machine for each run.
fn name_of(api: &Connection, file: &ConfigFile) -> anyhow::Result<String> {
    if let Some(name) = file.file_name.clone().filter(|it| !it.is_empty()) {
        return Ok(name);
    }
    let path = std::path::absolute(&file.path)?;
    Ok(match api.credentials {
        Some(_) => path.display().to_string(),
        None => {
            let host = nix::unistd::gethostname()?;
            format!("{}:{}", host.display(), path.display())
        }
    })
}

fn note_of(file: &Path) -> PathBuf {
    file.with_added_extension("version")
}

fn proposal(source: Source, options: Option<ChangeOptions>) -> Proposal {
    let dry_run = options.is_none();
    let options = options.unwrap_or_default();
    Proposal {
        source,
        dry_run,
        if_version: options.if_version.filter(|_| options.if_revision.is_none()),
        if_revision: options.if_revision,
        if_time_s: None,
        file: None,
        force: options.force,
        confirm_within_s: options.confirm_within,
        allow_loss_percent: options.allow_loss,
        remove_nodes: options.remove_nodes,
        start_together: options.start_together,
        comment: options.comment,
    }
}

fn report(
    api: &Connection,
    proposal: &Proposal,
    outcome: &Outcome,
    no_wait: bool,
) -> anyhow::Result<()> {
    let pending = proposal.confirm_within_s.filter(|_| outcome.applied);
    let warning = pending.map(|seconds| {
        format!("It is rolled back unless you run `stratus config confirm` within {seconds} s.\n")
    });
    show(
        api,
        outcome,
        &warning.unwrap_or_default(),
        !(no_wait || proposal.dry_run),
    )
}

/// Fails if the change is not saved, or the node `has_waited` for it in vain, so that a script takes no further step.
pub(super) fn show(
    api: &Connection,
    outcome: &Outcome,
    warning: &str,
    has_waited: bool,
) -> anyhow::Result<()> {
    let printed = api.print(outcome, |done| text::outcome(done) + warning);
    anyhow::ensure!(
        !outcome.unsaved,
        "version {} is in force, but not saved. The nodes keep trying, and have saved it once \
         `stratus wait --redundant` returns",
        outcome.version
    );
    anyhow::ensure!(
        !(has_waited && outcome.underway),
        "version {} is in force, but has not reached every prefix in time; take no step \
         that relies on it yet. Look at `stratus show cluster`. `stratus config diff` \
         says whether it is still under way",
        outcome.version
    );
    printed
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node refuses a field that it does not know, and only a node that knows this one gives a time.
    #[test]
    fn a_proposal_without_a_time_can_be_read_by_an_earlier_release() {
        let sent = serde_json::to_value(proposal(Source::Version(None), None)).unwrap();
        assert_eq!(sent.get("if_time_s"), None);
        assert!(serde_json::from_value::<Proposal>(sent).is_ok());
    }
}
