//! Which versions of the configuration an operator has seen.
//!
//! A rollback or a confirmation has no file beside which that could be noted. So the operator's
//! account keeps an empty file for each version that it has made or listed, and one for each dry run.
//! A note that is missing only has the command refused, so a failure to write one is only a warning.

use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use crate::api::model::{Outcome, Revision};

/// A version's number, and when it was made. That tells clusters apart, and numbers that were used again.
pub(super) type Stamp = (u64, Option<u64>);

pub(super) struct Seen {
    /// A note goes into the first that takes it.
    folders: Vec<PathBuf>,
}

impl Seen {
    pub(super) fn of_this_account() -> Seen {
        let named = std::env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty());
        let usual = || Some(std::env::home_dir()?.join(".local/state"));
        let state = named.map(PathBuf::from).or_else(usual);
        // For an account that has no home, or whose disk is full.
        let spare = own_user().map(|user| PathBuf::from(format!("/dev/shm/stratus-seen-{user}")));
        Seen {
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
            self.note((outcome.version, outcome.time_s), "");
        }
    }

    pub(super) fn note_history(&self, history: &[Revision]) {
        _ = history.iter().all(|it| self.note(stamp(it), ""));
    }

    pub(super) fn note_dry_run(&self, target: Option<u64>, shown: Stamp, history: &[Revision]) {
        // After a restore, an earlier one may have the higher number.
        self.forget_dry_runs(target, history);
        self.write(shown, &dry_run(target), &id(history).unwrap_or_default());
    }

    pub(super) fn forget_dry_runs(&self, target: Option<u64>, history: &[Revision]) {
        let stamps = self.dry_runs(target, history).into_iter();
        let notes = stamps.flat_map(|it| self.paths(it, &dry_run(target)));
        notes.for_each(|it| _ = std::fs::remove_file(it));
    }

    /// The versions that dry runs have shown, the newest first, also those that the history has dropped or lost since.
    fn dry_runs(&self, target: Option<u64>, history: &[Revision]) -> Vec<Stamp> {
        let kind = dry_run(target);
        let ours = self.folders.iter().filter(|it| is_ours(it));
        let notes = ours.flat_map(std::fs::read_dir).flatten().flatten();
        let mut stamps = Vec::from_iter(notes.filter_map(|note| {
            let name = note.file_name();
            let (time_s, version) = name.to_str()?.strip_suffix(&kind)?.split_once('-')?;
            Some((version.parse().ok()?, Some(time_s.parse().ok()?)))
        }));
        let is_dropped = |shown: Stamp| {
            let mut notes = self.paths(shown, &kind).into_iter();
            notes.any(|it| std::fs::read_to_string(it).is_ok_and(|it| Some(it) == id(history)))
        };
        stamps.retain(|&shown| is_dropped(shown) || history.iter().any(|it| stamp(it) == shown));
        stamps.sort_by(|a, b| b.cmp(a));
        stamps
    }

    /// The version up to which all has been seen that a rollback to `target` would undo.
    ///
    /// After a dry run it is the one that this showed, as several operators may share an account.
    pub(super) fn for_rollback(&self, target: Option<u64>, history: &[Revision]) -> Option<Stamp> {
        if let Some(&shown) = self.dry_runs(target, history).first() {
            return Some(shown);
        }
        let Some(target) = target else {
            // Another operator may just have undone the same change, and this would put it back.
            let changes = history.iter().filter(|it| !it.is_rollback);
            return changes.map(stamp).find(|&it| self.has(it, ""));
        };
        let undone = history.iter().take_while(|it| it.version > target);
        let unseen = (Vec::from_iter(undone).iter()).rposition(|it| !self.has(stamp(it), ""));
        history.get(unseen.map_or(0, |at| at + 1)).map(stamp)
    }

    pub(super) fn newest(&self, history: &[Revision]) -> Option<Stamp> {
        history.iter().map(stamp).find(|&it| self.has(it, ""))
    }

    fn paths(&self, stamp: Stamp, kind: &str) -> Vec<PathBuf> {
        let ours = self.folders.iter().filter(|it| is_ours(it));
        ours.filter_map(|it| Some(it.join(name(stamp, kind)?)))
            .collect()
    }

    fn has(&self, stamp: Stamp, kind: &str) -> bool {
        self.paths(stamp, kind).iter().any(|it| it.exists())
    }

    /// Returns whether it could.
    fn note(&self, stamp: Stamp, kind: &str) -> bool {
        self.write(stamp, kind, "")
    }

    fn write(&self, stamp: Stamp, kind: &str, text: &str) -> bool {
        // No rollback undoes the file that the cluster started from.
        let Some(name) = name(stamp, kind) else {
            return true;
        };
        let is_noted = self.folders.iter().any(|folder| {
            _ = std::fs::DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(folder);
            is_ours(folder) && std::fs::write(folder.join(&name), text).is_ok()
        });
        if !is_noted {
            eprintln!(
                "Cannot note in any of {:?} that you have seen version {1}. Give `config confirm` or `config rollback` the option --if-version {1}.",
                self.folders, stamp.0
            );
        }
        is_noted
    }
}

