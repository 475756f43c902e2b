//! Earlier configurations, and the promise to go back to one.
//!
//! The history travels with the configuration, through the cluster log and onto every disk. So a
//! change and its record are one atomic step, and a pending rollback belongs to no one node.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::model::Revision;

const KEPT_VERSIONS: usize = 20;
/// Older versions are dropped beyond this, though never the one just replaced.
const KEPT_BYTES: usize = 4 << 20;

/// It is kept as JSON, so that a later release can add to it.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct History {
    /// When the configuration in force was applied, and why.
    time_s: Option<u64>,
    comment: String,
    /// The configuration in force must be confirmed within so many seconds.
    pub(super) confirm_within_s: Option<u64>,
    /// The newest first.
    earlier: VecDeque<(Revision, String)>,
}

impl History {
    /// The file that a cluster starts from has an empty history.
    pub(super) fn decode(text: &str) -> History {
        serde_json::from_str(text).unwrap_or_else(|_| History {
            comment: "the file that the cluster started from".to_owned(),
            ..History::default()
        })
    }

    pub(super) fn encode(&self) -> String {
        serde_json::to_string(self).expect("plain data always serialises")
    }

    /// The history once `text`, now in force as `version`, has been replaced.
    pub(super) fn after(&self, version: u64, text: &str, time_s: u64, comment: String) -> History {
        let mut earlier = VecDeque::from([(self.current(version), text.to_owned())]);
        let mut bytes = text.len();
        let older = self.earlier.iter().take(KEPT_VERSIONS - 1);
        let fitting = older.take_while(|(_, text)| {
            bytes += text.len();
            bytes <= KEPT_BYTES
        });
        earlier.extend(fitting.cloned());
        History {
            time_s: Some(time_s),
            comment,
            confirm_within_s: None,
            earlier,
        }
    }

    fn current(&self, version: u64) -> Revision {
        Revision {
            version,
            time_s: self.time_s,
            comment: self.comment.clone(),
        }
    }

    /// The newest first, beginning with the one in force.
    pub(super) fn revisions(&self, version: u64) -> Vec<Revision> {
        let earlier = self.earlier.iter().map(|(revision, _)| revision.clone());
        std::iter::once(self.current(version))
            .chain(earlier)
            .collect()
    }

    /// An earlier version and its text; without a number, the last.
    pub(super) fn find(&self, version: Option<u64>) -> Option<(u64, &str)> {
        let mut all = self
            .earlier
            .iter()
            .map(|(r, text)| (r.version, text.as_str()));
        all.find(|(own, _)| version.is_none_or(|wanted| wanted == *own))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_bounded_but_always_holds_the_version_to_roll_back_to() {
        let mut history = History::decode("");
        for version in 1..=30 {
            history = History::decode(&history.after(version, "a", 0, String::new()).encode());
        }
        assert_eq!(history.revisions(31).len(), KEPT_VERSIONS + 1);
        assert_eq!(history.find(Some(11)), Some((11, "a")));
        assert_eq!(history.find(Some(10)), None);

        let huge = "b".repeat(KEPT_BYTES + 1);
        let history = history.after(31, &huge, 0, String::new());
        assert_eq!(history.revisions(32).len(), 2);
        assert_eq!(history.find(None).map(|found| found.0), Some(31));
    }
}
