//! The revision that `config rollback` and `config confirm` name when they are given none.
//!
//! The cluster only compares and swaps. These commands have no file beside which a revision could be noted, so the
//! operator's account keeps a file for each that it has made or listed, and one for each dry run.
//! A note that is missing only has the command refused, so a failure to write one is only a warning.

use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use crate::api::model::{Outcome, Revision};

/// Only the last `config show` is noted, as a job may use a new file every minute.
const SHOWN: &str = "shown";

pub(super) struct Seen {
    /// A note goes into the first that takes it.
    folders: Vec<PathBuf>,
    /// Tells those apart who share the account.
    operator: String,
}

impl Seen {
    pub(super) fn of_this_account() -> Seen {
        let named = std::env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty());
        let usual = || Some(std::env::home_dir()?.join(".local/state"));
        let state = named.map(PathBuf::from).or_else(usual);
        // For an account that has no home, or whose disk is full.
        let spare = own_user().map(|user| PathBuf::from(format!("/dev/shm/stratus-seen-{user}")));
        Seen {
            operator: operator(),
            folders: Vec::from_iter(
                state
                    .map(|it| it.join("stratus/seen"))
                    .into_iter()
                    .chain(spare),
            ),
        }
    }

    pub(super) fn note_change(&self, outcome: &Outcome) {
        if outcome.applied {
            self.write(&outcome.revision, &outcome.revision);
        }
    }

    pub(super) fn note_history(&self, history: &[Revision]) {
        _ = history
            .iter()
            .all(|it| self.write(&it.revision, &it.revision));
    }

    pub(super) fn note_shown_into(&self, file: &Path, last_edit: &str) {
        self.try_to_write(SHOWN, &format!("{last_edit} {}", file.display()));
    }

    /// The last edit of the configuration that `config show` has written into this file.
    pub(super) fn edit_shown_into(&self, file: &Path) -> Option<String> {
        let note = self.read(SHOWN)?;
        let (edit, into) = note.split_once(' ')?;
        (file.canonicalize().ok()? == Path::new(into)).then(|| edit.to_owned())
    }

    pub(super) fn forget_shown_into(&self, file: &Path) {
        if self.edit_shown_into(file).is_some() {
            (self.paths(SHOWN)).for_each(|it| _ = std::fs::remove_file(it));
        }
    }

    pub(super) fn note_dry_run(&self, target: Option<u64>, shown: &str, history: &[Revision]) {
        // An earlier one may be in another folder.
        self.forget_dry_run(target, history);
        _ = (self.dry_runs(target, history).iter()).all(|it| self.write(it, shown));
    }

    pub(super) fn forget_dry_run(&self, target: Option<u64>, history: &[Revision]) {
        for name in self.dry_runs(target, history) {
            (self.paths(&name)).for_each(|it| _ = std::fs::remove_file(it));
        }
    }

    pub(super) fn has_dry_run(&self, target: Option<u64>, history: &[Revision]) -> bool {
        self.shown_by_dry_run(target, history).is_some()
    }

    /// The notes of this operator's last dry run, and of the account's. A script may log in anew for each command.
    fn dry_runs(&self, target: Option<u64>, history: &[Revision]) -> [String; 2] {
        let any = dry_run(target, history);
        [format!("{any}-of-{}", self.operator), any]
    }

    fn shown_by_dry_run(&self, target: Option<u64>, history: &[Revision]) -> Option<String> {
        (self.dry_runs(target, history).iter()).find_map(|it| self.read(it))
    }

    /// The revision up to which all has been seen that a rollback to `target` would undo.
    ///
    /// After a dry run it is the one that this showed, as several operators may share an account.
    pub(super) fn for_rollback(&self, target: Option<u64>, history: &[Revision]) -> Option<String> {
        if let Some(shown) = self.shown_by_dry_run(target, history) {
            return Some(shown);
        }
        let Some(target) = target else {
            // Another operator may just have undone the same change, and this would put it back.
            let mut changes = history.iter().filter(|it| !it.is_rollback);
            return changes.find_map(|it| self.read(&it.revision));
        };
        let undone = Vec::from_iter(history.iter().take_while(|it| it.version > target));
        let unseen = (undone.iter()).rposition(|it| self.read(&it.revision).is_none());
        Some(history.get(unseen.map_or(0, |at| at + 1))?.revision.clone())
    }

    pub(super) fn newest(&self, history: &[Revision]) -> Option<String> {
        history.iter().find_map(|it| self.read(&it.revision))
    }

    fn paths(&self, name: &str) -> impl Iterator<Item = PathBuf> {
        let ours = self.folders.iter().filter(|it| is_ours(it));
        ours.filter_map(move |it| path(it, name))
    }

    fn read(&self, name: &str) -> Option<String> {
        let mut notes = self.paths(name).flat_map(std::fs::read_to_string);
        notes.find(|it| !it.is_empty())
    }

    fn try_to_write(&self, name: &str, text: &str) -> bool {
        self.folders.iter().any(|folder| {
            _ = std::fs::DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(folder);
            is_ours(folder) && path(folder, name).is_some_and(|it| std::fs::write(it, text).is_ok())
        })
    }

    /// Returns whether it could.
    fn write(&self, name: &str, revision: &str) -> bool {
        let is_noted = self.try_to_write(name, revision);
        if !is_noted {
            eprintln!(
                "Cannot note in any of {:?} what you have seen. Give `config confirm` or `config rollback` the option --if-revision {revision}.",
                self.folders
            );
        }
        is_noted
    }
}