fn name((version, time_s): Stamp, kind: &str) -> Option<String> {
    Some(format!("{}-{version}{kind}", time_s?))
}

fn own_user() -> Option<u32> {
    Some(std::fs::metadata("/proc/self").ok()?.uid())
}

/// Anybody can make a folder or a link in the spare place.
fn is_ours(folder: &Path) -> bool {
    std::fs::symlink_metadata(folder).is_ok_and(|it| Some(it.uid()) == own_user())
}

fn stamp(revision: &Revision) -> Stamp {
    (revision.version, revision.time_s)
}

/// A dry run's note holds this, as its stamp tells its cluster only while the history lists it.
fn id(history: &[Revision]) -> Option<String> {
    Some(history.first()?.history_id?.to_string())
}

fn dry_run(target: Option<u64>) -> String {
    target.map_or("-back".to_owned(), |it| format!("-back-to-{it}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rollback_names_the_version_before_the_first_that_was_not_seen() {
        let folder = tempfile::tempdir().unwrap();
        let seen = Seen {
            folders: vec!["/proc/no-home".into(), folder.path().join("seen")],
        };
        let mut history = Vec::from_iter((1..=5).rev().map(|version| Revision {
            version,
            time_s: (version > 1).then_some(100 + version),
            comment: String::new(),
            is_rollback: false,
            history_id: Some(1),
        }));
        let named = |target| seen.for_rollback(target, &history).map(|it| it.0);
        assert_eq!([None, Some(1)].map(named), [None, Some(1)]);
        seen.note((2, Some(102)), "");
        seen.note((4, Some(104)), "");
        // That of another cluster.
        seen.note((3, Some(77)), "");
        assert_eq!([None, Some(1), Some(3)].map(named), [4, 2, 4].map(Some));
        seen.note((4, Some(104)), &dry_run(Some(1)));
        seen.note_history(&history);
        assert_eq!([None, Some(1), Some(3)].map(named), [5, 4, 5].map(Some));
        seen.forget_dry_runs(Some(1), &history);
        assert_eq!(named(Some(1)), Some(5));
        // Only a dry run leads to the undoing of a rollback.
        history[0].is_rollback = true;
        let named = |target| seen.for_rollback(target, &history).map(|it| it.0);
        assert_eq!([None, Some(1)].map(named), [4, 5].map(Some));
        seen.note((5, Some(105)), &dry_run(None));
        assert_eq!(named(None), Some(5));
    }

    #[test]
    fn a_dry_run_counts_after_the_history_has_dropped_its_version() {
        let folder = tempfile::tempdir().unwrap();
        let seen = Seen {
            folders: vec![folder.path().join("seen")],
        };
        let history = [5, 4].map(|version| Revision {
            version,
            time_s: Some(100 + version),
            comment: String::new(),
            is_rollback: false,
            history_id: Some(1),
        });
        let named = || seen.for_rollback(None, &history).map(|it| it.0);
        seen.note_history(&history);
        // That of another cluster.
        let mut other = history.clone();
        other[0].history_id = Some(2);
        seen.note_dry_run(None, (3, Some(103)), &other);
        assert_eq!(named(), Some(5));
        seen.note_dry_run(None, (2, Some(102)), &history);
        assert_eq!(named(), Some(2));
        seen.note((5, Some(105)), &dry_run(None));
        assert_eq!(named(), Some(5));
        seen.forget_dry_runs(None, &history);
        assert_eq!(named(), Some(5));
        // The cluster has been restored from a backup since.
        seen.note_dry_run(None, (6, Some(106)), &history);
        assert_eq!(named(), Some(6));
        seen.note_dry_run(None, (5, Some(105)), &history);
        assert_eq!(named(), Some(5));
    }
}