/// The `name` comes from a node, and must not lead out of the folder.
fn path(folder: &Path, name: &str) -> Option<PathBuf> {
    Some(folder.join(Path::new(name).file_name()?))
}

/// The person that the caller names, or else the login session.
fn operator() -> String {
    let named = ["STRATUS_AUTHOR", "SUDO_USER"].map(std::env::var);
    let session = |stat: String| Some(stat.rsplit_once(") ")?.1.split(' ').nth(3)?.to_owned());
    match named.into_iter().find_map(Result::ok) {
        Some(name) => (name.chars().take(48).filter(|it| it.is_alphanumeric())).collect(),
        None => std::fs::read_to_string("/proc/self/stat")
            .ok()
            .and_then(session)
            .unwrap_or_default(),
    }
}

fn own_user() -> Option<u32> {
    Some(std::fs::metadata("/proc/self").ok()?.uid())
}

/// Anybody can make a folder or a link in the spare place.
fn is_ours(folder: &Path) -> bool {
    std::fs::symlink_metadata(folder).is_ok_and(|it| Some(it.uid()) == own_user())
}

/// A dry run's note goes by the history's id, so it counts also if the history has since dropped or lost what it showed.
fn dry_run(target: Option<u64>, history: &[Revision]) -> String {
    let id = history.first().and_then(|it| it.history_id).unwrap_or(0);
    target.map_or(format!("{id}-back"), |it| format!("{id}-back-to-{it}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn history(id: u32, versions: &[u64]) -> Vec<Revision> {
        let revision = |&version: &u64| Revision {
            by: None,
            version,
            last_version: None,
            revision: format!("{version}-{id}"),
            time_s: None,
            comment: String::new(),
            is_rollback: false,
            history_id: Some(id),
        };
        versions.iter().map(revision).collect()
    }

    fn named(seen: &Seen, history: &[Revision], targets: &[Option<u64>]) -> String {
        let named = |&it| seen.for_rollback(it, history).unwrap_or("none".into());
        Vec::from_iter(targets.iter().map(named)).join(" ")
    }

    #[test]
    fn a_rollback_names_the_version_before_the_first_that_was_not_seen() {
        let folder = tempfile::tempdir().unwrap();
        let seen = Seen {
            operator: String::new(),
            folders: vec!["/proc/no-home".into(), folder.path().join("seen")],
        };
        let (mut all, targets) = (history(1, &[5, 4, 3, 2, 1]), [None, Some(1), Some(3)]);
        assert_eq!(named(&seen, &all, &targets), "none 1-1 3-1");
        seen.note_history(&history(1, &[4, 2]));
        seen.note_history(&history(77, &[3]));
        assert_eq!(named(&seen, &all, &targets), "4-1 2-1 4-1");
        seen.note_dry_run(Some(1), "4-1", &all);
        seen.note_history(&all);
        assert_eq!(named(&seen, &all, &targets), "5-1 4-1 5-1");
        seen.forget_dry_run(Some(1), &all);
        assert_eq!(named(&seen, &all, &targets), "5-1 5-1 5-1");
        // Only a dry run leads to the undoing of a rollback.
        all[0].is_rollback = true;
        assert_eq!(named(&seen, &all, &targets), "4-1 5-1 5-1");
        seen.note_dry_run(None, "5-1", &all);
        assert_eq!(named(&seen, &all, &[None]), "5-1");
    }

    #[test]
    fn a_colleagues_later_dry_run_does_not_replace_ones_own() {
        let folder = tempfile::tempdir().unwrap();
        let [alice, bob, script] = ["alice", "bob", "4711"].map(|it| Seen {
            folders: vec![folder.path().join("seen")],
            operator: it.to_owned(),
        });
        let all = history(1, &[5, 4]);
        alice.note_dry_run(None, "4-1", &all);
        bob.note_dry_run(None, "5-1", &all);
        let named = [&alice, &bob, &script].map(|it| named(it, &all, &[None]));
        assert_eq!(named, ["4-1", "5-1", "5-1"]);
    }

    #[test]
    fn a_dry_run_counts_after_the_history_has_dropped_its_version() {
        let folder = tempfile::tempdir().unwrap();
        let seen = Seen {
            operator: String::new(),
            folders: vec![folder.path().join("seen")],
        };
        let all = history(1, &[5, 4]);
        seen.note_history(&all);
        seen.note_dry_run(None, "3-2", &history(2, &[3]));
        assert_eq!(named(&seen, &all, &[None]), "5-1");
        // The second is from before a restore.
        for shown in ["2-1", "6-1", "5-1"] {
            seen.note_dry_run(None, shown, &all);
            assert_eq!(named(&seen, &all, &[None]), shown);
        }
    }
}
